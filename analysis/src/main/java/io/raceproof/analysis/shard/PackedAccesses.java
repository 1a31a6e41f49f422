package io.raceproof.analysis.shard;

import io.raceproof.protocol.batch.AccessRecord;
import io.raceproof.protocol.batch.AccessSite;
import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.event.ValueSummary;
import java.util.Arrays;

/**
 * A growable list of accesses in primitive arrays, which the garbage collector need not trace. Not
 * thread-safe.
 */
final class PackedAccesses {
  // The words of an access. A pair holds two int32 values, high half first.
  private static final int END_MICROS = 0;
  private static final int TRACE_ID = 1;
  private static final int FIELD_AND_FLAGS_PAIR = 2;
  private static final int KEY_HASH = 3;
  private static final int START_MICROS = 4;
  private static final int TRACE_START_MICROS = 5;
  private static final int DIGEST_PAIR = 6;
  private static final int NUMBER_BEFORE = 7;
  private static final int NUMBER_AFTER = 8;
  private static final int WORD_COUNT = 9;

  // Flags: access type (bits 0-7), kind before (8-15), kind after (16-23), indeterminate (24).
  private static final int INDETERMINATE_FLAG = 1 << 24;
  private static final AccessType[] TYPES = AccessType.values();
  private static final ValueSummary.Kind[] KINDS = ValueSummary.Kind.values();

  private long[] words;
  private AccessSite[] sites;
  private Label[] labels;
  private int size;

  PackedAccesses(int initialCapacity) {
    words = new long[initialCapacity * WORD_COUNT];
    sites = new AccessSite[initialCapacity];
    labels = new Label[initialCapacity];
  }

  /** {@code sharedSite} and {@code sharedLabel} equal those of {@code access}. */
  @SuppressWarnings("EnumOrdinal")
  void addAccess(AccessRecord access, AccessSite sharedSite, Label sharedLabel) {
    Position position = access.position();
    int flags =
        access.type().ordinal()
            | (access.before().kind().ordinal() << 8)
            | (access.after().kind().ordinal() << 16)
            | (access.indeterminate() ? INDETERMINATE_FLAG : 0);
    int base = addEntry(sharedSite, sharedLabel);
    words[base + END_MICROS] = position.endMicros();
    words[base + TRACE_ID] = position.traceId();
    words[base + FIELD_AND_FLAGS_PAIR] = packPair(access.fieldHash(), flags);
    words[base + KEY_HASH] = access.keyHash();
    words[base + START_MICROS] = position.startMicros();
    words[base + TRACE_START_MICROS] = position.traceStartMicros();
    words[base + DIGEST_PAIR] = packPair(access.before().digest(), access.after().digest());
    words[base + NUMBER_BEFORE] = access.before().number();
    words[base + NUMBER_AFTER] = access.after().number();
  }

  void addCopy(PackedAccesses source, int index) {
    int base = addEntry(source.sites[index], source.labels[index]);
    System.arraycopy(source.words, index * WORD_COUNT, words, base, WORD_COUNT);
  }

  AccessRecord getAccess(int index) {
    int base = index * WORD_COUNT;
    int flags = (int) words[base + FIELD_AND_FLAGS_PAIR];
    long digests = words[base + DIGEST_PAIR];
    return new AccessRecord(
        getKeyHash(index),
        getFieldHash(index),
        sites[index],
        getType(index),
        new Position(
            getTraceId(index),
            labels[index],
            words[base + TRACE_START_MICROS],
            words[base + START_MICROS],
            getEndMicros(index)),
        new ValueSummary(
            KINDS[(flags >> 8) & 0xff], (int) (digests >> 32), words[base + NUMBER_BEFORE]),
        new ValueSummary(KINDS[(flags >> 16) & 0xff], (int) digests, words[base + NUMBER_AFTER]),
        (flags & INDETERMINATE_FLAG) != 0);
  }

  void clear() {
    size = 0;
  }

  int getSize() {
    return size;
  }

  long getKeyHash(int index) {
    return words[index * WORD_COUNT + KEY_HASH];
  }

  long getEndMicros(int index) {
    return words[index * WORD_COUNT + END_MICROS];
  }

  long getTraceId(int index) {
    return words[index * WORD_COUNT + TRACE_ID];
  }

  int getFieldHash(int index) {
    return (int) (words[index * WORD_COUNT + FIELD_AND_FLAGS_PAIR] >> 32);
  }

  AccessType getType(int index) {
    return TYPES[(int) words[index * WORD_COUNT + FIELD_AND_FLAGS_PAIR] & 0xff];
  }

  long getPatternId(int index) {
    return sites[index].patternId();
  }

  /** Returns the offset of the new entry's words. */
  private int addEntry(AccessSite site, Label label) {
    if (size == sites.length) {
      words = Arrays.copyOf(words, 2 * words.length);
      sites = Arrays.copyOf(sites, 2 * size);
      labels = Arrays.copyOf(labels, 2 * size);
    }
    sites[size] = site;
    labels[size] = label;
    return size++ * WORD_COUNT;
  }

  private static long packPair(int high, int low) {
    return ((long) high << 32) | Integer.toUnsignedLong(low);
  }
}
