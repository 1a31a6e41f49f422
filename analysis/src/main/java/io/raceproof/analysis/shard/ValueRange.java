package io.raceproof.analysis.shard;

/**
 * The extremes of the numbers seen at one site. An extreme that two keys reach is a limit. Not
 * thread-safe.
 */
final class ValueRange {
  private long minimum = Long.MAX_VALUE;
  private long maximum = Long.MIN_VALUE;
  private long minimumKeyHash;
  private long maximumKeyHash;
  private boolean minimumShared;
  private boolean maximumShared;

  void addValue(long value, long keyHash) {
    if (value < minimum) {
      minimum = value;
      minimumKeyHash = keyHash;
      minimumShared = false;
    }
    if (value > maximum) {
      maximum = value;
      maximumKeyHash = keyHash;
      maximumShared = false;
    }
    minimumShared |= value == minimum && keyHash != minimumKeyHash;
    maximumShared |= value == maximum && keyHash != maximumKeyHash;
  }

  boolean isOutside(long value) {
    return minimum <= maximum && (value < minimum || value > maximum);
  }

  boolean isBeyondLimit(long value) {
    return (value < minimum && minimumShared) || (value > maximum && maximumShared);
  }

  boolean isExtreme(long value) {
    return minimum < maximum && (value == minimum || value == maximum);
  }
}
