package io.raceproof.analysis.shard;

import io.raceproof.protocol.batch.AccessRecord;
import io.raceproof.protocol.batch.AccessView;
import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.event.ValueSummary;
import java.util.Arrays;

/**
 * A growable list of accesses in two primitive arrays, which the garbage collector never scans.
 * What every access needs has a fixed offset, and the rest stays encoded. Not thread-safe.
 *
 * <pre>
 * word 0  end time
 *      1  trace id
 *      2  key hash
 *      3  time since the trace's start, saturated at 35 minutes (int32); operation id (int32)
 *      4  offset of the data (int32); extension number (int16), flags (int16)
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

  /** One bit of an access's state. */
  enum Flag {
    WRITE(0),
    HAS_FIELD(1),
    /** The observed value is a probe's result, and the value before is unknown. */
    PRE_IMAGE(2),
    /** The value after equals the observed value. */
    UNCHANGED(3),
    INDETERMINATE(4),
    /** The value before is absent. */
    FOUND_ABSENT(5),
    /** It arrived too late for the analysis of the previous access to its key. */
    OUT_OF_ORDER(6),
    /** The first pass found a conflict when it paired this access. */
    COUNTED(7),
    /** The ordered pass needs it only as a partner of later accesses. */
    PARTNER_ONLY(8),
    /** Its trace has had concurrent accesses to the key. */
    TRACE_FORKED(9),
    /** Its trace has written the key. */
    TRACE_WROTE(10),

    // A copy starts without the remaining flags. Each of the next two implies its key's newer ones.
    /** This or an earlier access to its key is out of order. */
    KEY_DISORDERED(11),
    /** This or an earlier access to its key is a write. */
    KEY_WRITTEN(12),

    // Work that is done only for contended keys. Each implies its key's older ones.
    INDEXED_BY_TRACE(13),
    IN_PRUNED_LISTS(14),
    /** The ordered pass has a copy. */
    COPIED(15);

    final int mask;

    Flag(int bitIndex) {
      mask = 1 << bitIndex;
    }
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

  void addAccess(AccessView access, SiteOperation operation) {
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
            | (fieldHash != 0 ? Flag.HAS_FIELD.mask : 0)
            | (access.hasPreImage() ? Flag.PRE_IMAGE.mask : 0)
            | (access.isUnchanged() ? Flag.UNCHANGED.mask : 0)
            | (access.isIndeterminate() ? Flag.INDETERMINATE.mask : 0)
            | (foundAbsent ? Flag.FOUND_ABSENT.mask : 0);
    long ageMicros = access.getEndMicros() - access.getTraceStartMicros();
    words[base + END_MICROS] = access.getEndMicros();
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
            Label.readFrom(openLabel(slot)),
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
        ? openData(getDataOffset(slot) + DATA_HEADER_BYTES).readInt()
        : 0;
  }

  long getStartMicros(int slot) {
    return getEndMicros(slot) - openResult(slot).readSignedVarLong();
  }

  ValueSummary getBefore(int slot) {
    return hasFlag(slot, Flag.PRE_IMAGE) ? ValueSummary.UNKNOWN : getObserved(slot);
  }

  /** See {@link AccessView#getObserved}. */
  ValueSummary getObserved(int slot) {
    ByteReader reader = openResult(slot);
    reader.readVarLong();
    return ValueSummary.readFrom(reader);
  }

  ValueSummary getAfter(int slot) {
    ByteReader reader = openResult(slot);
    reader.readVarLong();
    if (!hasFlag(slot, Flag.UNCHANGED)) {
      ValueSummary.skipEncoded(reader);
    }
    return ValueSummary.readFrom(reader);
  }

  ByteReader openLabel(int slot) {
    int offset = getDataOffset(slot);
    return openData(offset + data[offset + LABEL_POINTER_OFFSET]);
  }

  private ByteReader openResult(int slot) {
    int fieldBytes = hasFlag(slot, Flag.HAS_FIELD) ? Integer.BYTES : 0;
    return openData(getDataOffset(slot) + DATA_HEADER_BYTES + fieldBytes);
  }

  private ByteReader openData(int offset) {
    return new ByteReader(data, offset, data.length - offset);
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
