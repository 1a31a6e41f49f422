package io.raceproof.protocol.event;

/** The values around an access of type {@link AccessType#INCREMENT}. */
public record Increment(ValueSummary before, ValueSummary after) {
  /**
   * Whether this increment's result may have decided {@code later}, which one request made at the
   * same site on the same number. Equal amounts are taken for a loop.
   */
  public boolean mayDecide(Increment later) {
    return after.kind() != ValueSummary.Kind.UNKNOWN
        && !(hasAmount() && later.hasAmount() && getAmount() == later.getAmount());
  }

  private boolean hasAmount() {
    return after.kind() == ValueSummary.Kind.NUMBER
        && (before.kind() == ValueSummary.Kind.NUMBER || before.kind() == ValueSummary.Kind.ABSENT);
  }

  private long getAmount() {
    return after.number() - before.number();
  }
}
