package io.raceproof.analysis.shard;

import io.raceproof.protocol.batch.AccessSite;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.AccessType;

/**
 * What the accesses of one type at one site share. It repeats the fields that every access needs,
 * since each further object would cost a cache miss. Not thread-safe.
 */
final class SiteOperation {
  /** A path's example is replaced about once per second. */
  private static final int EXAMPLE_PERIOD_SHIFT = 20;

  private static final int MAX_SAMPLE_COUNT = 128;

  /** About 17 s. */
  private static final int PAIRING_PERIOD_SHIFT = 24;

  private static final int MAX_RARE_PAIRING_COUNT = 8;

  /** After a period with more, only two accesses of the next one count as rare. */
  private static final int BUSY_PAIRING_COUNT = 64;

  // In steps through the log.
  private static final int VALUE_CHECK_QUOTA = 256;
  private static final int MIN_VALUE_CHECK_COST = 16;

  final int id;
  final long hash;
  final AccessSite site;
  final AccessType type;
  final SiteProfile profile;
  final ValueRange checkedRange;
  final long patternId;
  final long stepHash;

  /** As {@link #stepHash}, but equal under all endpoints. */
  final long codeStepHash;

  /** The locks held, and in bit 0 whether the site is detached. */
  final long taskDigest;

  /** Whether no further access can change whether the site's pattern is rewritten. */
  boolean patternRecorded;

  /** Whether the hash table of {@link SiteOperations} holds this instance. */
  boolean interned = true;

  private long examplePathId;
  private int examplePeriod;
  private int valueCheckPeriod;
  private long valueCheckCost;

  // For the first pass and for the ordered pass.
  private final int[] samplePeriods = new int[2];
  private final int[] sampleCounts = new int[2];

  private int pairingPeriod;
  private int pairingCount;

  SiteOperation(int id, AccessSite site, AccessType type, SiteProfile profile) {
    this.id = id;
    this.site = site;
    this.type = type;
    this.profile = profile;
    checkedRange = profile.getCheckedRange();
    hash = computeHash(site, type);
    patternId = site.patternId();
    taskDigest = digestTask(site);
    stepHash = Hashing.combineHashes(site.siteId(), type.name().hashCode());
    codeStepHash = Hashing.combineHashes(site.codeId(), type.name().hashCode());
  }

  /** Returns a 64-bit hash that stands for the operation, as ids do everywhere in analysis. */
  @SuppressWarnings("EnumOrdinal")
  static long computeHash(AccessSite site, AccessType type) {
    return Hashing.combineHashes(
        Hashing.combineHashes(site.siteId(), site.patternId()),
        (digestTask(site) << 8) + type.ordinal() * 2L + (site.derivedValues() ? 1 : 0));
  }

  boolean isDetached() {
    return (taskDigest & 1) != 0;
  }

  /** Admits a limited number of accesses in each period to a search that is too costly for all. */
  boolean trySample(long endMicros, boolean orderedPass) {
    int pass = orderedPass ? 1 : 0;
    int period = (int) (endMicros >> EXAMPLE_PERIOD_SHIFT);
    // The ordered pass returns to earlier periods whenever it receives a key's history.
    if (orderedPass ? period != samplePeriods[pass] : period > samplePeriods[pass]) {
      samplePeriods[pass] = period;
      sampleCounts[pass] = 0;
    }
    return sampleCounts[pass]++ < MAX_SAMPLE_COUNT;
  }

  /** Counts an access that the first pass is about to pair. */
  void recordPairing(long endMicros) {
    // The hash shifts the periods, so that those of many sites do not start together.
    int period =
        (int) ((endMicros + (hash >>> (Long.SIZE - PAIRING_PERIOD_SHIFT))) >> PAIRING_PERIOD_SHIFT);
    if (period > pairingPeriod) {
      boolean busy = period == pairingPeriod + 1 && pairingCount > BUSY_PAIRING_COUNT;
      pairingCount = busy ? MAX_RARE_PAIRING_COUNT - 2 : 0;
      pairingPeriod = period;
    }
    pairingCount++;
  }

  /** Whether the site has had few contended accesses in its current period. */
  boolean isRarelyPaired() {
    return pairingCount <= MAX_RARE_PAIRING_COUNT;
  }

  /** Whether {@link UnexplainedValueFinder} may examine an access. It gets a few in each period. */
  boolean hasValueCheckQuota(long endMicros) {
    int period = (int) (endMicros >> EXAMPLE_PERIOD_SHIFT);
    if (period > valueCheckPeriod) {
      valueCheckCost =
          Math.max(0, valueCheckCost - ((long) period - valueCheckPeriod) * VALUE_CHECK_QUOTA);
      valueCheckPeriod = period;
    }
    return valueCheckCost < VALUE_CHECK_QUOTA;
  }

  /** A long search takes the quota of later periods, so that a hot key starves no other site. */
  void chargeValueCheck(long stepCount) {
    valueCheckCost += Math.max(MIN_VALUE_CHECK_COST, stepCount);
  }

  /** Records a trace whose path on its key started with this operation. */
  void recordPath(long pathId, long traceId, long endMicros) {
    int period = (int) (endMicros >> EXAMPLE_PERIOD_SHIFT);
    if (pathId != examplePathId || period != examplePeriod) {
      examplePathId = pathId;
      examplePeriod = period;
      profile.recordPath(pathId, traceId, endMicros);
    }
  }

  static long digestTask(AccessSite site) {
    return site.lockDigest() * 2L + (site.detached() ? 1 : 0);
  }
}
