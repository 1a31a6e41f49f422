package io.raceproof.analysis.shard;

import io.raceproof.protocol.batch.AccessRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;

/**
 * The accesses of the horizon. An entry's index never changes, and a link to a removed entry reads
 * as {@link #NONE}. Not thread-safe.
 */
final class AccessLog {
  static final long NONE = -1;
  static final int CHUNK_ENTRY_COUNT = 1024;

  /** The intrusive lists that run through the entries. */
  enum Link {
    /** The accesses of one trace to one key. */
    PREVIOUS_IN_TRACE(0),
    NEXT_IN_TRACE(1),
    /** All writes to one key. */
    PREVIOUS_WRITE(2),
    NEXT_WRITE(3),
    /** The pruned reads, or writes, of one key. */
    OLDER_ON_KEY(4),
    /** The pruned reads, or writes, of one field. */
    OLDER_ON_FIELD(5);

    private final int offset;

    Link(int offset) {
      this.offset = offset;
    }
  }

  private static final int LINK_COUNT = Link.values().length;
  private static final int MAX_FREE_CHUNK_COUNT = 64;

  private static final class Chunk {
    final PackedAccesses accesses = new PackedAccesses(CHUNK_ENTRY_COUNT);
    final long[] variantIds = new long[CHUNK_ENTRY_COUNT];
    final int[] linkDistances = new int[CHUNK_ENTRY_COUNT * LINK_COUNT];
    long maxEndMicros = Long.MIN_VALUE;
  }

  private final List<Chunk> chunks = new ArrayList<>();

  /** Reuse spares the garbage collector from copying each chunk to the old generation. */
  private final Deque<Chunk> freeChunks = new ArrayDeque<>();

  private long firstIndex;
  private long nextIndex;

  long appendAccess(PackedAccesses source, int sourceIndex) {
    if (getSlot(nextIndex) == 0) {
      chunks.add(freeChunks.isEmpty() ? new Chunk() : freeChunks.removeLast());
    }
    Chunk chunk = getChunk(nextIndex);
    chunk.accesses.addCopy(source, sourceIndex);
    chunk.maxEndMicros = Math.max(chunk.maxEndMicros, source.getEndMicros(sourceIndex));
    return nextIndex++;
  }

  AccessRecord getAccess(long index) {
    return getChunk(index).accesses.getAccess(getSlot(index));
  }

  long getKeyHash(long index) {
    return getChunk(index).accesses.getKeyHash(getSlot(index));
  }

  long getEndMicros(long index) {
    return getChunk(index).accesses.getEndMicros(getSlot(index));
  }

  long getTraceId(long index) {
    return getChunk(index).accesses.getTraceId(getSlot(index));
  }

  int getFieldHash(long index) {
    return getChunk(index).accesses.getFieldHash(getSlot(index));
  }

  /** The bound of the chunk answers for an old entry without a cache miss. */
  boolean endsBefore(long index, long micros) {
    return getChunk(index).maxEndMicros < micros || getEndMicros(index) < micros;
  }

  long getVariantId(long index) {
    return getChunk(index).variantIds[getSlot(index)];
  }

  void setVariantId(long index, long variantId) {
    getChunk(index).variantIds[getSlot(index)] = variantId;
  }

  long getLink(long index, Link link) {
    int distance = getChunk(index).linkDistances[getSlot(index) * LINK_COUNT + link.offset];
    return distance == 0 || index + distance < firstIndex ? NONE : index + distance;
  }

  void setLink(long index, Link link, long targetIndex) {
    getChunk(index).linkDistances[getSlot(index) * LINK_COUNT + link.offset] =
        targetIndex == NONE ? 0 : Math.toIntExact(targetIndex - index);
  }

  long getFirstIndex() {
    return firstIndex;
  }

  long getNextIndex() {
    return nextIndex;
  }

  long getSize() {
    return nextIndex - firstIndex;
  }

  /** Returns the latest end time in the first chunk. */
  long getFirstChunkEndMicros() {
    return chunks.get(0).maxEndMicros;
  }

  /** Removes the first chunk, which must be full. */
  void removeFirstChunk() {
    Chunk chunk = chunks.remove(0);
    if (freeChunks.size() < MAX_FREE_CHUNK_COUNT) {
      chunk.accesses.clear();
      Arrays.fill(chunk.linkDistances, 0);
      chunk.maxEndMicros = Long.MIN_VALUE;
      freeChunks.addLast(chunk);
    }
    firstIndex += CHUNK_ENTRY_COUNT;
  }

  private Chunk getChunk(long index) {
    return chunks.get((int) ((index - firstIndex) / CHUNK_ENTRY_COUNT));
  }

  private static int getSlot(long index) {
    return (int) index & (CHUNK_ENTRY_COUNT - 1);
  }
}
