package io.raceproof.server.local;

import io.raceproof.protocol.concurrent.PeriodicTask;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;

/** Runs a cleanup once: on {@link #close()}, or when a signal ends the JVM. Thread-safe. */
public final class ExitGuard implements Closeable {
  private final PeriodicTask.Action cleanup;
  private boolean finished;

  public ExitGuard(PeriodicTask.Action cleanup) {
    this.cleanup = cleanup;
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  try {
                    close();
                  } catch (IOException e) {
                    throw new UncheckedIOException(e);
                  }
                },
                "exit-guard"));
  }

  /**
   * Runs {@code action} so that the cleanup comes after it, or throws if the cleanup has started.
   */
  public synchronized void runUnlessExiting(PeriodicTask.Action action) throws IOException {
    if (finished) {
      throw new InterruptedIOException("interrupted");
    }
    action.run();
  }

  public synchronized void cancelCleanup() {
    finished = true;
  }

  @Override
  public synchronized void close() throws IOException {
    if (!finished) {
      finished = true;
      cleanup.run();
    }
  }
}
