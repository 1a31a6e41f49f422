package io.raceproof.protocol.finding;

/** The named harms. Any other difference between runs is never reported. */
public enum Harm {
  LOST_UPDATE,
  DUPLICATE_EFFECT,
  STALE_CHECK,
  ORDER_VIOLATION,
  DIVERGED_COPY,
  INVARIANT_VIOLATION
}
