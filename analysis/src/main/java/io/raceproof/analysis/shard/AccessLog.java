package io.raceproof.analysis.shard;

import io.raceproof.protocol.batch.AccessRecord;
import io.raceproof.protocol.batch.AccessSite;
import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.event.ValueSummary;
import java.util.ArrayList;
import java.util.List;

/**
 * The accesses of the horizon, in chunks of primitive arrays that the garbage collector need not
 * trace. An entry's index never changes, and a link to a removed entry reads as {@link #NONE}. Not
 * thread-safe.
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

  // The words of an entry. A pair holds two int32 values, high half first.
  private static final int END_MICROS = 0;
  private static final int TRACE_ID = 1;
  private static final int FIELD_AND_FLAGS_PAIR = 2;
  private static final int VARIANT_ID = 3;
  private static final int KEY_HASH = 4;
  private static final int START_MICROS = 5;
  private static final int TRACE_START_MICROS = 6;
  private static final int DIGEST_PAIR = 7;
  private static final int NUMBER_BEFORE = 8;
  private static final int NUMBER_AFTER = 9;
  private static final int WORD_COUNT = 10;

  // Flags: access type (bits 0-7), kind before (8-15), kind after (16-23), indeterminate (24).
  private static final int INDETERMINATE_FLAG = 1 << 24;
  private static final AccessType[] TYPES = AccessType.values();
  private static final ValueSummary.Kind[] KINDS = ValueSummary.Kind.values();
  private static final int LABEL_CACHE_SIZE = 1 << 14;

  private static final class Chunk {
    final long[] words = new long[CHUNK_ENTRY_COUNT * WORD_COUNT];
    final int[] linkDistances = new int[CHUNK_ENTRY_COUNT * LINK_COUNT];
    final AccessSite[] sites = new AccessSite[CHUNK_ENTRY_COUNT];
    final Label[] labels = new Label[CHUNK_ENTRY_COUNT];
    long maxEndMicros = Long.MIN_VALUE;
  }

  private final List<Chunk> chunks = new ArrayList<>();

  /** Requests of one endpoint repeat their labels, so entries share the instances. */
  private final Label[] labelCache = new Label[LABEL_CACHE_SIZE];

  private long firstIndex;
  private long nextIndex;

  @SuppressWarnings("EnumOrdinal")
  long appendAccess(AccessRecord access, AccessSite sharedSite) {
    int slot = getSlot(nextIndex);
    if (slot == 0) {
      chunks.add(new Chunk());
    }
    Chunk chunk = getChunk(nextIndex);
    Position position = access.position();
    int flags =
        access.type().ordinal()
            | (access.before().kind().ordinal() << 8)
            | (access.after().kind().ordinal() << 16)
            | (access.indeterminate() ? INDETERMINATE_FLAG : 0);
    int base = slot * WORD_COUNT;
    chunk.words[base + END_MICROS] = position.endMicros();
    chunk.words[base + TRACE_ID] = position.traceId();
    chunk.words[base + FIELD_AND_FLAGS_PAIR] = packPair(access.fieldHash(), flags);
    chunk.words[base + KEY_HASH] = access.keyHash();
    chunk.words[base + START_MICROS] = position.startMicros();
    chunk.words[base + TRACE_START_MICROS] = position.traceStartMicros();
    chunk.words[base + DIGEST_PAIR] = packPair(access.before().digest(), access.after().digest());
    chunk.words[base + NUMBER_BEFORE] = access.before().number();
    chunk.words[base + NUMBER_AFTER] = access.after().number();
    chunk.sites[slot] = sharedSite;
    chunk.labels[slot] = internLabel(position.label());
    chunk.maxEndMicros = Math.max(chunk.maxEndMicros, position.endMicros());
    return nextIndex++;
  }

  AccessRecord getAccess(long index) {
    Chunk chunk = getChunk(index);
    int slot = getSlot(index);
    long[] words = chunk.words;
    int base = slot * WORD_COUNT;
    int flags = (int) words[base + FIELD_AND_FLAGS_PAIR];
    long digests = words[base + DIGEST_PAIR];
    return new AccessRecord(
        words[base + KEY_HASH],
        (int) (words[base + FIELD_AND_FLAGS_PAIR] >> 32),
        chunk.sites[slot],
        TYPES[flags & 0xff],
        new Position(
            words[base + TRACE_ID],
            chunk.labels[slot],
            words[base + TRACE_START_MICROS],
            words[base + START_MICROS],
            words[base + END_MICROS]),
        new ValueSummary(
            KINDS[(flags >> 8) & 0xff], (int) (digests >> 32), words[base + NUMBER_BEFORE]),
        new ValueSummary(KINDS[(flags >> 16) & 0xff], (int) digests, words[base + NUMBER_AFTER]),
        (flags & INDETERMINATE_FLAG) != 0);
  }

  long getEndMicros(long index) {
    return getWord(index, END_MICROS);
  }

  long getTraceId(long index) {
    return getWord(index, TRACE_ID);
  }

  int getFieldHash(long index) {
    return (int) (getWord(index, FIELD_AND_FLAGS_PAIR) >> 32);
  }

  long getVariantId(long index) {
    return getWord(index, VARIANT_ID);
  }

  void setVariantId(long index, long variantId) {
    getChunk(index).words[getSlot(index) * WORD_COUNT + VARIANT_ID] = variantId;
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
    chunks.remove(0);
    firstIndex += CHUNK_ENTRY_COUNT;
  }

  private Label internLabel(Label label) {
    int slot = (int) Hashing.mixBits(label.hashCode()) & (LABEL_CACHE_SIZE - 1);
    if (!label.equals(labelCache[slot])) {
      labelCache[slot] = label;
    }
    return labelCache[slot];
  }

  private long getWord(long index, int offset) {
    return getChunk(index).words[getSlot(index) * WORD_COUNT + offset];
  }

  private Chunk getChunk(long index) {
    return chunks.get((int) ((index - firstIndex) / CHUNK_ENTRY_COUNT));
  }

  private static int getSlot(long index) {
    return (int) index & (CHUNK_ENTRY_COUNT - 1);
  }

  private static long packPair(int high, int low) {
    return ((long) high << 32) | Integer.toUnsignedLong(low);
  }
}
