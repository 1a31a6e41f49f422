package io.raceproof.analysis.shard;

import io.raceproof.protocol.batch.AccessRecord;
import io.raceproof.protocol.batch.AccessView;
import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.codec.Varints;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.event.ValueSummary;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A growable list of accesses in two primitive arrays, which the garbage collector never scans.
 * What every access needs has a fixed offset, and the rest stays encoded. Not thread-safe.
 *
 * <pre>
 * word 0  end time
 *      1  trace id
 *      2  key hash
 *      3  time since the trace's start, saturated at 35 minutes (int32); operation id (int32)
 *      4  offset of the data (int32); extension number (12 bits), flags (20 bits)
 *      5  links of the {@link AccessLog}
 *      6  links of the {@link AccessLog}
 *
 * data 0  emitter digest (int16)
 *      2  offset of the label in the data (int8)
 *      3  field hash (int32, optional), duration, observed value, value after (optional), label
 * </pre>
 */
final class PackedAccesses {
  static final int END_MICROS = 0;
  static final int TRACE_ID = 1;
  static final int KEY_HASH = 2;
  static final int AGE_AND_OPERATION = 3;
  static final int DATA_AND_STATE = 4;
  static final int FIRST_LINK_WORD = 5;
  static final int WORD_COUNT = 7;

  /** The size of an access without its data. */
  static final int FIXED_BYTES = WORD_COUNT * Long.BYTES;

  private static final int LABEL_POINTER_OFFSET = 2;
  private static final int DATA_HEADER_BYTES = 3;
  private static final int EMITTER_DIGEST_MASK = 0x7fff;

  /** One bit of an access's state. The compiler folds the field of a record, but not of an enum. */
  record Flag(int mask) {
    static final Flag WRITE = new Flag(1 << 0);

    static final Flag HAS_FIELD = new Flag(1 << 1);

    /** The observed value is a probe's result, and the value before is unknown. */
    static final Flag PRE_IMAGE = new Flag(1 << 2);

    /** The value after equals the observed value. */
    static final Flag UNCHANGED = new Flag(1 << 3);

    static final Flag INDETERMINATE = new Flag(1 << 4);

    /** The value before is absent. */
    static final Flag FOUND_ABSENT = new Flag(1 << 5);

    static final Flag INCREMENT = new Flag(1 << 6);

    /** It arrived too late for the analysis of the previous access to its key. */
    static final Flag OUT_OF_ORDER = new Flag(1 << 7);

    /** The first pass found a conflict when it paired this access. */
    static final Flag COUNTED = new Flag(1 << 8);

    /** The ordered pass needs it only as a partner of later accesses. */
    static final Flag PARTNER_ONLY = new Flag(1 << 9);

    /** Its trace has had concurrent accesses to the key. */
    static final Flag TRACE_FORKED = new Flag(1 << 10);

    /** Its trace has written the key. */
    static final Flag TRACE_WROTE = new Flag(1 << 11);

    // A copy starts without the remaining flags. Each of the next four implies its key's newer
    // ones.
    /** This access is out of order, or follows one on a key of the {@link DisorderedKeys}. */
    static final Flag KEY_DISORDERED = new Flag(1 << 12);

    /** This or an earlier access to its key is a write. A key's first entry may lack it. */
    static final Flag KEY_WRITTEN = new Flag(1 << 13);

    /** The same for an access that writes nothing. */
    static final Flag KEY_READ = new Flag(1 << 14);

    /** The same for any access but an increment that is its trace's first access to the key. */
    static final Flag KEY_NONCOMMUTATIVE = new Flag(1 << 15);

    // Work that is done only for contended keys. Each implies its key's older ones.
    static final Flag INDEXED_BY_TRACE = new Flag(1 << 16);

    static final Flag IN_PRUNED_LISTS = new Flag(1 << 17);

    /** The ordered pass has a copy. */
    static final Flag COPIED = new Flag(1 << 18);
  }

  private static final int COPIED_FLAGS_MASK = Flag.KEY_DISORDERED.mask - 1;

  private long[] words;
  private byte[] data;
  private int dataLength;
  private int size;

  PackedAccesses(int initialCapacity, int initialDataBytes) {
    words = new long[initialCapacity * WORD_COUNT];
    data = new byte[initialDataBytes];
  }

  void addAccess(AccessView access, long endMicros, SiteOperation operation) {
    int fieldHash = access.getFieldHash();
    int resultOffset = DATA_HEADER_BYTES + (fieldHash == 0 ? 0 : Integer.BYTES);
    int labelOffset = resultOffset + access.getResultLength();
    int dataOffset = dataLength;
    int base = addEntry(labelOffset + access.getLabelLength());

    int emitterDigest = (int) access.getEmitterId() & EMITTER_DIGEST_MASK;
    data[dataOffset] = (byte) (emitterDigest >> Byte.SIZE);
    data[dataOffset + 1] = (byte) emitterDigest;
    data[dataOffset + LABEL_POINTER_OFFSET] = (byte) labelOffset;
    for (int offset = DATA_HEADER_BYTES; offset < resultOffset; offset++) {
      data[dataOffset + offset] = (byte) (fieldHash >> (Byte.SIZE * (resultOffset - 1 - offset)));
    }
    access.copyResult(data, dataOffset + resultOffset);
    access.copyLabel(data, dataOffset + labelOffset);

    boolean foundAbsent =
        !access.hasPreImage() && access.getObservedKind() == ValueSummary.Kind.ABSENT;
    int flags =
        (operation.type.isWrite() ? Flag.WRITE.mask : 0)
            | (operation.type == AccessType.INCREMENT ? Flag.INCREMENT.mask : 0)
            | (fieldHash != 0 ? Flag.HAS_FIELD.mask : 0)
            | (access.hasPreImage() ? Flag.PRE_IMAGE.mask : 0)
            | (access.isUnchanged() ? Flag.UNCHANGED.mask : 0)
            | (access.isIndeterminate() ? Flag.INDETERMINATE.mask : 0)
            | (foundAbsent ? Flag.FOUND_ABSENT.mask : 0);
    long ageMicros = endMicros - access.getTraceStartMicros();
    words[base + END_MICROS] = endMicros;
    words[base + TRACE_ID] = access.getTraceId();
    words[base + KEY_HASH] = access.getKeyHash();
    words[base + AGE_AND_OPERATION] = packPair(saturateAge(ageMicros), operation.id);
    words[base + DATA_AND_STATE] = packPair(dataOffset, flags);
  }

  /** Adds a copy without links. */
  void addCopy(PackedAccesses source, int slot) {
    int sourceOffset = source.getDataOffset(slot);
    int length = source.getDataEnd(slot) - sourceOffset;
    int dataOffset = dataLength;
    int base = addEntry(length);
    System.arraycopy(source.data, sourceOffset, data, dataOffset, length);

    long[] sourceWords = source.words;
    int sourceBase = slot * WORD_COUNT;
    words[base + END_MICROS] = sourceWords[sourceBase + END_MICROS];
    words[base + TRACE_ID] = sourceWords[sourceBase + TRACE_ID];
    words[base + KEY_HASH] = sourceWords[sourceBase + KEY_HASH];
    words[base + AGE_AND_OPERATION] = sourceWords[sourceBase + AGE_AND_OPERATION];
    words[base + DATA_AND_STATE] =
        packPair(dataOffset, (int) sourceWords[sourceBase + DATA_AND_STATE] & COPIED_FLAGS_MASK);
    words[base + FIRST_LINK_WORD] = 0;
    words[base + FIRST_LINK_WORD + 1] = 0;
  }

  AccessRecord getAccess(int slot, SiteOperation operation) {
    long endMicros = getEndMicros(slot);
    return new AccessRecord(
        getWord(slot, KEY_HASH),
        getFieldHash(slot),
        operation.site,
        operation.type,
        new Position(
            getWord(slot, TRACE_ID),
            getLabel(slot),
            endMicros - (getWord(slot, AGE_AND_OPERATION) >> Integer.SIZE),
            getStartMicros(slot),
            endMicros),
        getBefore(slot),
        getAfter(slot),
        hasFlag(slot, Flag.INDETERMINATE));
  }

  void clear() {
    size = 0;
    dataLength = 0;
  }

  /** Frees the data capacity if over an eighth of it is unused. */
  void trimData() {
    if (dataLength < data.length - data.length / 8) {
      data = Arrays.copyOf(data, dataLength + dataLength / 32);
    }
  }

  /** Returns the backing array, which an addition past the initial capacity replaces. */
  long[] getWords() {
    return words;
  }

  int getSize() {
    return size;
  }

  int getDataCapacityBytes() {
    return data.length;
  }

  int getOperationId(int slot) {
    return (int) getWord(slot, AGE_AND_OPERATION);
  }

  long getEndMicros(int slot) {
    return getWord(slot, END_MICROS);
  }

  int getEmitterDigest(int slot) {
    int offset = getDataOffset(slot);
    return (data[offset] << Byte.SIZE) | Byte.toUnsignedInt(data[offset + 1]);
  }

  int getFieldHash(int slot) {
    return hasFlag(slot, Flag.HAS_FIELD)
        ? ByteReader.decodeInt(data, getDataOffset(slot) + DATA_HEADER_BYTES)
        : 0;
  }

  long getStartMicros(int slot) {
    return getEndMicros(slot) - Varints.decodeSigned(data, getDurationOffset(slot));
  }

  ValueSummary getBefore(int slot) {
    return hasFlag(slot, Flag.PRE_IMAGE) ? ValueSummary.UNKNOWN : getObserved(slot);
  }

  /** See {@link AccessView#getObserved}. */
  ValueSummary getObserved(int slot) {
    return ValueSummary.decodeAt(data, Varints.findEnd(data, getDurationOffset(slot), data.length));
  }

  ValueSummary getAfter(int slot) {
    int offset = Varints.findEnd(data, getDurationOffset(slot), data.length);
    return ValueSummary.decodeAt(
        data,
        hasFlag(slot, Flag.UNCHANGED)
            ? offset
            : ValueSummary.findEncodedEnd(data, offset, data.length));
  }

  Label getLabel(int slot) {
    int offset = getLabelOffset(slot);
    return Label.readFrom(new ByteReader(data, offset, data.length - offset));
  }

  boolean isRootEntry(int slot) {
    return Label.isRootEntry(data, getLabelOffset(slot));
  }

  /** Returns the causal order of two accesses of one trace, or null if it needs decoded labels. */
  Label.@Nullable Order compareLabels(int slot, PackedAccesses other, int otherSlot) {
    int offset = getLabelOffset(slot);
    int otherOffset = other.getLabelOffset(otherSlot);
    Label.Order order = Label.compareInTask(data, offset, other.data, otherOffset);
    if (order == null) {
      return Label.compareEncoded(data, offset, other.data, otherOffset);
    }
    // A task runs in one process, so two emitters show two requests with one copied context.
    return getEmitterDigest(slot) != other.getEmitterDigest(otherSlot)
        ? Label.Order.CONCURRENT
        : order;
  }

  private int getLabelOffset(int slot) {
    int offset = getDataOffset(slot);
    return offset + data[offset + LABEL_POINTER_OFFSET];
  }

  private int getDurationOffset(int slot) {
    return getDataOffset(slot)
        + DATA_HEADER_BYTES
        + (hasFlag(slot, Flag.HAS_FIELD) ? Integer.BYTES : 0);
  }

  private boolean hasFlag(int slot, Flag flag) {
    return (getWord(slot, DATA_AND_STATE) & flag.mask) != 0;
  }

  private int getDataOffset(int slot) {
    return (int) (getWord(slot, DATA_AND_STATE) >> Integer.SIZE);
  }

  private int getDataEnd(int slot) {
    return slot + 1 == size ? dataLength : getDataOffset(slot + 1);
  }

  private long getWord(int slot, int offset) {
    return words[slot * WORD_COUNT + offset];
  }

  /** Adds an entry with {@code dataBytes} of data, and returns the offset of its words. */
  private int addEntry(int dataBytes) {
    if (size * WORD_COUNT == words.length) {
      words = Arrays.copyOf(words, 2 * words.length);
    }
    dataLength = Math.addExact(dataLength, dataBytes);
    if (dataLength > data.length) {
      data = Arrays.copyOf(data, Math.max(dataLength, data.length + data.length / 2));
    }
    return size++ * WORD_COUNT;
  }

  private static int saturateAge(long micros) {
    return (int) Math.max(Integer.MIN_VALUE, Math.min(Integer.MAX_VALUE, micros));
  }

  private static long packPair(int high, int low) {
    return ((long) high << Integer.SIZE) | Integer.toUnsignedLong(low);
  }
}
