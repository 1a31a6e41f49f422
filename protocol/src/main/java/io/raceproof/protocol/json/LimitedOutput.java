package io.raceproof.protocol.json;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/** Counts the written bytes, and discards those past a limit. */
final class LimitedOutput extends FilterOutputStream {
  private final long maxBytes;
  private long byteCount;

  LimitedOutput(OutputStream output, long maxBytes) {
    super(output);
    this.maxBytes = maxBytes;
  }

  long getByteCount() {
    return byteCount;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    byteCount += length;
    if (byteCount <= maxBytes) {
      out.write(bytes, offset, length);
    }
  }
}
