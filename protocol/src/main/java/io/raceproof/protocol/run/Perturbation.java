package io.raceproof.protocol.run;

/** Which nondeterministic inputs of a run differ from the recording. */
public enum Perturbation {
  NONE,
  CLOCKS,
  /** Clocks, random values and the positions of sequences. */
  ALL
}
