package io.raceproof.protocol.run;

import io.raceproof.protocol.event.Event;

/**
 * One completed event of a sandbox run.
 *
 * @param actorIndex the actor that performed or caused the event, or {@link #SHARED_ACTOR}
 * @param stepKey identifies the operation across runs, by call path and occurrence
 * @param event with whole HTTP bodies
 */
public record RunStep(int actorIndex, String stepKey, Event event, Execution execution) {
  /** Marks steps outside every actor, such as those of a request whose branches are the actors. */
  public static final int SHARED_ACTOR = -1;

  /** Who was on the other side of the operation. */
  public enum Execution {
    /** Real code or a real store inside the sandbox. */
    LIVE,
    /** An entry that the replay started, whose response leaves the sandbox. */
    INJECTED,
    /** A call answered with this actor's own recorded reply. */
    RECORDED,
    /** A call answered with the reply recorded for an equivalent call. */
    BORROWED
  }
}
