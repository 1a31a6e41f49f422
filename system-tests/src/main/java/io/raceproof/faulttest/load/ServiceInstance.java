package io.raceproof.faulttest.load;

import com.example.accounts.AccountService;
import io.raceproof.faulttest.cluster.ManagedProcess;
import io.raceproof.faulttest.history.ConflictKeys;
import io.raceproof.faulttest.history.History;
import io.raceproof.faulttest.history.PlantedSecrets;
import io.raceproof.faulttest.history.Recorder;
import io.raceproof.server.rpc.Polling;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One instance of a real service under the real agent. It records each process's {@link
 * History.Lifetime}. Any thread may send requests; all else is confined to the thread that injects
 * faults.
 */
public final class ServiceInstance extends ManagedProcess {
  private final ServiceDefinition definition;
  private final int port;
  private final Recorder recorder;
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private String agentJar = "";
  private List<String> collectorAddresses = List.of();
  private volatile boolean available;

  ServiceInstance(ServiceDefinition definition, int index, Path directory, Recorder recorder) {
    super(definition.formatInstanceId(index), directory);
    this.definition = definition;
    this.recorder = recorder;
    port = definition.firstPort() + index;
  }

  public String getService() {
    return definition.name();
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
    return definition.buildProcess(
        port,
        List.of(
            "-javaagent:" + agentJar,
            "-D"
                + AccountService.GRACEFUL_SHUTDOWN_PROPERTY
                + "="
                + (port != definition.firstPort()),
            "-Draceproof.service=" + definition.name(),
            "-Draceproof.instance=" + getId(),
            "-Draceproof.collectors=" + String.join(",", collectorAddresses)));
  }

  private void markSignalled() {
    available = false;
    recorder.updateLifetime(getId(), History.Lifetime::markSignalled);
  }
}
