package io.raceproof.replay.schedule;

/** Whether production could perform a run, given its outside order. */
public enum Feasibility {
  FEASIBLE,
  /** The run broke one of several opposing orders that clock uncertainty leaves possible. */
  UNCERTAIN,
  /** The run could only end by breaking the order. */
  INFEASIBLE
}
