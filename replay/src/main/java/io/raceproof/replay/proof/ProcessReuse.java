package io.raceproof.replay.proof;

/** Which processes a plan's runs get. */
enum ProcessReuse {
  /** The runs share processes, and a repeated run must take the same steps. */
  WARM,

  /** After a {@link StateLeakException}, every run gets processes that have served nothing. */
  NONE
}
