package io.raceproof.collector.simulation;

import io.raceproof.collector.platform.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.zip.CRC32C;

/** Segments in memory. A power loss keeps synced bytes and a random prefix of the others. */
final class SimulatedDisk implements Disk {
  private record Location(long segmentId, int offset) {}

  /** Where each appended part was put, by its checksum. */
  private final Map<Long, List<Location>> locations = new HashMap<>();

  private final TreeMap<Long, byte[]> segments = new TreeMap<>();
  private final Map<Long, Integer> syncedLengths = new HashMap<>();
  private final boolean honorsSync;
  long bytesPerSecond = Long.MAX_VALUE;
  long freeBytes = Long.MAX_VALUE;
  long readCount;
  long uncachedReadBytes;
  private boolean full;
  private final Map<String, byte[]> files = new HashMap<>();
  private long unchargedBytes;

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
    for (ByteBuffer part : parts) {
      locations
          .computeIfAbsent(computeChecksum(part.duplicate()), unused -> new ArrayList<>())
          .add(new Location(segmentId, next.position()));
      next.put(part);
    }
    unchargedBytes += next.capacity() - previous.length;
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
    readCount++;
    byte[] bytes = segments.get(segmentId);
    if (bytes == null) {
      throw new IOException("segment " + segmentId + " does not exist");
    }
    return Arrays.copyOfRange(bytes, offset, offset + Math.min(length, bytes.length - offset));
  }

  @Override
  public byte[] readUncached(long segmentId, int offset, int length) throws IOException {
    uncachedReadBytes += length;
    // The scrubber's reads do not count.
    readCount--;
    return readBytes(segmentId, offset, length);
  }

  @Override
  public void deleteSegment(long segmentId) {
    segments.remove(segmentId);
    syncedLengths.remove(segmentId);
  }

  @Override
  public byte[] readFile(String name) {
    return files.getOrDefault(name, new byte[0]);
  }

  @Override
  public void writeFile(String name, byte[] content) {
    files.put(name, content);
  }

  @Override
  public long getFreeBytes() {
    return full ? 0 : freeBytes;
  }

  /** Returns the time that the writes since the previous call take. */
  long takeWriteMicros() {
    long micros = unchargedBytes * EventQueue.SECOND / bytesPerSecond;
    unchargedBytes = 0;
    return micros;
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

  int countAppends(byte[] content) {
    return locations.getOrDefault(computeChecksum(ByteBuffer.wrap(content)), List.of()).size();
  }

  /** Inverts the last byte, which lies in the payload, of every copy of {@code content}. */
  void corruptPayload(byte[] content) {
    for (Location location :
        locations.getOrDefault(computeChecksum(ByteBuffer.wrap(content)), List.of())) {
      segments.get(location.segmentId)[location.offset + content.length - 1] ^= (byte) 0xff;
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
    locations.forEach((checksum, list) -> snapshot.locations.put(checksum, new ArrayList<>(list)));
    return snapshot;
  }

  /**
   * Whether {@code content} lies in the synced part of a segment. It does not rely on the log's
   * format.
   */
  boolean hasSynced(byte[] content) {
    for (Location location :
        locations.getOrDefault(computeChecksum(ByteBuffer.wrap(content)), List.of())) {
      int end = location.offset + content.length;
      if (end <= syncedLengths.getOrDefault(location.segmentId, 0)
          && Arrays.equals(
              segments.get(location.segmentId), location.offset, end, content, 0, content.length)) {
        return true;
      }
    }
    return false;
  }

  private static long computeChecksum(ByteBuffer content) {
    CRC32C checksum = new CRC32C();
    checksum.update(content);
    return checksum.getValue();
  }
}
