package io.raceproof.faulttest.scenario;

import io.raceproof.faulttest.load.RaceDriver;
import io.raceproof.server.rpc.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;

/** Plants one new race and one correct twin every few seconds, until it is closed. */
final class RaceStream implements AutoCloseable {
  private static final long INTERVAL_MILLIS = 3000;

  private final CompletableFuture<Void> completion;
  private volatile boolean closed;

  RaceStream(RaceDriver races) {
    completion =
        CompletableFuture.runAsync(
            () -> plantRaces(races), task -> new Thread(task, "race-stream").start());
  }

  @Override
  public void close() {
    closed = true;
    completion.join();
  }

  private void plantRaces(RaceDriver races) {
    try {
      while (!closed) {
        races.plantRace(races.allocateKey(), RaceDriver.PROMISED_REPORT_TIME);
        races.plantTwin(races.allocateKey());
        Polling.sleepMillis(INTERVAL_MILLIS);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
