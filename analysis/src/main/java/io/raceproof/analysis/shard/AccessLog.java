package io.raceproof.analysis.shard;

import static io.raceproof.analysis.shard.PackedAccesses.AGE_AND_OPERATION;
import static io.raceproof.analysis.shard.PackedAccesses.DATA_AND_STATE;
import static io.raceproof.analysis.shard.PackedAccesses.END_MICROS;
import static io.raceproof.analysis.shard.PackedAccesses.FIRST_LINK_WORD;
import static io.raceproof.analysis.shard.PackedAccesses.KEY_HASH;
import static io.raceproof.analysis.shard.PackedAccesses.TRACE_ID;
import static io.raceproof.analysis.shard.PackedAccesses.WORD_COUNT;

import io.raceproof.analysis.shard.PackedAccesses.Flag;
import io.raceproof.protocol.batch.AccessRecord;
import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.event.ValueSummary;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The retained accesses. An entry's index never changes, and a link to a removed entry reads as
 * {@link #NONE}. Every entry has four links among its words. Only an entry of a contended key gets
 * an extension, with the other links and its variant. Not thread-safe.
 */
final class AccessLog {
  static final long NONE = -1;

  private static final int CHUNK_SHIFT = 10;
  static final int CHUNK_ENTRY_COUNT = 1 << CHUNK_SHIFT;

  /** The intrusive lists that run through the entries. Each link is an int32 distance. */
  record Link(int offset) {
    /** All accesses to one key. */
    static final Link PREVIOUS_ON_KEY = new Link(0);

    /** The accesses of one trace to one key. */
    static final Link PREVIOUS_IN_TRACE = new Link(1);

    static final Link NEXT_IN_TRACE = new Link(2);

    /** All writes to one key. */
    static final Link PREVIOUS_WRITE = new Link(3);

    static final Link NEXT_WRITE = new Link(4);

    /** The pruned reads, or writes, of one key. */
    static final Link OLDER_ON_KEY = new Link(5);

    /** The pruned reads, or writes, of one field. */
    static final Link OLDER_ON_FIELD = new Link(6);

    /** An earlier access to the key, with none of the {@link SeparateChecks} between the two. */
    static final Link SKIP_TO_CHECK = new Link(7);
  }

  private static final int FIXED_LINK_COUNT = 4;
  private static final int VARIANT_OFFSET = 4;
  private static final int EXTENSION_COLUMN_COUNT = 5;
  private static final int EXTENSION_NUMBER_SHIFT = 20;
  private static final int MIN_EXTENSION_GROWTH = 32;
  private static final int[] NO_EXTENSIONS = {};
  private static final long[] NO_WORDS = {};

  /** The typical size of an entry with an extension. */
  static final int CONTENDED_ENTRY_BYTES = 96;

  private static final int MAX_FREE_CHUNK_COUNT = 96;

  private static final class Chunk {
    final PackedAccesses accesses;

    /** One column for each field, by extension number. Most keys leave some columns empty. */
    final int[][] extensions = new int[EXTENSION_COLUMN_COUNT][];

    int extensionCount;
    long arrivalMicros;

    Chunk(int dataBytes) {
      accesses = new PackedAccesses(CHUNK_ENTRY_COUNT, dataBytes);
      Arrays.fill(extensions, NO_EXTENSIONS);
    }
  }

  private final SiteOperations operations;

  /** A ring whose length is a power of two. */
  private @Nullable Chunk[] chunks = new Chunk[1];

  // The next three arrays run parallel to `chunks`, which saves two cache misses on an old entry.
  private long[][] chunkWords = new long[1][];
  private long[] maxEndMicros = new long[1];

  /** The latest end or trace start in a chunk and all earlier chunks. */
  private long[] reachedMicros = new long[1];

  /** Reuse spares the garbage collector from copying each chunk to the old generation. */
  private final Deque<Chunk> freeChunks = new ArrayDeque<>();

  private final long[] markedIndexes = new long[64];
  private long firstIndex;
  private long nextIndex;
  private long latestMicros = Long.MIN_VALUE;

  /** The size of all extensions, and of the full chunks' data. */
  private long variableBytes;

  private int lastDataBytes;

  /** Keeps the compiler from removing the loads of a prefetch. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchedSum;

  AccessLog(SiteOperations operations) {
    this.operations = operations;
  }

  /** Takes over the source entry's reference to its operation. */
  void appendAccess(PackedAccesses source, int sourceSlot) {
    if (getSlot(nextIndex) == 0) {
      addChunk();
    }
    long index = nextIndex++;
    PackedAccesses accesses = getAccesses(index);
    accesses.addCopy(source, sourceSlot);
    int ringSlot = getRingSlot(index);
    long endMicros = source.getEndMicros(sourceSlot);
    maxEndMicros[ringSlot] = Math.max(maxEndMicros[ringSlot], endMicros);
    latestMicros = Math.max(latestMicros, Math.max(endMicros, getTraceStartMicros(index)));
    reachedMicros[ringSlot] = latestMicros;
    if (getSlot(nextIndex) == 0) {
      accesses.trimData();
      lastDataBytes = accesses.getDataCapacityBytes();
      variableBytes += lastDataBytes;
    }
  }

  AccessRecord getAccess(long index) {
    return getAccesses(index).getAccess(getSlot(index), getOperation(index));
  }

  long getKeyHash(long index) {
    return getWord(index, KEY_HASH);
  }

  long getEndMicros(long index) {
    return getWord(index, END_MICROS);
  }

  long getTraceId(long index) {
    return getWord(index, TRACE_ID);
  }

  int getFieldHash(long index) {
    return hasFlag(index, Flag.HAS_FIELD) ? getAccesses(index).getFieldHash(getSlot(index)) : 0;
  }

  long getStartMicros(long index) {
    return getAccesses(index).getStartMicros(getSlot(index));
  }

  long getTraceStartMicros(long index) {
    return getEndMicros(index) - (getWord(index, AGE_AND_OPERATION) >> Integer.SIZE);
  }

  SiteOperation getOperation(long index) {
    return operations.getOperation((int) getWord(index, AGE_AND_OPERATION));
  }

  ValueSummary getBefore(long index) {
    return getAccesses(index).getBefore(getSlot(index));
  }

  ValueSummary getObserved(long index) {
    return getAccesses(index).getObserved(getSlot(index));
  }

  ValueSummary getAfter(long index) {
    return getAccesses(index).getAfter(getSlot(index));
  }

  int getEmitterDigest(long index) {
    return getAccesses(index).getEmitterDigest(getSlot(index));
  }

  boolean isIndeterminate(long index) {
    return hasFlag(index, Flag.INDETERMINATE);
  }

  boolean isWrite(long index) {
    return hasFlag(index, Flag.WRITE);
  }

  /** Whether the access belongs to the entry that started its trace. */
  boolean isRootEntry(long index) {
    return getAccesses(index).isRootEntry(getSlot(index));
  }

  /** Returns the causal order of two entries of one trace. */
  Label.Order compareLabels(long index, long otherIndex) {
    PackedAccesses accesses = getAccesses(index);
    PackedAccesses otherAccesses = getAccesses(otherIndex);
    Label.Order order = accesses.compareLabels(getSlot(index), otherAccesses, getSlot(otherIndex));
    return order != null ? order : compareDecodedLabels(index, otherIndex);
  }

  private Label.Order compareDecodedLabels(long index, long otherIndex) {
    Label label = getAccesses(index).getLabel(getSlot(index));
    Label other = getAccesses(otherIndex).getLabel(getSlot(otherIndex));
    Label.Order order = label.compareCausally(other);
    if (order != Label.Order.CONCURRENT) {
      return order;
    }
    // An access behind an unwatched hop counts as awaited unless the times show otherwise.
    if (getEndMicros(index) <= getStartMicros(otherIndex) && label.precedesIfRelaysAwaited(other)) {
      return Label.Order.BEFORE;
    }
    return getEndMicros(otherIndex) <= getStartMicros(index) && other.precedesIfRelaysAwaited(label)
        ? Label.Order.AFTER
        : Label.Order.CONCURRENT;
  }

  /**
   * Returns false for {@link #NONE}, or if this entry and all earlier ones ended before {@code
   * micros} in traces that started before it. It does not touch the entry.
   */
  boolean reachesTime(long index, long micros) {
    return index != NONE && reachedMicros[getRingSlot(index)] >= micros;
  }

  /** The bound of the chunk answers for an old entry without a cache miss. */
  boolean endsBefore(long index, long micros) {
    return maxEndMicros[getRingSlot(index)] < micros || getEndMicros(index) < micros;
  }

  /** Returns the last value of {@link #setVariantDigest}, or 0. */
  int getVariantDigest(long index) {
    return getExtension(index, VARIANT_OFFSET);
  }

  void setVariantDigest(long index, int digest) {
    setExtension(index, VARIANT_OFFSET, digest);
  }

  boolean hasFlag(long index, Flag flag) {
    return (getWord(index, DATA_AND_STATE) & flag.mask()) != 0;
  }

  void setFlag(long index, Flag flag) {
    chunkWords[getRingSlot(index)][getSlot(index) * WORD_COUNT + DATA_AND_STATE] |= flag.mask();
  }

  void updateFlag(long index, Flag flag, boolean present) {
    long state = getWord(index, DATA_AND_STATE);
    setWord(index, DATA_AND_STATE, present ? state | flag.mask() : state & ~flag.mask());
  }

  /** Sets {@code flag} if it is {@code present} or the entry at {@code previousIndex} has it. */
  void inheritFlag(long index, long previousIndex, Flag flag, boolean present) {
    if (present || (previousIndex != NONE && hasFlag(previousIndex, flag))) {
      setFlag(index, flag);
    }
  }

  /** Sets the flags that say what kinds of access the key has had, through this linked entry. */
  void updateKeyFlags(long index, long previousIndex) {
    long state = getWord(index, DATA_AND_STATE);
    int flags = getKeyFlags(state);
    if (previousIndex != NONE) {
      flags |= getKeyFlags(getWord(previousIndex, DATA_AND_STATE));
    }
    if (hasLink(index, Link.PREVIOUS_IN_TRACE)) {
      flags |= Flag.KEY_NONCOMMUTATIVE.mask();
    }
    setWord(index, DATA_AND_STATE, state | flags);
  }

  /** Returns the key's flags that an entry with {@code state} has or causes. */
  private static int getKeyFlags(long state) {
    return ((int) state
            & (Flag.KEY_WRITTEN.mask() | Flag.KEY_READ.mask() | Flag.KEY_NONCOMMUTATIVE.mask()))
        | ((state & Flag.WRITE.mask()) != 0 ? Flag.KEY_WRITTEN : Flag.KEY_READ).mask()
        | ((state & Flag.INCREMENT.mask()) != 0 ? 0 : Flag.KEY_NONCOMMUTATIVE.mask());
  }

  void copyEntry(long index, ReorderBuffer target) {
    target.addCopy(getAccesses(index), getSlot(index));
  }

  /**
   * Sets {@code flag} on a key's entries through {@code lastIndex}, and passes on those that lacked
   * it, oldest first.
   */
  void markKeyEntries(long lastIndex, Flag flag, LongConsumer consumer) {
    long[] indexes = markedIndexes;
    int count = 0;
    for (long index = lastIndex;
        index != NONE && !hasFlag(index, flag);
        index = getLink(index, Link.PREVIOUS_ON_KEY)) {
      setFlag(index, flag);
      if (count == indexes.length) {
        indexes = Arrays.copyOf(indexes, 2 * count);
      }
      indexes[count++] = index;
    }
    while (count > 0) {
      consumer.accept(indexes[--count]);
    }
  }

  long getLink(long index, Link link) {
    int distance = getDistance(index, link);
    return distance == 0 || index + distance < firstIndex ? NONE : index + distance;
  }

  /** Whether the link has a target, even one that was removed since. */
  boolean hasLink(long index, Link link) {
    return getDistance(index, link) != 0;
  }

  void setLink(long index, Link link, long targetIndex) {
    int distance = targetIndex == NONE ? 0 : Math.toIntExact(targetIndex - index);
    if (link.offset >= FIXED_LINK_COUNT) {
      setExtension(index, link.offset - FIXED_LINK_COUNT, distance);
      return;
    }
    int offset = FIRST_LINK_WORD + (link.offset >> 1);
    int shift = (link.offset & 1) * Integer.SIZE;
    setWord(
        index,
        offset,
        (getWord(index, offset) & ~(0xffff_ffffL << shift))
            | (Integer.toUnsignedLong(distance) << shift));
  }

  /**
   * Loads the entries at {@code indexes} in a loop without dependencies, so that their cache misses
   * overlap.
   */
  void prefetchEntries(long[] indexes, int count) {
    long sum = 0;
    for (int offset = 0; offset < count; offset++) {
      sum += getWord(indexes[offset], 0) + getWord(indexes[offset], WORD_COUNT - 1);
    }
    prefetchedSum += sum;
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

  long getBytes() {
    return getSize() * PackedAccesses.FIXED_BYTES + variableBytes;
  }

  /** Returns the latest end time in the first chunk. */
  long getFirstChunkEndMicros() {
    return maxEndMicros[getRingSlot(firstIndex)];
  }

  /** Records that the entries from {@code fromIndex} on arrived at the watermark {@code micros}. */
  void setArrivalMicros(long fromIndex, long micros) {
    for (long index = fromIndex - getSlot(fromIndex);
        index < nextIndex;
        index += CHUNK_ENTRY_COUNT) {
      getChunk(index).arrivalMicros = micros;
    }
  }

  /** Returns the time from which the first chunk's retention counts. */
  long getFirstChunkArrivalMicros() {
    return Math.max(getChunk(firstIndex).arrivalMicros, getFirstChunkEndMicros());
  }

  /** Removes the first chunk, which must be full. */
  void removeFirstChunk() {
    Chunk chunk = getChunk(firstIndex);
    for (int slot = 0; slot < CHUNK_ENTRY_COUNT; slot++) {
      operations.releaseOperation(chunk.accesses.getOperationId(slot));
    }
    chunks[getRingSlot(firstIndex)] = null;
    chunkWords[getRingSlot(firstIndex)] = NO_WORDS;
    variableBytes -= chunk.accesses.getDataCapacityBytes();
    for (int[] column : chunk.extensions) {
      variableBytes -= (long) column.length * Integer.BYTES;
    }
    if (freeChunks.size() < MAX_FREE_CHUNK_COUNT) {
      chunk.accesses.clear();
      Arrays.fill(chunk.extensions, NO_EXTENSIONS);
      chunk.extensionCount = 0;
      freeChunks.addLast(chunk);
    }
    firstIndex += CHUNK_ENTRY_COUNT;
  }

  private int getDistance(long index, Link link) {
    if (link.offset >= FIXED_LINK_COUNT) {
      return getExtension(index, link.offset - FIXED_LINK_COUNT);
    }
    long pair = getWord(index, FIRST_LINK_WORD + (link.offset >> 1));
    return (int) (pair >> ((link.offset & 1) * Integer.SIZE));
  }

  /** Returns the number of the entry's extension in its chunk, from 1, or 0 if it has none. */
  private int getExtensionNumber(long index) {
    return (int) getWord(index, DATA_AND_STATE) >>> EXTENSION_NUMBER_SHIFT;
  }

  private int getExtension(long index, int offset) {
    int number = getExtensionNumber(index);
    if (number == 0) {
      return 0;
    }
    int[] column = getChunk(index).extensions[offset];
    return number > column.length ? 0 : column[number - 1];
  }

  private void setExtension(long index, int offset, int value) {
    if (value == 0 && getExtension(index, offset) == 0) {
      return;
    }
    Chunk chunk = getChunk(index);
    int number = getExtensionNumber(index);
    if (number == 0) {
      number = ++chunk.extensionCount;
      setWord(
          index,
          DATA_AND_STATE,
          getWord(index, DATA_AND_STATE) | ((long) number << EXTENSION_NUMBER_SHIFT));
    }
    int[] column = chunk.extensions[offset];
    if (number > column.length) {
      int length = Math.min(CHUNK_ENTRY_COUNT, number + Math.max(MIN_EXTENSION_GROWTH, number / 2));
      variableBytes += (long) (length - column.length) * Integer.BYTES;
      chunk.extensions[offset] = Arrays.copyOf(column, length);
    }
    chunk.extensions[offset][number - 1] = value;
  }

  private void addChunk() {
    if (getSize() >> CHUNK_SHIFT == chunks.length) {
      growRing();
    }
    Chunk chunk = freeChunks.isEmpty() ? new Chunk(lastDataBytes) : freeChunks.removeLast();
    int ringSlot = getRingSlot(nextIndex);
    chunks[ringSlot] = chunk;
    chunkWords[ringSlot] = chunk.accesses.getWords();
    maxEndMicros[ringSlot] = Long.MIN_VALUE;
  }

  /** A chunk's slot in the doubled ring is its old slot in one of the halves. */
  private void growRing() {
    int oldLength = chunks.length;
    chunks = Arrays.copyOf(chunks, 2 * oldLength);
    chunkWords = Arrays.copyOf(chunkWords, chunks.length);
    maxEndMicros = Arrays.copyOf(maxEndMicros, chunks.length);
    reachedMicros = Arrays.copyOf(reachedMicros, chunks.length);
    for (long index = firstIndex; index < nextIndex; index += CHUNK_ENTRY_COUNT) {
      int slot = getRingSlot(index);
      if (slot >= oldLength) {
        int oldSlot = slot - oldLength;
        chunks[slot] = chunks[oldSlot];
        chunkWords[slot] = chunkWords[oldSlot];
        maxEndMicros[slot] = maxEndMicros[oldSlot];
        reachedMicros[slot] = reachedMicros[oldSlot];
        chunks[oldSlot] = null;
        chunkWords[oldSlot] = NO_WORDS;
      }
    }
  }

  private long getWord(long index, int offset) {
    return chunkWords[getRingSlot(index)][getSlot(index) * WORD_COUNT + offset];
  }

  private void setWord(long index, int offset, long word) {
    chunkWords[getRingSlot(index)][getSlot(index) * WORD_COUNT + offset] = word;
  }

  private PackedAccesses getAccesses(long index) {
    return getChunk(index).accesses;
  }

  private Chunk getChunk(long index) {
    return Objects.requireNonNull(chunks[getRingSlot(index)]);
  }

  private int getRingSlot(long index) {
    return (int) (index >> CHUNK_SHIFT) & (chunkWords.length - 1);
  }

  private static int getSlot(long index) {
    return (int) index & (CHUNK_ENTRY_COUNT - 1);
  }
}
