package io.raceproof.protocol.event;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.Objects;

/**
 * One command's effect on one resource, with the resource's value before and after it.
 *
 * @param preImage what a probe read just before a write whose {@code before} is unknown. Only a
 *     batch's access section stores it, for the search for unrecorded writers
 */
public record Access(
    Resource resource,
    AccessType type,
    ValueSummary before,
    ValueSummary after,
    @JsonIgnore ValueSummary preImage) {
  public Access {
    preImage = Objects.requireNonNullElse(preImage, ValueSummary.UNKNOWN);
  }

  public Access(Resource resource, AccessType type, ValueSummary before, ValueSummary after) {
    this(resource, type, before, after, ValueSummary.UNKNOWN);
  }

  /** Returns an access whose values are unknown. */
  public static Access of(Resource resource, AccessType type) {
    return new Access(resource, type, ValueSummary.UNKNOWN, ValueSummary.UNKNOWN);
  }

  public Access withStore(String store) {
    return new Access(new Resource(store, resource.key(), resource.field()), type, before, after);
  }

  public Access withPreImage(ValueSummary value) {
    return new Access(resource, type, before, after, value);
  }

  public boolean isUnitIncrement() {
    return type == AccessType.INCREMENT
        && after.kind() == ValueSummary.Kind.NUMBER
        && before.kind() != ValueSummary.Kind.UNKNOWN
        && after.number() - before.number() == 1;
  }

  /** Whether a flush or a script deletes the keys that match the resource. DEL takes no pattern. */
  public boolean deletesByPattern() {
    return type == AccessType.DELETE && resource.isPattern() && after.equals(ValueSummary.UNKNOWN);
  }

  /** Whether this invalidates its key by a short time to live. */
  public boolean schedulesDeletion() {
    return type == AccessType.DELETE && resource.field().equals(Resource.TTL_FIELD);
  }
}
