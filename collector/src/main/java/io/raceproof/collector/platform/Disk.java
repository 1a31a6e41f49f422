package io.raceproof.collector.platform;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** The segment files of one log. Calls block; one thread writes while others read. */
public interface Disk {
  /** Returns the ids of the existing segments in ascending order. */
  List<Long> listSegments() throws IOException;

  /**
   * Appends {@code parts} to the newest segment, or to a new one. A crash may lose or tear them.
   */
  void appendBytes(long segmentId, List<ByteBuffer> parts) throws IOException;

  /** Makes the segment and everything appended to it survive a power loss. */
  void syncSegment(long segmentId) throws IOException;

  /** Returns {@code length} bytes, or fewer at the end of the segment. */
  byte[] readBytes(long segmentId, int offset, int length) throws IOException;

  /** Like {@link #readBytes}, but from the device instead of a cache. */
  byte[] readUncached(long segmentId, int offset, int length) throws IOException;

  void deleteSegment(long segmentId) throws IOException;

  long getFreeBytes() throws IOException;

  /** Returns the content of the last {@link #writeFile} with {@code name}, or no bytes. */
  byte[] readFile(String name) throws IOException;

  /** Atomically replaces a small file beside the segments. One thread may write each file. */
  void writeFile(String name, byte[] content) throws IOException;
}
