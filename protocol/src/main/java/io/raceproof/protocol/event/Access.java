package io.raceproof.protocol.event;

/** One command's effect on one resource, with the resource's value before and after it. */
public record Access(Resource resource, AccessType type, ValueSummary before, ValueSummary after) {
  /** Returns an access whose values are unknown. */
  public static Access of(Resource resource, AccessType type) {
    return new Access(resource, type, ValueSummary.UNKNOWN, ValueSummary.UNKNOWN);
  }

  public Access withStore(String store) {
    return new Access(new Resource(store, resource.key(), resource.field()), type, before, after);
  }

  public boolean isUnitIncrement() {
    return type == AccessType.INCREMENT
        && after.kind() == ValueSummary.Kind.NUMBER
        && before.kind() != ValueSummary.Kind.UNKNOWN
        && after.number() - before.number() == 1;
  }
}
