package io.raceproof.agent.http;

import java.io.IOException;
import java.io.InputStream;

/** Copies what is read, and runs {@code onEnd} when the body is complete or abandoned. */
public final class CapturingInputStream extends InputStream {
  private final InputStream source;
  private final BodyCapture capture;
  private final Runnable onEnd;

  public CapturingInputStream(InputStream source, BodyCapture capture, Runnable onEnd) {
    this.source = source;
    this.capture = capture;
    this.onEnd = onEnd;
  }

  /** Captures up to {@code maxBytes} that the application left unread and the library discards. */
  public static void captureRemainder(InputStream source, BodyCapture capture, int maxBytes) {
    try {
      if (!capture.isComplete()) {
        byte[] remainder = source.readNBytes(maxBytes);
        capture.append(remainder, 0, remainder.length);
        if (remainder.length < maxBytes) {
          capture.markEnd();
        }
      }
    } catch (IOException expected) {
      // The stream is closed or broken, so the body stays truncated.
    }
  }

  @Override
  public int read() throws IOException {
    byte[] single = new byte[1];
    return read(single, 0, 1) < 0 ? -1 : single[0] & 0xff;
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    int count = -1;
    try {
      count = source.read(buffer, offset, length);
      capture.appendRead(buffer, offset, count);
      return count;
    } finally {
      if (count < 0 || capture.isComplete()) {
        onEnd.run();
      }
    }
  }

  @Override
  public int available() throws IOException {
    return source.available();
  }

  @Override
  public void close() throws IOException {
    onEnd.run();
    source.close();
  }
}
