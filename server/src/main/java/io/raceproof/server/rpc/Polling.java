package io.raceproof.server.rpc;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;

/** Waits for conditions in other processes. */
public final class Polling {
  private static final long INTERVAL_MILLIS = 100;

  /** A condition whose evaluation performs I/O. */
  public interface Condition {
    boolean isMet() throws IOException;
  }

  private Polling() {}

  /** Returns whether {@code condition} was met before {@code timeout} passed. */
  public static boolean waitUntil(Duration timeout, Condition condition) throws IOException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.isMet()) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        return false;
      }
      sleepMillis(INTERVAL_MILLIS);
    }
    return true;
  }

  public static void sleepMillis(long millis) throws InterruptedIOException {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting");
    }
  }
}
