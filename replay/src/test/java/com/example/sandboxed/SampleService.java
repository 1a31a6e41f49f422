package com.example.sandboxed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Objects;
import java.util.Queue;
import java.util.Timer;
import java.util.TimerTask;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.sample.Backoff;
import org.springframework.scheduling.concurrent.ConcurrentTaskScheduler;
import org.springframework.scheduling.support.CronTrigger;
import org.springframework.security.crypto.factory.PasswordEncoderFactories;

/** An ordinary service with one endpoint for each way of waiting that a sandbox must control. */
@SuppressWarnings("FutureReturnValueIgnored")
public final class SampleService {
  public static final int PORT = 8081;
  public static final int TIMEOUT_MILLIS = 50;
  public static final int DELAY_MILLIS = 50_000;

  private final HttpClient client = HttpClient.newHttpClient();
  private final ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor();
  private final Timer timer = new Timer();
  private final Queue<Runnable> polledQueue = new ConcurrentLinkedQueue<>();
  private final ReentrantLock lock = new ReentrantLock();
  private final AtomicInteger requestCount = new AtomicInteger();
  private final Queue<Parser> idleParsers = new ConcurrentLinkedQueue<>();
  private String startupReply = "";

  private SampleService() {}

  public static void main(String[] arguments) throws IOException {
    new SampleService().start();
  }

  private void start() throws IOException {
    Files.writeString(Path.of("service.log"), "starting");
    if (System.getenv("STARTUP_URL") != null) {
      startupReply = sendRequest(System.getenv("STARTUP_URL")).join();
    }
    scheduler.scheduleAtFixedRate(
        () -> callDependency("frequent-job").join(), 10, 10, MILLISECONDS);
    scheduler.scheduleWithFixedDelay(new HourlyJob(), 1, 1, HOURS);
    timer.schedule(new HourlyTimerTask(), HOURS.toMillis(1), HOURS.toMillis(1));
    scheduler.schedule(new ReschedulingJob(), 1, HOURS);
    scheduler.schedule(new SingleJob(), 1, HOURS);
    if (System.getenv("CRON_JOBS") != null) {
      new CronJobs().scheduleJobs();
    }
    new Thread(new HourlyLoop()).start();
    new Thread(this::runLatchLoop).start();
    new Thread(this::runMonitorLoop).start();
    new Thread(this::pollQueue).start();
    HttpServer server = HttpServer.create(new InetSocketAddress(PORT), 0);
    server.setExecutor(Executors.newCachedThreadPool());
    server.createContext("/", this::handleExchange);
    server.start();
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    String body;
    try {
      body = computeBody(exchange);
    } catch (Exception e) {
      body = Objects.requireNonNullElse(e.getCause(), e).getClass().getSimpleName();
    }
    try (exchange) {
      exchange.sendResponseHeaders(200, body.length());
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }

  private String computeBody(HttpExchange exchange) throws Exception {
    return switch (exchange.getRequestURI().getPath()) {
      case "/echo" -> "echo " + new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      case "/count" -> Integer.toString(requestCount.incrementAndGet());
      case "/startup" -> startupReply;
      case "/unsupported-library" -> UnsupportedLibrary.loadClient();
      case "/authorized" ->
          Boolean.toString(
              "Bearer sandbox".equals(exchange.getRequestHeaders().getFirst("Authorization")));
      case "/jwt" -> JwtLibraries.verifyRedactedTokens();
      case "/password", "/changed-password" ->
          Boolean.toString(
              PasswordEncoderFactories.createDelegatingPasswordEncoder()
                  .matches("redacted", "{noop}" + exchange.getRequestURI().getPath()));
      case "/values" -> System.currentTimeMillis() + " " + UUID.randomUUID();
      case "/process" -> ProcessHandle.current().pid() + " " + new Thread("worker-3").getName();
      case "/update-timestamp" -> FrameworkCalls.generateUpdateTimestamp();
      case "/load-balancer" -> FrameworkCalls.chooseAddresses();
      case "/ribbon" -> FrameworkCalls.chooseRibbonServer();
      case "/hystrix" -> FrameworkCalls.runInHystrix(() -> callDependency("echo").join());
      case "/raced-delay" -> FrameworkCalls.raceAgainstDelay();
      case "/reactor-delay" -> FrameworkCalls.waitForDelay();
      case "/database" -> queryDatabase(exchange.getRequestURI().getQuery());
      case "/call" -> callDependency("echo").join();
      case "/pooled" -> callAfterUsingPool();
      case "/https" -> sendRequest("https://gateway.invalid/echo").join();
      case "/future-get" -> callDependency("echo").get(TIMEOUT_MILLIS, MILLISECONDS);
      case "/or-timeout" -> callDependency("echo").orTimeout(TIMEOUT_MILLIS, MILLISECONDS).join();
      case "/thread-join" -> callOnThread();
      case "/polled" -> callThroughPolledQueue();
      case "/timer" -> delayWithTimer();
      case "/monitor" -> callUnderMonitor();
      case "/try-lock" -> callUnderLock();
      case "/library-sleep" -> Backoff.returnAfterSleep("1", DELAY_MILLIS);
      case "/sleep" -> measureSleep();
      case "/schedule" -> scheduler.schedule(() -> "1", DELAY_MILLIS, MILLISECONDS).get();
      case "/delayed" ->
          CompletableFuture.supplyAsync(
                  () -> "1", CompletableFuture.delayedExecutor(DELAY_MILLIS, MILLISECONDS))
              .join();
      default -> throw new IllegalArgumentException(exchange.getRequestURI().getPath());
    };
  }

  private static String queryDatabase(String port) throws SQLException {
    String url = "jdbc:postgresql://database.invalid:" + port + "/shop";
    try (Connection connection = DriverManager.getConnection(url, "root", "");
        ResultSet rows = connection.createStatement().executeQuery("SELECT 7")) {
      return rows.next() ? rows.getString(1) : "";
    }
  }

  private String callThroughPolledQueue() {
    CompletableFuture<String> reply = new CompletableFuture<>();
    polledQueue.add(() -> reply.complete(callDependency("echo").join()));
    return reply.join();
  }

  private void pollQueue() {
    while (true) {
      Runnable work = polledQueue.poll();
      if (work == null) {
        LockSupport.parkNanos(MILLISECONDS.toNanos(5));
      } else {
        work.run();
      }
    }
  }

  private void runLatchLoop() {
    CountDownLatch stop = new CountDownLatch(1);
    try {
      while (!stop.await(1, HOURS)) {
        callDependency("hourly-job").join();
      }
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
    }
  }

  private void runMonitorLoop() {
    Object monitor = new Object();
    try {
      while (true) {
        synchronized (monitor) {
          monitor.wait(HOURS.toMillis(1));
        }
        callDependency("hourly-job").join();
      }
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
    }
  }

  private static final class Parser {}

  private String callAfterUsingPool() {
    idleParsers.add(Objects.requireNonNullElseGet(idleParsers.poll(), Parser::new));
    return callDependency("echo").join();
  }

  private String callOnThread() throws Exception {
    FutureTask<String> call = new FutureTask<>(() -> callDependency("echo").join());
    Thread thread = new Thread(call);
    thread.start();
    thread.join(TIMEOUT_MILLIS);
    return call.get(0, MILLISECONDS);
  }

  private String delayWithTimer() {
    CompletableFuture<String> result = new CompletableFuture<>();
    timer.schedule(
        new TimerTask() {
          @Override
          public void run() {
            result.complete("1");
          }
        },
        DELAY_MILLIS);
    return result.join();
  }

  private synchronized String callUnderMonitor() {
    return callDependency("echo").join();
  }

  private String callUnderLock() throws InterruptedException {
    if (!lock.tryLock(TIMEOUT_MILLIS, MILLISECONDS)) {
      return "busy";
    }
    try {
      return callDependency("echo").join();
    } finally {
      lock.unlock();
    }
  }

  private static String measureSleep() throws InterruptedException {
    long startMillis = System.currentTimeMillis();
    Thread.sleep(DELAY_MILLIS);
    return Long.toString((System.currentTimeMillis() - startMillis) / DELAY_MILLIS);
  }

  private CompletableFuture<String> callDependency(String path) {
    return sendRequest("http://dependency.invalid:9000/" + path);
  }

  private CompletableFuture<String> sendRequest(String url) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url))
            .timeout(Duration.ofMillis(TIMEOUT_MILLIS))
            .POST(HttpRequest.BodyPublishers.ofString("ping"))
            .build();
    return client
        .sendAsync(request, HttpResponse.BodyHandlers.ofString())
        .thenApply(HttpResponse::body);
  }

  private final class HourlyTimerTask extends TimerTask {
    @Override
    public void run() {
      callDependency("hourly-job").join();
    }
  }

  private final class HourlyLoop implements Runnable {
    @Override
    public void run() {
      while (true) {
        LockSupport.parkNanos(HOURS.toNanos(1));
        callDependency("hourly-job").join();
        LockSupport.parkNanos(Duration.ofSeconds(30).toNanos());
        callDependency("after-pause").join();
      }
    }
  }

  private class SingleJob implements Runnable {
    @Override
    public void run() {
      callDependency("hourly-job").join();
    }
  }

  private final class HourlyJob extends SingleJob {}

  /** Loaded only where Spring is on the class path. */
  private final class CronJobs {
    void scheduleJobs() {
      var springScheduler = new ConcurrentTaskScheduler(scheduler);
      springScheduler.schedule(new FrequentCronJob(), new CronTrigger("*/20 * * * * *"));
      springScheduler.schedule(new DaytimeCronJob(), new CronTrigger("0 * 9-17 * * *"));
    }
  }

  private final class FrequentCronJob extends SingleJob {}

  private final class DaytimeCronJob extends SingleJob {}

  private final class ReschedulingJob extends SingleJob {
    @Override
    public void run() {
      super.run();
      scheduler.schedule(this, 2, HOURS);
    }
  }
}
