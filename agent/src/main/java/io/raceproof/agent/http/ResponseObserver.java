package io.raceproof.agent.http;

import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Copies a response's body as the application reads it, and finishes the call at its end. After
 * that it retains nothing. Thread-safe.
 */
public final class ResponseObserver {
  private volatile @Nullable ClientExchange exchange;
  private long position;
  private long markPosition;
  private long capturedLength;

  public ResponseObserver(ClientExchange exchange) {
    this.exchange = exchange;
  }

  /** A negative {@code count} is the end of the stream, or its failure. */
  public void observeRead(byte[] buffer, int offset, int count) {
    ClientExchange open = exchange;
    if (open != null) {
      int repeatedCount = count < 0 ? 0 : advancePosition(count);
      open.getResponseBody().appendRead(buffer, offset + repeatedCount, count - repeatedCount);
      if (count < 0 || open.getResponseBody().isComplete()) {
        finishCall();
      }
    }
  }

  /** Returns how many of the next {@code count} bytes were already read before a reset. */
  private synchronized int advancePosition(int count) {
    int repeatedCount = (int) Math.min(count, capturedLength - position);
    position += count;
    capturedLength = Math.max(capturedLength, position);
    return repeatedCount;
  }

  public synchronized void observeMark() {
    markPosition = position;
  }

  public synchronized void observeReset() {
    position = markPosition;
  }

  /** Returns a stream to {@code destination}, for a library that writes the body itself. */
  public OutputStream observeCopy(OutputStream destination) {
    ClientExchange open = exchange;
    return open == null
        ? destination
        : new CapturingOutputStream(destination, open.getResponseBody());
  }

  public void finishCall() {
    ClientExchange open = exchange;
    exchange = null;
    if (open != null) {
      open.finish();
    }
  }
}
