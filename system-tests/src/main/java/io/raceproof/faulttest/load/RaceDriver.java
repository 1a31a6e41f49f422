package io.raceproof.faulttest.load;

import com.example.accounts.AccountService;
import io.raceproof.faulttest.cluster.Commands;
import io.raceproof.faulttest.history.ConflictKeys;
import io.raceproof.faulttest.history.History;
import io.raceproof.faulttest.history.Micros;
import io.raceproof.faulttest.history.Recorder;
import io.raceproof.protocol.io.JdkTools;
import io.raceproof.protocol.json.Json;
import io.raceproof.server.local.Installation;
import io.raceproof.server.rpc.Polling;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Runs three instances of the {@link AccountService} under the real agent, and plants races in
 * them. Thread-safe.
 */
public final class RaceDriver implements AutoCloseable {
  public static final Duration PROMISED_REPORT_TIME = Duration.ofMinutes(5);

  /** Instances 0 and 1 serve the racing requests, and instance 2 a read between them. */
  public static final int INSTANCE_COUNT = 3;

  private static final String SERVICE = "accounts";

  /** The test has its own network namespace, so fixed ports are free. */
  private static final int FIRST_PORT = 8080;

  private static final int REDIS_PORT = 6379;

  /** The jars of the service, of Jedis and of its dependencies. */
  private static final Pattern SERVICE_JAR =
      Pattern.compile(
          "(system-tests|redis\\.clients|commons-pool2|gson|org\\.json|slf4j-api|slf4j-simple)[^/]*$");

  private final Recorder recorder;
  private final List<Process> processes = new ArrayList<>();
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final AtomicInteger keyCount = new AtomicInteger();

  public RaceDriver(Path directory, List<String> collectorAddresses, Recorder recorder)
      throws IOException {
    this.recorder = recorder;
    processes.add(
        Commands.startProcess(
            Commands.buildProcess(
                    "sh",
                    "-c",
                    "exec \"$(command -v valkey-server || command -v redis-server)\" --save '' --port "
                        + REDIS_PORT)
                .directory(directory.toFile()),
            directory.resolve("redis.log")));
    for (int instance = 0; instance < INSTANCE_COUNT; instance++) {
      List<String> agentOptions =
          List.of(
              "-javaagent:" + Installation.getCurrent().getAgentJar(),
              "-Draceproof.service=" + SERVICE,
              "-Draceproof.instance=" + getInstanceId(instance),
              "-Draceproof.collectors=" + String.join(",", collectorAddresses));
      processes.add(
          Commands.startProcess(
              buildService(instance, agentOptions),
              directory.resolve(getInstanceId(instance) + ".log")));
    }
    if (!Polling.waitUntil(
        Duration.ofMinutes(2),
        () ->
            IntStream.range(0, INSTANCE_COUNT)
                .allMatch(
                    instance ->
                        exchangeRequest(instance, "/health" + ConflictKeys.READ_PATH)
                            .handle((response, failure) -> failure == null)
                            .join()))) {
      throw new IOException(
          "the " + SERVICE + " service did not start; see its logs in " + directory);
    }
  }

  /** Writes a configuration whose catalog holds the service. */
  public static void writeConfiguration(Path file) throws IOException {
    Files.write(
        file,
        Json.encodeValue(
            Map.of(
                "services",
                Map.of(
                    SERVICE,
                    Map.of("command", buildService(0, List.of()).command(), "port", FIRST_PORT)))));
  }

  public static String getInstanceId(int instance) {
    return SERVICE + "-" + instance;
  }

  public String allocateKey() {
    return ConflictKeys.formatAccountKey(keyCount.getAndIncrement());
  }

  /**
   * Sends two overlapping deposits that can lose an update. The final balance tells whether they
   * did.
   */
  public History.Conflict plantRace(String key, Duration deadline) throws IOException {
    return sendDeposits(History.Conflict.Kind.HARMFUL, key, deadline);
  }

  /** Sends one of many occurrences of a race. */
  public void repeatRace(String key) throws IOException {
    sendDeposits(History.Conflict.Kind.RACY, key, PROMISED_REPORT_TIME);
  }

  /** Sends two overlapping deposits to the correct code. */
  public void plantTwin(String key) throws IOException {
    sendDeposits(History.Conflict.Kind.CORRECT, key, PROMISED_REPORT_TIME);
  }

  @Override
  public void close() {
    processes.forEach(Commands::killProcess);
  }

  private History.Conflict sendDeposits(
      History.Conflict.Kind intendedKind, String key, Duration deadline) throws IOException {
    String operation = intendedKind == History.Conflict.Kind.CORRECT ? "increment" : "rewrite";
    String accountPath = "/" + AccountService.parseName(key);
    long initialBalance = sendRequest(2, accountPath + ConflictKeys.AUDIT_PATH).join();
    long startMicros = Micros.readClock();
    List<CompletableFuture<Long>> deposits =
        List.of(
            sendRequest(0, accountPath + "/" + operation + "/30"),
            sendRequest(1, accountPath + "/" + operation + "/45"));
    Polling.sleepMillis(200);
    sendRequest(2, accountPath + ConflictKeys.READ_PATH).join();
    deposits.forEach(CompletableFuture::join);
    long endMicros = Micros.readClock();
    History.Conflict.Kind kind =
        intendedKind == History.Conflict.Kind.HARMFUL
                && sendRequest(2, accountPath + ConflictKeys.AUDIT_PATH).join()
                    == initialBalance + 75
            ? History.Conflict.Kind.RACY
            : intendedKind;
    History.Conflict conflict = new History.Conflict(kind, key, startMicros, endMicros, deadline);
    recorder.addConflict(conflict);
    return conflict;
  }

  /** Records the request, and returns the balance in its response, or -1. */
  private CompletableFuture<Long> sendRequest(int instance, String path) {
    long startMicros = Micros.readClock();
    return exchangeRequest(instance, path)
        .handle(
            (response, failure) -> {
              int status = response == null ? 0 : response.statusCode();
              recorder.addRequest(
                  new History.Request(path, startMicros, Micros.readClock(), status));
              return response != null && status == 200 ? Long.parseLong(response.body()) : -1;
            });
  }

  private CompletableFuture<HttpResponse<String>> exchangeRequest(int instance, String path) {
    return client.sendAsync(
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + (FIRST_PORT + instance) + path))
            .method(path.matches(".*/\\d+") ? "POST" : "GET", HttpRequest.BodyPublishers.noBody())
            .timeout(Duration.ofSeconds(30))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  private static ProcessBuilder buildService(int instance, List<String> agentOptions) {
    return Commands.buildProcess(
        JdkTools.getPath("java"),
        "-Xmx128m",
        "-XX:-UsePerfData",
        "-XX:+UseSerialGC",
        "-XX:TieredStopAtLevel=1",
        agentOptions,
        "-cp",
        Pattern.compile(File.pathSeparator)
            .splitAsStream(System.getProperty("java.class.path"))
            .filter(SERVICE_JAR.asPredicate())
            .collect(Collectors.joining(File.pathSeparator)),
        AccountService.class.getName(),
        FIRST_PORT + instance,
        REDIS_PORT);
  }
}
