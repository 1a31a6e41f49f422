package io.raceproof.protocol.batch;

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

  public long patternId() {
    return site.patternId();
  }

  public EventId getEventId() {
    return new EventId(position.traceId(), position.label().path());
  }

  /** Whether this access and {@code other}, which is to the same key, have a field in common. */
  public boolean overlapsField(AccessRecord other) {
    return fieldsOverlap(fieldHash, other.fieldHash);
  }

  public static boolean fieldsOverlap(int fieldHash, int otherFieldHash) {
    return fieldHash == 0 || otherFieldHash == 0 || fieldHash == otherFieldHash;
  }

  /** Whether both accesses belong to one trace and their labels order this one first. */
  public boolean precedesInTrace(AccessRecord other) {
    return position.traceId() == other.position.traceId()
        && position.label().precedes(other.position.label());
  }
}
