package io.raceproof.protocol.batch;

import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.codec.ByteWriter;
import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.event.ValueSummary;

/**
 * One access as analysis sees it: hashes and ids, with no names or payloads.
 *
 * @param fieldHash 0 for an access to the whole key
 * @param indeterminate whether no reply arrived, so that a write may or may not have happened
 */
public record AccessRecord(
    long keyHash,
    int fieldHash,
    AccessSite site,
    AccessType type,
    Position position,
    ValueSummary before,
    ValueSummary after,
    boolean indeterminate) {
  private static final AccessType[] TYPES = AccessType.values();
  private static final int TYPE_MASK = 0x0f;
  private static final int FIELD_FLAG = 0x10;
  private static final int UNCHANGED_FLAG = 0x20;
  private static final int INDETERMINATE_FLAG = 0x40;

  public static AccessRecord of(Event event, Access access) {
    String field = access.resource().field();
    return new AccessRecord(
        access.resource().hashKey(),
        field.isEmpty() ? 0 : (int) Hashing.hashText(field) | 1,
        AccessSite.of(event, access),
        access.type(),
        event.position(),
        access.before(),
        access.after(),
        event.operation().completion() != Completion.REPLIED);
  }

  /** Reads what {@link #writeTo} wrote. */
  public static AccessRecord readFrom(ByteReader reader) {
    return readTail(
        reader,
        reader.readLong(),
        AccessSite.readFrom(reader, Batch.FORMAT_VERSION),
        reader.readLong(),
        reader.readLong());
  }

  public long patternId() {
    return site.patternId();
  }

  public EventId getEventId() {
    return new EventId(position.traceId(), position.label().path());
  }

  /** Whether this access and {@code other}, which is to the same key, have a field in common. */
  public boolean overlapsField(AccessRecord other) {
    return fieldHash == 0 || other.fieldHash == 0 || fieldHash == other.fieldHash;
  }

  /** Whether both accesses belong to one trace and their labels order this one first. */
  public boolean precedesInTrace(AccessRecord other) {
    return position.traceId() == other.position.traceId()
        && position.label().precedes(other.position.label());
  }

  /** Writes the self-contained form that collectors exchange. */
  public void writeTo(ByteWriter writer) {
    writer.writeLong(keyHash);
    site.writeTo(writer);
    writer.writeLong(position.traceId());
    writer.writeLong(position.startMicros());
    writeTail(writer);
  }

  static AccessRecord readTail(
      ByteReader reader, long keyHash, AccessSite site, long traceId, long startMicros) {
    int flags = reader.readByte();
    if ((flags & TYPE_MASK) >= TYPES.length) {
      throw new FormatException("unknown AccessType code " + (flags & TYPE_MASK));
    }
    int fieldHash = (flags & FIELD_FLAG) != 0 ? reader.readInt() : 0;
    Position position =
        new Position(
            traceId,
            Label.readFrom(reader),
            startMicros - reader.readSignedVarLong(),
            startMicros,
            startMicros + reader.readSignedVarLong());
    ValueSummary before = ValueSummary.readFrom(reader);
    return new AccessRecord(
        keyHash,
        fieldHash,
        site,
        TYPES[flags & TYPE_MASK],
        position,
        before,
        (flags & UNCHANGED_FLAG) != 0 ? before : ValueSummary.readFrom(reader),
        (flags & INDETERMINATE_FLAG) != 0);
  }

  /** Writes all but the key, site, trace id and start time. */
  @SuppressWarnings("EnumOrdinal")
  void writeTail(ByteWriter writer) {
    boolean unchanged = after.equals(before);
    writer.writeByte(
        type.ordinal()
            | (fieldHash != 0 ? FIELD_FLAG : 0)
            | (unchanged ? UNCHANGED_FLAG : 0)
            | (indeterminate ? INDETERMINATE_FLAG : 0));
    if (fieldHash != 0) {
      writer.writeInt(fieldHash);
    }
    position.label().writeTo(writer);
    writer.writeSignedVarLong(position.startMicros() - position.traceStartMicros());
    writer.writeSignedVarLong(position.endMicros() - position.startMicros());
    before.writeTo(writer);
    if (!unchanged) {
      after.writeTo(writer);
    }
  }
}
