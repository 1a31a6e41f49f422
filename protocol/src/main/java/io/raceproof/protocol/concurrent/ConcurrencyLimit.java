package io.raceproof.protocol.concurrent;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Bounds the memory of calls that each need much of it, by making the others wait. Thread-safe. */
public final class ConcurrencyLimit {
  private static final long TIMEOUT_SECONDS = 20;

  private final String description;
  private final Semaphore permits;

  /** One limited call. */
  public interface Call<T> {
    T call() throws IOException;
  }

  /** {@code description} names the calls, in the plural. */
  public ConcurrencyLimit(String description, int maxCallCount) {
    this.description = description;
    permits = new Semaphore(maxCallCount, /* fair= */ true);
  }

  public <T> T runCall(Call<T> call) throws IOException {
    try {
      if (!permits.tryAcquire(TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        throw new IOException(
            "other "
                + description
                + " kept this node busy for "
                + TIMEOUT_SECONDS
                + " s; repeat the request");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for other " + description);
    }
    try {
      return call.call();
    } finally {
      permits.release();
    }
  }
}
