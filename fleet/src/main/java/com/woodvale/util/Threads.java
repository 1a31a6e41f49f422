package com.woodvale.util;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Sleeps and waits. An interrupt surfaces as an {@link IllegalStateException}. */
public final class Threads {
  private static final long POLL_INTERVAL_MILLIS = 25;

  private Threads() {}

  public static void sleepMillis(long millis) {
    if (millis <= 0) {
      return;
    }
    try {
      Thread.sleep(millis);
    } catch (InterruptedException e) {
      throw wrapInterrupt(e);
    }
  }

  /** Polls until {@code condition} holds, and throws after {@code timeout}. */
  public static void waitUntil(String description, Duration timeout, BooleanSupplier condition) {
    long deadline = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadline > 0) {
        throw new IllegalStateException(
            "timeout after " + timeout.toSeconds() + " s waiting until " + description);
      }
      sleepMillis(POLL_INTERVAL_MILLIS);
    }
  }

  /** Restores the interrupt flag and returns the exception to throw. */
  public static IllegalStateException wrapInterrupt(InterruptedException cause) {
    Thread.currentThread().interrupt();
    return new IllegalStateException("thread was interrupted", cause);
  }
}
