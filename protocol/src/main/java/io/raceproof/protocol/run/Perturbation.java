package io.raceproof.protocol.run;

/** Which nondeterministic inputs of a run differ from the recording. */
public enum Perturbation {
  NONE,
  CLOCKS,
  /** Clocks, random values and the positions of sequences. */
  ALL;

  /**
   * Under {@link #ALL}, these digits precede each number that identifies a thread or process. Such
   * numbers are not controlled, so they can differ between any two runs.
   */
  public static final String PROCESS_ID_PREFIX = "9080706";
}
