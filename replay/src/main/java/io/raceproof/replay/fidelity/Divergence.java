package io.raceproof.replay.fidelity;

import io.raceproof.protocol.event.Event;

/**
 * A difference between the sandbox and production that no input explains.
 *
 * @param event a recorded event. It never comes from a run, whose values may be the catalog's
 *     secrets
 */
public record Divergence(Kind kind, Event event) {
  public enum Kind {
    /** The service does not send {@code event}. */
    MISSING_OPERATION,
    /** The service writes the contested key or causes an effect, unlike the entry {@code event}. */
    SURPLUS_OPERATION,
    /** The service sends {@code event} with another number in a key or a condition. */
    CHANGED_NUMBER,
    /** Two processes send one value in {@code event}, where production's sent two. */
    SHARED_IDENTITY,
    /** {@code event} depends on a request of its workflow that the plan omits. */
    OMITTED_REQUEST
  }
}
