package io.raceproof.protocol.witness;

/** What production showed at a conflict, in descending replay priority. */
public enum Anomaly {
  /** A request wrote after another had overwritten what it read. */
  OVERWRITTEN_READ,
  /** Two requests read one value, and both then updated it atomically. */
  SHARED_CHECK,
  /** A value from an older request replaced one from a newer request. */
  REVERSED_WRITES,
  /** The accesses conflict and could be reordered. */
  NONE
}
