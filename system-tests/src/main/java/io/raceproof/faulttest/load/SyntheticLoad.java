package io.raceproof.faulttest.load;

import io.raceproof.emitter.EmitterSettings;
import io.raceproof.faulttest.history.ConflictKeys;
import io.raceproof.faulttest.history.History;
import io.raceproof.faulttest.history.Micros;
import io.raceproof.faulttest.history.Recorder;
import io.raceproof.protocol.event.Origin;
import io.raceproof.server.rpc.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;

/**
 * Generates background traffic at a given rate, and a steady stream of probes, on one thread.
 * Thread-safe.
 */
public final class SyntheticLoad implements AutoCloseable {
  private static final int EMITTER_COUNT = 6;
  private static final int EVENTS_PER_REQUEST = 4;
  private static final Duration TICK = Duration.ofMillis(20);

  /** Each probe involves three emitters, so two in each batch interval reach nearly every batch. */
  private static final int TICKS_PER_PROBE = 5;

  /**
   * An eighth of the default, so that an overload reaches the last step, dropping, within the test.
   */
  private static final long BUFFER_BYTES = EmitterSettings.DEFAULT_BUFFER_BYTES / 8;

  private final List<SyntheticService> services = new ArrayList<>();
  private final List<String> instanceIds = new ArrayList<>();
  private final Recorder recorder;
  private final Random random;
  private final Thread thread = new Thread(this::generateEvents, "synthetic-load");
  private volatile long eventsPerSecond;
  private volatile boolean stopped;

  SyntheticLoad(Recorder recorder, long seed) {
    this.recorder = recorder;
    random = new Random(seed);
  }

  void connectEmitters(List<String> collectorAddresses) throws IOException {
    for (int index = 0; index < EMITTER_COUNT; index++) {
      Origin origin = SyntheticService.createOrigin(random.nextLong(), index);
      instanceIds.add(origin.instanceId());
      services.add(
          new SyntheticService(
              new EmitterSettings(origin, collectorAddresses, null, BUFFER_BYTES),
              recorder,
              random));
    }
  }

  public List<String> getInstanceIds() {
    return instanceIds;
  }

  public void setRate(long newEventsPerSecond) {
    eventsPerSecond = newEventsPerSecond;
  }

  public void startTraffic() {
    thread.start();
  }

  /** Stops the traffic. The emitters go on sealing. */
  public void stopTraffic() throws IOException {
    stopped = true;
    Polling.waitUntil(Duration.ofMinutes(1), () -> !thread.isAlive());
  }

  @Override
  public void close() throws IOException {
    stopTraffic();
    services.forEach(SyntheticService::close);
  }

  private void generateEvents() {
    long previousMicros = Micros.readClock();
    for (long probeIndex = 0; !stopped; probeIndex++) {
      String key = ConflictKeys.formatProbeKey(probeIndex);
      long startMicros = Micros.readClock();
      // The key in the path gives the probe its own code sites, and thus its own finding.
      List<SyntheticService.Request> writers =
          List.of(
              selectService(probeIndex, 0).beginRequest("/" + key),
              selectService(probeIndex, 1).beginRequest("/" + key));
      writers.forEach(writer -> writer.readKey(key, 100));
      for (int tick = 0; tick < TICKS_PER_PROBE; tick++) {
        LockSupport.parkNanos(TICK.toNanos());
        long nowMicros = Micros.readClock();
        emitBackgroundRequests(
            (nowMicros - previousMicros) * eventsPerSecond / EVENTS_PER_REQUEST / Micros.SECOND);
        previousMicros = nowMicros;
        if (tick == 0) {
          // Only the window's completeness, and neither racing trace, shows the loss of this read.
          SyntheticService.Request reader =
              selectService(probeIndex, 2).beginRequest(ConflictKeys.READ_PATH);
          reader.readKey(key, 100);
          reader.sendResponse();
        } else if (tick <= writers.size()) {
          writers.get(tick - 1).writeKey(key, 100 - tick);
          writers.get(tick - 1).sendResponse();
        }
      }
      recorder.addConflict(
          new History.Conflict(
              History.Conflict.Kind.PROBE,
              key,
              startMicros,
              previousMicros,
              RaceDriver.PROMISED_REPORT_TIME,
              false,
              0));
    }
  }

  private SyntheticService selectService(long probeIndex, int role) {
    return services.get((int) (3 * (probeIndex % 2) + (probeIndex / 2 + role) % 3));
  }

  private void emitBackgroundRequests(long count) {
    for (long index = 0; index < count; index++) {
      SyntheticService.Request request =
          services.get(random.nextInt(EMITTER_COUNT)).beginRequest("/orders");
      request.readKey("product:" + random.nextInt(1000), 7);
      request.writeKey("order:" + random.nextLong(Long.MAX_VALUE), random.nextInt(10_000));
      request.sendResponse();
    }
  }
}
