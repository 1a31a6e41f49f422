package io.raceproof.faulttest.scenario;

import io.raceproof.faulttest.load.RaceDriver;
import io.raceproof.server.rpc.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;

/** Repeats a step on its own thread until it is closed. Closing rethrows the step's failure. */
final class BackgroundLoop implements AutoCloseable {
  private final CompletableFuture<Void> completion;
  private volatile boolean closed;

  interface Step {
    void runStep(int iteration) throws IOException;
  }

  BackgroundLoop(long delayMillis, Step step) {
    completion =
        CompletableFuture.runAsync(
            () -> repeatStep(delayMillis, step),
            task -> new Thread(task, "background-loop").start());
  }

  /** Plants a race, its correct twin and a sequential pair about every 4 s. */
  static BackgroundLoop plantConflicts(RaceDriver races) {
    return new BackgroundLoop(
        2200,
        iteration -> {
          races.plantRace(races.allocateKey(), RaceDriver.PROMISED_REPORT_TIME);
          races.plantTwin(races.allocateKey());
          races.plantSequence(races.allocateKey(), iteration % 2);
        });
  }

  @Override
  public void close() {
    closed = true;
    completion.join();
  }

  private void repeatStep(long delayMillis, Step step) {
    try {
      for (int iteration = 0; !closed; iteration++) {
        step.runStep(iteration);
        Polling.sleepMillis(delayMillis);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
