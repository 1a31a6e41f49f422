package io.raceproof.replay.schedule;

import java.io.IOException;

/** Something that the scheduler can let one actor do next. */
record Move(int actor, Readiness readiness, Action action) {
  boolean isHeldBack() {
    return readiness.compareTo(Readiness.POSSIBLY_ORDERED) >= 0;
  }

  /** In order of preference. */
  enum Readiness {
    READY,
    /** One of many sleeps in a row, as in a loop that polls a future. */
    BUSY_WAITING,
    /** A sleep, which ends once its actor has nothing else to do. */
    SLEEPING,
    /** A repeated request, or a command of a parallel branch, that runs after the actors. */
    DEFERRED,
    /** A retry that cannot succeed before another actor moves, or a poll of an empty queue. */
    FUTILE,
    /** Held back only by an order that clock uncertainty leaves possible. */
    POSSIBLY_ORDERED,
    /** Held back by the order of production. */
    ORDERED
  }

  interface Action {
    void perform() throws IOException;
  }
}
