package io.raceproof.analysis.shard;

import io.raceproof.protocol.witness.Signature;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Counts the classes of one {@link WitnessSelector}, and bounds their number. Not thread-safe. */
final class ClassQuotas {
  /** For one signature's conflicts with an anomaly, and again for those without. */
  static final int MAX_SIGNATURE_CLASS_COUNT = 1024;

  /** Past this total, only code with few classes gets more, so that a new race still has one. */
  static final int SOFT_CLASS_COUNT = 16_384;

  static final int MAX_CLASS_COUNT = 2 * SOFT_CLASS_COUNT;

  /** For one pair of code locations on a key pattern, past {@link #SOFT_CLASS_COUNT}. */
  private static final int RESERVED_CLASS_COUNT = 8;

  /** What one class counts against. */
  record Charge(Signature signature, boolean anomalous, long codePairId) {}

  private record SignatureKey(Signature signature, boolean anomalous) {}

  private final Map<SignatureKey, Integer> countsBySignature = new HashMap<>();
  private final Map<Long, Integer> countsByCodePair = new HashMap<>();
  private final Map<Long, Integer> countsByPattern = new HashMap<>();
  private int totalCount;

  /** Returns the limit that refuses another class with {@code charge}, or null. */
  @Nullable PruningLimit findLimit(Charge charge) {
    if (countsBySignature.getOrDefault(new SignatureKey(charge.signature, charge.anomalous), 0)
        >= MAX_SIGNATURE_CLASS_COUNT) {
      return PruningLimit.CLASS_COUNT;
    }
    boolean reserved = countsByCodePair.getOrDefault(charge.codePairId, 0) < RESERVED_CLASS_COUNT;
    return totalCount < (reserved ? MAX_CLASS_COUNT : SOFT_CLASS_COUNT)
        ? null
        : PruningLimit.SHARD_CLASS_COUNT;
  }

  void addClass(Charge charge) {
    updateCounts(charge, 1);
  }

  void removeClass(Charge charge) {
    updateCounts(charge, -1);
  }

  int getPatternClassCount(long patternId) {
    return countsByPattern.getOrDefault(patternId, 0);
  }

  private void updateCounts(Charge charge, int delta) {
    updateCount(countsBySignature, new SignatureKey(charge.signature, charge.anomalous), delta);
    updateCount(countsByCodePair, charge.codePairId, delta);
    updateCount(countsByPattern, charge.signature.patternId(), delta);
    totalCount += delta;
  }

  private static <K> void updateCount(Map<K, Integer> counts, K key, int delta) {
    counts.merge(key, delta, (count, added) -> count + added == 0 ? null : count + added);
  }
}
