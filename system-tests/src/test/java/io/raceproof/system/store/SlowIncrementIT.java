package io.raceproof.system.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.example.deployed.ReferenceCountScenarios;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.finding.BundleFile;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.witness.Candidate;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import redis.clients.jedis.Jedis;

/** An increment that is sent first and executes second does not clear a race. */
class SlowIncrementIT extends VerdictFixture {
  /** The seed follows the commands' midpoints, so this exceeds any delay between the requests. */
  private static final long LEAD_MICROS = 20_000_000;

  @Test
  void raceIsUndecidedIfItsLaterIncrementWasSentFirst() throws Exception {
    startStore("redis", servicePort + 1);
    waitForPort(servicePort + 1);
    Path configuration = writeConfiguration("cluster", Map.of());
    startService(configuration);
    assertThat(sendRequest("attach", 1).join()).isEqualTo(204);
    try (Jedis redis = new Jedis("127.0.0.1", servicePort + 1)) {
      redis.mset("references:" + ENTITY_ID, "1", "file:" + ENTITY_ID, "7");
      CompletableFuture<Integer> detach = sendRequest("detach", ENTITY_ID);
      awaitWhileRunning().until(() -> redis.get("references:" + ENTITY_ID).equals("0"));
      assertThat(List.of(sendRequest("attach", ENTITY_ID).join(), detach.join())).containsOnly(204);
    }
    waitForVerdicts(List.of("file"), List.of(), "refuted");
    Path bundle = directory.resolve("file.bundle");
    String id = listReproduced().get(0).required("id").asText();
    assertThat(getExitStatus("export", id, "--output=" + bundle, getApiOption())).isZero();
    stopCluster();
    Candidate recorded = BundleFile.readBundle(bundle).candidate();
    long startMicros =
        recorded.traces().stream()
                .mapToLong(trace -> trace.events().get(0).position().startMicros())
                .min()
                .orElseThrow()
            - LEAD_MICROS;

    Verdict verdict =
        UncertainClocks.proveUnchanged(
            recorded.withTraces(
                recorded.traces().stream()
                    .map(trace -> advanceAttach(trace, startMicros))
                    .toList()),
            configuration);

    assertThat(verdict).isInstanceOf(Verdict.Inconclusive.class);
    assertThat(verdict.describeReason()).contains("starts at 1");
  }

  /** Starts the attaching request and its increment at {@code startMicros}. Their ends stay. */
  private static Trace advanceAttach(Trace trace, long startMicros) {
    List<Event> events = trace.events();
    if (!events.get(0).site().endpoint().contains("attach")) {
      return trace;
    }
    return new Trace(
        trace.traceId(),
        events.stream()
            .map(
                event ->
                    event.withPosition(
                        new Position(
                            trace.traceId(),
                            event.position().label(),
                            startMicros,
                            events.indexOf(event) < 2
                                ? startMicros
                                : event.position().startMicros(),
                            event.position().endMicros())))
            .toList());
  }

  @Override
  protected List<Object> listArguments() {
    return List.of(
        "-cp", CLASS_PATH, ReferenceCountScenarios.class.getName(), servicePort, servicePort + 1);
  }
}
