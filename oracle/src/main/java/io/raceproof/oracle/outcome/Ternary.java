package io.raceproof.oracle.outcome;

/**
 * The result of a search by experiments. Neither a proof nor a clearance may rest on {@link
 * #UNKNOWN}.
 */
public enum Ternary {
  YES,
  NO,
  /** The search found nothing, but one of its experiments could not run. */
  UNKNOWN
}
