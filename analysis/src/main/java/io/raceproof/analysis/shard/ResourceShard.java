package io.raceproof.analysis.shard;

import io.raceproof.protocol.batch.AccessRecord;
import io.raceproof.protocol.batch.AccessView;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * Reduces the accesses to a set of keys to a few witnesses per signature and class, in time linear
 * in the accesses. It uses no clock: its output is a function of its calls. Not thread-safe.
 *
 * <p>Pruning needs each key's accesses in time order, but those of a slow request or a delayed
 * batch arrive behind the watermark. So there are two passes. The first follows the watermark and
 * sees all keys. The ordered pass lags by {@link ShardLimits#latenessMicros()}, and repeats the
 * analysis of the keys on which the first has met an access out of order. An even later access
 * makes its key one of the {@link LateKeys}.
 */
public final class ResourceShard {
  /** How far pairing lags the watermark. */
  public static final long LOOKAHEAD_MICROS = 1_000_000;

  private final long latenessMicros;
  private final SiteProfiles profiles = new SiteProfiles();
  private final ShardPass firstPass;
  private final ShardPass orderedPass;

  public ResourceShard(ShardLimits limits, WitnessListener listener) {
    latenessMicros = limits.latenessMicros();
    PublishedWitnesses published = new PublishedWitnesses();
    orderedPass = new ShardPass(limits, profiles, published, listener, null);
    firstPass = new ShardPass(limits, profiles, published, listener, orderedPass);
    setMemoryBytes(limits.memoryBytes());
  }

  /** Adds an access, in any order but only once. */
  public void addAccess(AccessView access) {
    firstPass.addAccess(access);
  }

  /**
   * Analyzes the accesses that ended before {@code micros} and publishes the witnesses that are
   * due.
   */
  public void advanceTo(long micros) {
    firstPass.advanceTo(micros);
    // The first pass copies an access only when it has paired it.
    orderedPass.advanceTo(firstPass.getWatermarkMicros() - latenessMicros - LOOKAHEAD_MICROS);
    orderedPass.requeueLateKeys(firstPass);
  }

  /**
   * Reports the values that no recorded write explains. Call it after each advance.
   *
   * @param ownsKey whether this shard still receives the accesses to a key hash
   */
  public void checkUnexplainedValues(UnexplainedValueListener listener, LongPredicate ownsKey) {
    firstPass.checkUnexplainedValues(listener, ownsKey);
  }

  /** Replaces {@link ShardLimits#memoryBytes()}, from the next access on. */
  public void setMemoryBytes(long byteCount) {
    firstPass.setMemoryBytes(byteCount);
    orderedPass.setMemoryBytes(byteCount / 2);
  }

  /** Returns the memory that counts toward {@link ShardLimits#memoryBytes()}. */
  public long getBytes() {
    return firstPass.getBytes();
  }

  /**
   * Returns about the end of the oldest access ahead of the watermark, or {@link Long#MAX_VALUE}.
   */
  public long getOldestPendingMicros() {
    return firstPass.getOldestPendingMicros();
  }

  /**
   * Whether the accesses ahead of the watermark have used half of the memory that they may take.
   */
  public boolean isBufferFull() {
    return firstPass.isBufferFull();
  }

  /** Returns the accesses that both passes have paired since the previous call. */
  public long takePairedAccessCount() {
    return firstPass.takePairedAccessCount() + orderedPass.takePairedAccessCount();
  }

  public boolean hasSeenPattern(long patternId) {
    return profiles.hasSeenPattern(patternId);
  }

  /** Whether a key of the pattern had a {@code WRITE}, or an {@code INCREMENT} other than by 1. */
  public boolean isRewritten(long patternId) {
    return profiles.isRewritten(patternId);
  }

  /** Returns each site's latest read that found a value, among the key's recent accesses. */
  public List<AccessRecord> listLatestReads(long keyHash) {
    return firstPass.listLatestReads(keyHash);
  }

  /** Returns the most accessed keys of the last few seconds, in descending rate. */
  public List<HotKey> listHotKeys() {
    return firstPass.listHotKeys();
  }

  /**
   * Returns the end time of the latest access that the memory budget evicted before the horizon, or
   * 0.
   */
  public long getEvictedThroughMicros() {
    return Math.max(firstPass.getEvictedThroughMicros(), orderedPass.getEvictedThroughMicros());
  }
}
