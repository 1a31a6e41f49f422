package io.raceproof.replay.schedule;

import io.raceproof.replay.plan.ReplayPlan;

/** A slice that can only clear a race has met a run which a wider one must judge. */
public final class SliceEscapedException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  SliceEscapedException(String reason) {
    super(reason);
  }

  /** Throws unless production could run every schedule of {@code plan}. */
  public static void requireProvingScope(ReplayPlan plan) {
    if (!plan.liveSet().getScope().keepsOutsideOrder()) {
      throw new SliceEscapedException("a schedule that may be infeasible has a lasting difference");
    }
  }
}
