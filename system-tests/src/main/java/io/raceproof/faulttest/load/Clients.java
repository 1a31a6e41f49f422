package io.raceproof.faulttest.load;

import io.raceproof.faulttest.cluster.Endpoints;
import io.raceproof.faulttest.history.History;
import io.raceproof.faulttest.history.Recorder;
import io.raceproof.protocol.status.EmitterStatus;
import io.raceproof.server.rpc.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.stream.Collectors;

/** The clients that every test has, with the recorder that they share. */
public record Clients(
    Recorder recorder,
    EmitterFaults faults,
    RecordingProxy proxy,
    ClusterObserver observer,
    SyntheticLoad load)
    implements AutoCloseable {
  /** Connects to a cluster. The traffic does not start yet. */
  public static Clients connectTo(Endpoints endpoints, long seed) throws IOException {
    Recorder recorder = new Recorder();
    EmitterFaults faults = new EmitterFaults(seed);
    RecordingProxy proxy = new RecordingProxy(endpoints, recorder, faults);
    return new Clients(
        recorder,
        faults,
        proxy,
        new ClusterObserver(endpoints, recorder),
        new SyntheticLoad(recorder, seed));
  }

  /**
   * Connects the synthetic emitters, and starts their traffic once they and {@code agentCount}
   * others are on the roster.
   */
  public void startTraffic(int agentCount) throws IOException {
    load.connectEmitters(proxy.listAddresses());
    int expectedCount = load.getInstanceIds().size() + agentCount;
    if (!Polling.waitUntil(
        Duration.ofMinutes(2),
        () -> countRegisteredEmitters(recorder.takeSnapshot()) >= expectedCount)) {
      throw new IOException(
          "the cluster did not register " + expectedCount + " emitters within 2 minutes");
    }

    load.startTraffic();
  }

  @Override
  public void close() throws IOException {
    observer.close();
    load.close();
    proxy.close();
  }

  private static long countRegisteredEmitters(History history) {
    Set<String> ownIds =
        history.batches().stream()
            .map(batch -> EmitterStatus.formatId(batch.origin().emitterId()))
            .collect(Collectors.toSet());
    return history.statusSamples().stream()
        .flatMap(sample -> sample.emitters().keySet().stream())
        .distinct()
        .filter(ownIds::contains)
        .count();
  }
}
