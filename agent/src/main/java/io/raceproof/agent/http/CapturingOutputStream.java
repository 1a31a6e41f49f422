package io.raceproof.agent.http;

import java.io.IOException;
import java.io.OutputStream;

/** Copies what is written, before the peer can see it. */
public final class CapturingOutputStream extends OutputStream {
  private final OutputStream destination;
  private final BodyCapture capture;

  public CapturingOutputStream(OutputStream destination, BodyCapture capture) {
    this.destination = destination;
    this.capture = capture;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] buffer, int offset, int length) throws IOException {
    capture.append(buffer, offset, length);
    destination.write(buffer, offset, length);
  }

  @Override
  public void flush() throws IOException {
    destination.flush();
  }

  @Override
  public void close() throws IOException {
    destination.close();
  }
}
