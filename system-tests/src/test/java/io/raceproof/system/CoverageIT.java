package io.raceproof.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.example.broker.RedisScenarios;
import io.raceproof.protocol.json.Json;
import io.raceproof.protocol.status.ClusterStatus;
import io.raceproof.protocol.status.ServiceCoverage;
import io.raceproof.protocol.status.WindowStatus;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import redis.clients.jedis.Jedis;

/** What {@code status} says about a real service under the agent. */
class CoverageIT extends ServiceFixture {
  private final int redisPort = servicePort + 1;
  private final HttpClient client = HttpClient.newHttpClient();

  @Override
  protected List<Object> listArguments() {
    return List.of(
        "-Draceproof.kill.switch=" + getKillSwitch(),
        "-cp",
        CLASS_PATH,
        RedisScenarios.class.getName(),
        redisPort,
        servicePort);
  }

  @Test
  void statusSaysWhetherTheServiceIsWatched() throws Exception {
    startStore("redis", redisPort);
    Path configuration = writeConfiguration("cluster", Map.of());
    startCluster(configuration);
    waitForProblem(ServiceCoverage.Cause.NO_AGENT);

    Files.createFile(getKillSwitch());
    startInstrumented("scenarios", listArguments());
    waitForPort(servicePort);
    waitForProblem(ServiceCoverage.Cause.KILL_SWITCH);

    Files.delete(getKillSwitch());
    waitUntilWatched();

    Files.createFile(getKillSwitch());
    waitForProblem(ServiceCoverage.Cause.KILL_SWITCH);
    assertThat(fetchStatus().windows().defects())
        .singleElement()
        .satisfies(defect -> assertThat(defect.description()).contains("disabled"));
  }

  @Test
  void healthyOrRestartedClusterShowsNoMissingEvidence() throws Exception {
    startStore("redis", redisPort);
    Path configuration = writeConfiguration("cluster", Map.of());
    startService(configuration);
    waitUntilWatched();

    assertThat(collectDefects(defect -> true)).isEmpty();

    long decidedSecond =
        fetchStatus().windows().recentSeconds().stream()
            .mapToLong(second -> second.epochSecond())
            .max()
            .orElseThrow();
    stopCluster();
    startCluster(configuration);

    // After an outage, the emitter sends the batches that can still meet the deadline first.
    Predicate<WindowStatus.Defect> overdueBacklog =
        defect ->
            defect.description().contains("did not arrive")
                && defect.startAt().getEpochSecond() >= decidedSecond
                && defect.endAt().isBefore(Instant.now().minusSeconds(14));
    // Batches that wait for a slow restart really are late.
    Predicate<String> late =
        description -> description.contains("deadline") || description.contains("has not sealed");
    assertThat(collectDefects(overdueBacklog.negate())).allMatch(late);
    assertThat(fetchStatus().windows().defects())
        .map(WindowStatus.Defect::description)
        .allMatch(late);
  }

  @Test
  void statusAndWebUiNameAKeyWithAnUnrecordedWriter() throws Exception {
    startStore("redis", redisPort);
    startService(writeConfiguration("cluster", Map.of()));

    awaitWhileRunning()
        .untilAsserted(
            () -> {
              sendRequest("ttl-floor");
              try (Jedis writer = new Jedis("127.0.0.1", redisPort, 60_000)) {
                writer.keys("*").forEach(key -> writer.set(key, "refunded"));
              }
              assertThat(fetchStatus().services())
                  .flatMap(ServiceCoverage::problems)
                  .contains(
                      new ServiceCoverage.Problem(
                          ServiceCoverage.Cause.UNRECORDED_WRITER, 1, List.of("ttl-floor:{}")));
            });

    URI page = URI.create(fetchStatus().nodes().get(0).api() + "/coverage");
    assertThat(
            client
                .send(HttpRequest.newBuilder(page).build(), HttpResponse.BodyHandlers.ofString())
                .body())
        .contains("Watching 0 of 1 service. Not watched: a writer of ttl-floor:{}.");
  }

  /** Sends requests until the cluster has decided the next 10 seconds. */
  private Set<String> collectDefects(Predicate<WindowStatus.Defect> filter) {
    long endSecond = Instant.now().getEpochSecond() + 10;
    Set<String> descriptions = new HashSet<>();
    awaitWhileRunning()
        .until(
            () -> {
              sendRequest();
              WindowStatus windows = fetchStatus().windows();
              assertThat(windows.defects())
                  .map(WindowStatus.Defect::description)
                  .doesNotHaveDuplicates();
              windows.defects().stream()
                  .filter(filter)
                  .forEach(defect -> descriptions.add(defect.description()));
              return windows.recentSeconds().stream()
                  .anyMatch(second -> second.epochSecond() > endSecond);
            });
    return descriptions;
  }

  @Test
  void waitFailsWithTheLogOfAServerThatExits() throws IOException {
    startStore("redis", redisPort, "--no-such-option");

    assertThatThrownBy(() -> waitForPort(redisPort)).hasMessageContaining("no-such-option");
  }

  private void waitUntilWatched() {
    awaitWhileRunning()
        .untilAsserted(
            () -> {
              sendRequest();
              ClusterStatus status = fetchStatus();
              assertThat(status.services())
                  .containsExactly(new ServiceCoverage("scenarios", 1, List.of()));
              assertThat(status.alerts()).isEmpty();
            });
  }

  private void waitForProblem(ServiceCoverage.Cause expected) {
    awaitWhileRunning()
        .untilAsserted(
            () -> {
              ClusterStatus status = fetchStatus();
              assertThat(status.services())
                  .flatMap(ServiceCoverage::problems)
                  .map(ServiceCoverage.Problem::cause)
                  .containsExactly(expected);
              assertThat(status.alerts())
                  .anyMatch(alert -> alert.startsWith(expected.getDescription() + " (scenarios)"));
            });
  }

  private void sendRequest() throws Exception {
    sendRequest(RedisScenarios.TWINS.get(0));
  }

  private void sendRequest(String scenario) throws Exception {
    URI uri = URI.create("http://127.0.0.1:" + servicePort + "/" + scenario + "/1000");
    client.send(
        HttpRequest.newBuilder(uri).POST(HttpRequest.BodyPublishers.noBody()).build(),
        HttpResponse.BodyHandlers.discarding());
  }

  private ClusterStatus fetchStatus() throws IOException {
    return Json.MAPPER.treeToValue(
        runRaceproof("status", "--json", getApiOption()), ClusterStatus.class);
  }

  private Path getKillSwitch() {
    return directory.resolve("off");
  }
}
