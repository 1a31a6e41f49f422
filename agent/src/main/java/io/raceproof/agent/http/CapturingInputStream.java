package io.raceproof.agent.http;

import java.io.IOException;
import java.io.InputStream;

/** Reports what is read to an observer. */
final class CapturingInputStream extends InputStream {
  private final InputStream source;
  private final ResponseObserver observer;

  CapturingInputStream(InputStream source, ResponseObserver observer) {
    this.source = source;
    this.observer = observer;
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
      return count;
    } finally {
      observer.observeRead(buffer, offset, count);
    }
  }

  @Override
  public int available() throws IOException {
    return source.available();
  }

  @Override
  public void close() throws IOException {
    observer.finishCall();
    source.close();
  }
}
