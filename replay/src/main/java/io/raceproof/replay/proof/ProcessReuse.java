package io.raceproof.replay.proof;

/** Which processes a plan's runs get. A {@link StateLeakException} selects a later constant. */
enum ProcessReuse {
  /** The runs share processes, and a repeated run must end as before. */
  WARM,
  /**
   * The processes remember requests, as with a sequence number, but repeated runs take the same
   * steps. With those values masked the runs may refute a witness, but never confirm it.
   */
  SCREENING,
  /** Every run gets processes that have served nothing. */
  NONE
}
