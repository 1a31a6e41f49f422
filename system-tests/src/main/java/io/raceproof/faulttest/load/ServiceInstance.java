package io.raceproof.faulttest.load;

import com.example.accounts.AccountService;
import io.raceproof.faulttest.cluster.Commands;
import io.raceproof.faulttest.cluster.ManagedProcess;
import io.raceproof.faulttest.history.ConflictKeys;
import io.raceproof.faulttest.history.History;
import io.raceproof.faulttest.history.PlantedSecrets;
import io.raceproof.faulttest.history.Recorder;
import io.raceproof.protocol.io.JdkTools;
import io.raceproof.server.rpc.Polling;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * One instance of the {@link AccountService} under the real agent. It records each process's {@link
 * History.Lifetime}. Any thread may send requests; all else is confined to the thread that injects
 * faults.
 */
public final class ServiceInstance extends ManagedProcess {
  public static final String SERVICE = "accounts";

  /** The test has its own network namespace, so fixed ports are free. */
  static final int FIRST_PORT = 8080;

  static final int REDIS_PORT = 6379;

  /** The jars of the service, of Jedis and of its dependencies. */
  private static final Pattern SERVICE_JAR =
      Pattern.compile(
          "(system-tests|redis\\.clients|commons-pool2|gson|org\\.json|slf4j-api|slf4j-simple)[^/]*$");

  private final int port;
  private final Recorder recorder;
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private String agentJar = "";
  private List<String> collectorAddresses = List.of();
  private volatile boolean available;

  ServiceInstance(int index, Path directory, Recorder recorder) {
    super(formatId(index), directory);
    this.recorder = recorder;
    port = FIRST_PORT + index;
  }

  public static String formatId(int index) {
    return SERVICE + "-" + index;
  }

  /** Takes effect at the next start. */
  public void setAgentJar(String path) {
    agentJar = path;
  }

  /** Takes effect at the next start. */
  public void setCollectorAddresses(List<String> addresses) {
    collectorAddresses = addresses;
  }

  /** Starts the instance unless it runs, and returns once it answers requests. */
  public void startAndAwait() throws IOException {
    startIfStopped();
    if (!Polling.waitUntil(
        Duration.ofMinutes(2),
        () ->
            sendRequest("/health" + ConflictKeys.READ_PATH)
                .handle((response, failure) -> failure == null)
                .join())) {
      throw new IOException(getId() + " did not start; see its log");
    }
    recorder.updateLifetime(getId(), History.Lifetime::markReady);
    available = true;
  }

  @Override
  public synchronized void killProcess() {
    markSignalled();
    super.killProcess();
    recorder.updateLifetime(getId(), History.Lifetime::markEnded);
  }

  @Override
  public void terminateProcess() throws IOException {
    markSignalled();
    super.terminateProcess();
  }

  /** Sends new requests to other instances until the next {@link #startAndAwait}. */
  public void markUnavailable() {
    available = false;
  }

  /** Whether a load balancer would send it new requests. */
  boolean isAvailable() {
    return available;
  }

  CompletableFuture<HttpResponse<String>> sendRequest(String path) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
            .timeout(Duration.ofSeconds(30));
    if (path.matches(".*/\\d+")) {
      request
          .header("Authorization", "Bearer " + PlantedSecrets.BEARER_TOKEN)
          .header("Content-Type", "application/json")
          .POST(
              HttpRequest.BodyPublishers.ofString(
                  "{\"source\":\"" + PlantedSecrets.CARD_NUMBER + "\"}"));
    }
    return client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  @Override
  protected ProcessBuilder prepareProcess() {
    recorder.addLifetime(History.Lifetime.startNow(getId()));
    return buildService(
        port,
        List.of(
            "-javaagent:" + agentJar,
            "-D" + AccountService.GRACEFUL_SHUTDOWN_PROPERTY + "=" + (port != FIRST_PORT),
            "-Draceproof.service=" + SERVICE,
            "-Draceproof.instance=" + getId(),
            "-Draceproof.collectors=" + String.join(",", collectorAddresses)));
  }

  static ProcessBuilder buildService(int port, List<String> jvmOptions) {
    return Commands.buildProcess(
        JdkTools.getPath("java"),
        "-Xmx128m",
        "-XX:-UsePerfData",
        "-XX:+UseSerialGC",
        "-XX:TieredStopAtLevel=1",
        jvmOptions,
        "-cp",
        Pattern.compile(File.pathSeparator)
            .splitAsStream(System.getProperty("java.class.path"))
            .filter(SERVICE_JAR.asPredicate())
            .collect(Collectors.joining(File.pathSeparator)),
        AccountService.class.getName(),
        port,
        REDIS_PORT);
  }

  private void markSignalled() {
    available = false;
    recorder.updateLifetime(getId(), History.Lifetime::markSignalled);
  }
}
