package io.raceproof.protocol.finding;

/** How much a confirmed harm matters, in ascending order. */
public enum Severity {
  /** Stored data is permanently wrong, and no known code decides anything by it. */
  LOW,
  /** The harm changes an outside effect, an acceptance or a declared value. */
  HIGH
}
