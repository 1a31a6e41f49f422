package io.raceproof.protocol.event;

import io.raceproof.protocol.clock.Label;

/** What an {@link Event} records. Stored by ordinal. */
public enum EventKind {
  /**
   * A service handled a request, a delivery or a scheduled job: step 0 of its task. The path of a
   * callee's entry is its {@link #CALL}'s path plus 0; a trace's root entry has the path {@code 0}.
   */
  ENTRY(2),
  /** An outgoing request and its reply. The step forks the callee's branch. */
  CALL(2),
  /** One command to a store or broker, and its result. */
  COMMAND(1),
  /**
   * The clock and random values that one task consumed, as {@link ConsumedValue}s in the request.
   */
  VALUES(0),
  /** A join that labels cannot express. The request holds the joined task's last {@link Label}. */
  JOIN(0);

  private final int eventCount;

  EventKind(int eventCount) {
    this.eventCount = eventCount;
  }

  /** The weight of one record in the ledger: a request and its reply are two events. */
  public int eventCount() {
    return eventCount;
  }
}
