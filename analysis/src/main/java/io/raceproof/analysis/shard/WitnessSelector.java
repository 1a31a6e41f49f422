package io.raceproof.analysis.shard;

import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.SampleGroups;
import io.raceproof.protocol.witness.Signature;
import io.raceproof.protocol.witness.Witness;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Sorts conflicts into classes and keeps the best one of each until it is due. A new class is due
 * at once, and a recurring one once per second. Not thread-safe.
 */
final class WitnessSelector {
  /**
   * Bounds the memory of one signature, for conflicts with an anomaly and again for those without.
   * Further classes are merged, and make the signature incomplete.
   */
  static final int MAX_CLASS_COUNT = 1024;

  private static final long INTERVAL_MICROS = 1_000_000;
  private static final long SAFE_MARGIN_MICROS = 20_000;
  private static final long MARGIN_WEIGHT = 100;
  private static final long IDLE_MICROS = 60_000_000;

  /** Keys differ in their declarations and values, so busy ones must not hide the others. */
  private static final long REPEATED_KEY_COST = IDLE_MICROS / 2;

  private record ClassKey(
      Signature signature, long classId, Anomaly anomaly, @Nullable PruningLimit limit) {
    ClassKey(Signature signature, long classId, Anomaly anomaly) {
      this(signature, classId, anomaly, null);
    }

    Quota getQuota() {
      return new Quota(signature, anomaly != Anomaly.NONE);
    }
  }

  private record Quota(Signature signature, boolean anomalous) {}

  private static final class ClassState {
    /** Null if the class merges several kinds, or stands for a limit. */
    @Nullable ValueKind kind;

    @Nullable Conflict best;
    long bestCost;
    @Nullable Conflict latest;
    final RecentKeys publishedKeys = new RecentKeys();
    long occurrenceCount;
    long dueMicros = Long.MIN_VALUE;
  }

  private final FleetWideKeys fleetWideKeys = new FleetWideKeys();
  private final SharedCode sharedCode;
  private final SiteProfiles profiles;
  private final WitnessPublisher publisher;
  private final WitnessListener listener;
  private final Map<ClassKey, ClassState> classes = new LinkedHashMap<>();
  private final Map<Quota, Integer> classCounts = new HashMap<>();

  WitnessSelector(SiteProfiles profiles, WitnessPublisher publisher, WitnessListener listener) {
    this.listener = listener;
    this.profiles = profiles;
    this.sharedCode = new SharedCode(profiles);
    this.publisher = publisher;
  }

  void addConflict(Conflict conflict, Anomaly anomaly, ValueKind kind, int occurrenceCount) {
    if (fleetWideKeys.addConflict(conflict)) {
      Signature merged = Signature.of(conflict.later().access().patternId(), 0, 0);
      addToClass(new ClassKey(merged, 0, Anomaly.NONE), conflict, occurrenceCount);
      markIncomplete(merged, conflict, PruningLimit.WRITER_COUNT);
      return;
    }
    Signature signature = profiles.getSignature(conflict);
    SharedCode.SharedClass shared = sharedCode.addConflict(conflict, signature);
    ClassKey key =
        shared == null
            ? new ClassKey(signature, computeClassId(conflict, kind), anomaly)
            : new ClassKey(
                shared.signature(),
                computeClassId(conflict, kind, shared.earlierVariantId(), shared.laterVariantId()),
                anomaly);
    if (!classes.containsKey(key)
        && classCounts.getOrDefault(key.getQuota(), 0) >= MAX_CLASS_COUNT) {
      markIncomplete(key.signature, conflict, PruningLimit.CLASS_COUNT);
      addToClass(
          new ClassKey(key.signature, kind.name().hashCode(), anomaly), conflict, occurrenceCount);
      return;
    }
    addToClass(key, conflict, occurrenceCount).kind = kind;
  }

  /** Records that {@code limit} cut off {@code conflict}, and possibly others on its key. */
  void addPrunedConflict(Conflict conflict, PruningLimit limit) {
    markIncomplete(
        Signature.of(profiles.getSignature(conflict).patternId(), 0, 0), conflict, limit);
  }

  /** Each limit has its own class, so that no replay of another class closes the finding. */
  private void markIncomplete(Signature signature, Conflict conflict, PruningLimit limit) {
    addToClass(new ClassKey(signature, limit.name().hashCode(), Anomaly.NONE, limit), conflict, 0);
  }

  private ClassState addToClass(ClassKey key, Conflict conflict, int occurrenceCount) {
    ClassState state = classes.computeIfAbsent(key, this::createState);
    state.occurrenceCount += occurrenceCount;
    if (occurrenceCount > 0) {
      listener.onOccurrence(
          key.signature, conflict.later().access().keyHash(), conflict.getEndMicros());
    }
    int recency = state.publishedKeys.getRecency(conflict.later().access().keyHash());
    long cost = estimateCost(conflict) + REPEATED_KEY_COST * recency / RecentKeys.MAX_KEY_COUNT;
    if (state.best == null || cost <= state.bestCost) {
      state.best = conflict;
      state.bestCost = cost;
    }
    if (state.latest == null || conflict.getEndMicros() > state.latest.getEndMicros()) {
      state.latest = conflict;
    }
    return state;
  }

  void advanceTo(long micros) {
    for (Iterator<Map.Entry<ClassKey, ClassState>> iterator = classes.entrySet().iterator();
        iterator.hasNext(); ) {
      Map.Entry<ClassKey, ClassState> entry = iterator.next();
      ClassKey key = entry.getKey();
      ClassState state = entry.getValue();
      if (state.best != null && micros >= state.dueMicros) {
        // After a jump of the watermark, a deletion of the finding may lie between the two.
        if (state.latest != null
            && state.latest.getEndMicros() - state.best.getEndMicros() > Witness.MAX_LAG_MICROS) {
          publishConflict(key, state.latest, 0, state.kind);
        }
        publishConflict(key, state.best, state.occurrenceCount, state.kind);
        state.publishedKeys.addKey(state.best.later().access().keyHash());
        state.best = null;
        state.latest = null;
        state.occurrenceCount = 0;
        state.dueMicros = micros + INTERVAL_MICROS;
      } else if (state.best == null && micros - state.dueMicros > IDLE_MICROS) {
        iterator.remove();
        classCounts.computeIfPresent(
            key.getQuota(), (quota, count) -> count == 1 ? null : count - 1);
      }
    }
  }

  private void publishConflict(
      ClassKey key, Conflict conflict, long occurrenceCount, @Nullable ValueKind kind) {
    SampleGroups sampleGroups =
        kind == null
            ? null
            : SampleGrouping.computeGroups(conflict, key.signature.patternId(), key.anomaly, kind);
    publisher.publishWitness(
        new WitnessPublisher.Selection(
            key.signature,
            key.classId,
            key.anomaly,
            conflict,
            occurrenceCount,
            key.limit,
            sampleGroups));
  }

  private ClassState createState(ClassKey key) {
    classCounts.merge(key.getQuota(), 1, Integer::sum);
    return new ClassState();
  }

  static long computeClassId(Conflict conflict, ValueKind kind) {
    return computeClassId(
        conflict, kind, conflict.earlier().variantId(), conflict.later().variantId());
  }

  /** Enum names are hashed, because their identity hashes differ between collectors. */
  static long computeClassId(
      Conflict conflict, ValueKind kind, long earlierVariantId, long laterVariantId) {
    long hash = Hashing.combineHashes(earlierVariantId, laterVariantId);
    hash = Hashing.combineHashes(hash, conflict.relation().name().hashCode());
    boolean redundant =
        conflict.earlier().isWrite()
            && conflict.later().isWrite()
            && Anomalies.hasEqualResults(conflict);
    return Hashing.combineHashes(hash, kind.name().hashCode() * 2L + (redundant ? 1 : 0));
  }

  /**
   * Ranks the conflicts of one class. A short one has the fewest intervening writers and windows,
   * but clock uncertainty can hide the order of events that are too close. One whose later trace
   * started during the earlier access may have been caused by it, and one with an unanswered
   * command cannot be compared with its replay.
   */
  private static long estimateCost(Conflict conflict) {
    long cost = conflict.getEndMicros() - conflict.getStartMicros();
    Position earlier = conflict.earlier().getPosition();
    Position later = conflict.later().getPosition();
    long marginMicros =
        Math.min(
            Math.abs(earlier.startMicros() - later.traceStartMicros()),
            later.startMicros() - earlier.endMicros());
    cost += MARGIN_WEIGHT * Math.max(0, SAFE_MARGIN_MICROS - Math.max(0, marginMicros));
    if (later.traceStartMicros() >= earlier.startMicros() - Anomalies.MAX_CLOCK_ERROR_MICROS) {
      cost += IDLE_MICROS;
    }
    if (conflict.earlier().access().indeterminate() || conflict.later().access().indeterminate()) {
      cost += 2 * IDLE_MICROS;
    }
    return cost;
  }
}
