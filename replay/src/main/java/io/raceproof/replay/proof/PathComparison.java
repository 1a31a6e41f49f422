package io.raceproof.replay.proof;

/** How a schedule's run on a variant of its data compares with the run in its proof. */
public enum PathComparison {
  EQUAL,

  /** The run takes another path, fails or leaves a doubt. */
  DIFFERENT,

  /** More callees run live, as a stub no longer fits its call. Their steps shift the schedule. */
  INCOMPARABLE
}
