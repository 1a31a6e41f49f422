package com.example.jdk;

import com.sun.net.httpserver.HttpServer;
import io.netty.util.concurrent.DefaultEventExecutorGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Background work that calls {@code /mark/NAME} for each element that {@code /NAME} queues. */
@SuppressWarnings("FutureReturnValueIgnored")
public final class ScheduledWorkerApp {
  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final HttpClient client = HttpClient.newHttpClient();
  private final ExecutorService pool = Executors.newCachedThreadPool();
  private final ScheduledExecutorService scheduler = Executors.newScheduledThreadPool(1);
  private final ScheduledExecutorService nettyScheduler = new DefaultEventExecutorGroup(1);

  private ScheduledWorkerApp() throws IOException {}

  public static void main(String[] arguments) throws IOException {
    ScheduledWorkerApp app = new ScheduledWorkerApp();
    app.addEndpoint("mark", () -> "marked");
    app.server.setExecutor(Executors.newCachedThreadPool());
    app.server.start();
    app.addPollingJobs();
    app.addEndpoint("failing-netty-job", app::runFailingNettyJob);
    System.out.println("port " + app.server.getAddress().getPort());
  }

  private void addPollingJobs() {
    addJob(
        "draining",
        scheduler,
        queue -> {
          while (queue.drainTo(new ArrayList<>(), 1) > 0) {
            sendMark("draining");
          }
        });
    addJob("submitting", scheduler, queue -> pool.execute(() -> pollElements(queue)));
    addJob("netty", nettyScheduler, this::pollElements);
    AtomicInteger reportCount = new AtomicInteger();
    addJob(
        "reporting",
        scheduler,
        queue -> {
          if (reportCount.getAndIncrement() == 0) {
            sendMark("report");
          }
          pool.execute(() -> pollElements(queue));
        });
    AtomicInteger startCount = new AtomicInteger();
    addJob(
        "starting-worker",
        scheduler,
        queue -> {
          if (startCount.getAndIncrement() == 0) {
            pool.submit(() -> sendMark(queue.take()));
          }
        });
  }

  private void pollElements(BlockingQueue<String> queue) {
    for (String element = queue.poll(); element != null; element = queue.poll()) {
      sendMark(element);
    }
  }

  private void addJob(
      String name, ScheduledExecutorService executor, Consumer<BlockingQueue<String>> body) {
    BlockingQueue<String> queue = addQueue(name);
    executor.scheduleWithFixedDelay(() -> body.accept(queue), 10, 10, TimeUnit.MILLISECONDS);
  }

  private String runFailingNettyJob() throws InterruptedException {
    AtomicInteger runCount = new AtomicInteger();
    Runnable body =
        () -> {
          if (runCount.incrementAndGet() > 2) {
            throw new IllegalStateException("run " + runCount);
          }
          sendMark("periodic");
        };
    try {
      return "" + nettyScheduler.scheduleAtFixedRate(body, 0, 1, TimeUnit.MILLISECONDS).get();
    } catch (ExecutionException failure) {
      return failure.getCause().toString();
    }
  }

  private BlockingQueue<String> addQueue(String name) {
    BlockingQueue<String> queue = new LinkedBlockingQueue<>();
    addEndpoint(name, () -> "" + queue.add(name));
    return queue;
  }

  private void addEndpoint(String name, Callable<String> handler) {
    server.createContext(
        "/" + name,
        exchange -> {
          try (exchange) {
            byte[] body = handler.call().getBytes(StandardCharsets.UTF_8);
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
          } catch (Exception failure) {
            throw new IOException(failure);
          }
        });
  }

  private String sendMark(String name) {
    URI uri = URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/mark/" + name);
    return client
        .sendAsync(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString())
        .join()
        .body();
  }
}
