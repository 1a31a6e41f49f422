package io.raceproof.collector.simulation;

import io.raceproof.collector.platform.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** Segments in memory. A power loss keeps synced bytes and a random prefix of the others. */
final class SimulatedDisk implements Disk {
  private final TreeMap<Long, byte[]> segments = new TreeMap<>();
  private final Map<Long, Integer> syncedLengths = new HashMap<>();
  private final boolean honorsSync;
  private boolean full;

  SimulatedDisk(boolean honorsSync) {
    this.honorsSync = honorsSync;
  }

  @Override
  public List<Long> listSegments() {
    return List.copyOf(segments.keySet());
  }

  @Override
  public void appendBytes(long segmentId, List<ByteBuffer> parts) throws IOException {
    byte[] previous = segments.getOrDefault(segmentId, new byte[0]);
    ByteBuffer next =
        ByteBuffer.allocate(previous.length + parts.stream().mapToInt(ByteBuffer::remaining).sum())
            .put(previous);
    parts.forEach(next::put);
    segments.put(
        segmentId,
        full ? Arrays.copyOf(next.array(), (previous.length + next.capacity()) / 2) : next.array());
    if (full) {
      throw new IOException("No space left on device");
    }
  }

  @Override
  public void syncSegment(long segmentId) {
    if (honorsSync) {
      syncedLengths.put(segmentId, segments.get(segmentId).length);
    }
  }

  @Override
  public byte[] readBytes(long segmentId, int offset, int length) throws IOException {
    byte[] bytes = segments.get(segmentId);
    if (bytes == null) {
      throw new IOException("segment " + segmentId + " does not exist");
    }
    return Arrays.copyOfRange(bytes, offset, offset + Math.min(length, bytes.length - offset));
  }

  @Override
  public void deleteSegment(long segmentId) {
    segments.remove(segmentId);
    syncedLengths.remove(segmentId);
  }

  @Override
  public long getFreeBytes() {
    return full ? 0 : Long.MAX_VALUE;
  }

  void setFull(boolean value) {
    full = value;
  }

  void losePower(SplittableRandom random) {
    segments.replaceAll(
        (id, bytes) ->
            Arrays.copyOf(
                bytes, random.nextInt(syncedLengths.getOrDefault(id, 0), bytes.length + 1)));
  }

  /** Appends the start of a record to the newest segment, as an interrupted write does. */
  void tearTail(SplittableRandom random) {
    if (!segments.isEmpty()) {
      byte[] bytes = segments.lastEntry().getValue();
      int count = Math.min(bytes.length, random.nextInt(40));
      segments.put(
          segments.lastKey(),
          ByteBuffer.allocate(bytes.length + count).put(bytes).put(bytes, 0, count).array());
    }
  }

  /** Inverts one byte of every segment. */
  void corruptSegments(SplittableRandom random) {
    segments.values().stream()
        .filter(bytes -> bytes.length > 0)
        .forEach(bytes -> bytes[random.nextInt(bytes.length)] ^= (byte) 0xff);
  }

  SimulatedDisk createSnapshot() {
    SimulatedDisk snapshot = new SimulatedDisk(honorsSync);
    segments.forEach((id, bytes) -> snapshot.segments.put(id, bytes.clone()));
    snapshot.syncedLengths.putAll(syncedLengths);
    return snapshot;
  }

  /**
   * Whether {@code content} lies in the synced part of a segment. It does not rely on the log's
   * format.
   */
  boolean hasSynced(byte[] content) {
    for (Map.Entry<Long, byte[]> segment : segments.descendingMap().entrySet()) {
      byte[] bytes = segment.getValue();
      for (int offset = syncedLengths.getOrDefault(segment.getKey(), 0) - content.length;
          offset >= 0;
          offset--) {
        if (bytes[offset] == content[0]
            && Arrays.equals(bytes, offset, offset + content.length, content, 0, content.length)) {
          return true;
        }
      }
    }
    return false;
  }
}
