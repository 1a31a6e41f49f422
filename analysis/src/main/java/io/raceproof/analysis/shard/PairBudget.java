package io.raceproof.analysis.shard;

/**
 * Limits the conflicts of one pass to a constant number per scan, on average. Pairs with a rare
 * site have a budget of their own, which frequent sites cannot use up. Not thread-safe.
 */
final class PairBudget {
  static final int PAIR_COUNT_PER_SCAN = 16;

  /** A conflict whose class samples its partner adds little, so it counts as this many pairs. */
  private static final int SAMPLED_PAIR_COST = 8;

  private static final int MAX_SAVED_COUNT = 1 << 16;

  private int commonCount = MAX_SAVED_COUNT;
  private int rareCount = MAX_SAVED_COUNT;

  void startScan() {
    commonCount = Math.min(MAX_SAVED_COUNT, commonCount + PAIR_COUNT_PER_SCAN);
    rareCount = Math.min(MAX_SAVED_COUNT, rareCount + PAIR_COUNT_PER_SCAN);
  }

  /** Whether the rare sites' budget covers a scan of the greatest length. */
  boolean canPassFrequentSites() {
    return rareCount >= ScannedVariants.MAX_PASSED_VARIANT_COUNT;
  }

  boolean hasPair(boolean rare) {
    return commonCount > 0 || (rare && rareCount > 0);
  }

  void takePair(boolean rare, boolean sampled) {
    if (rare && rareCount > 0) {
      rareCount--;
    } else {
      commonCount -= sampled ? SAMPLED_PAIR_COST : 1;
    }
  }
}
