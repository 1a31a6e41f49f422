package io.raceproof.collector.io;

import io.raceproof.protocol.wire.FrameCodec;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Bounds the buffers of the large frames that emitters have begun and not finished. Confined to the
 * collector's thread.
 */
final class FrameBudget {
  private final long maxBytes;
  private final Map<FrameReader, Integer> bytesByReader = new HashMap<>();
  private long totalBytes;

  FrameBudget(long maxBytes) {
    this.maxBytes = Math.max(maxBytes, 2L * FrameCodec.MAX_BODY_BYTES);
  }

  /** Records the size of the buffer of {@code reader}, and returns whether it may keep it. */
  boolean tryHold(FrameReader reader, int byteCount) {
    releaseBuffer(reader);
    if (byteCount <= FrameReader.SMALL_FRAME_BYTES) {
      return true;
    }
    if (totalBytes + byteCount > maxBytes) {
      return false;
    }
    bytesByReader.put(reader, byteCount);
    totalBytes += byteCount;
    return true;
  }

  void releaseBuffer(FrameReader reader) {
    totalBytes -= Objects.requireNonNullElse(bytesByReader.remove(reader), 0);
  }
}
