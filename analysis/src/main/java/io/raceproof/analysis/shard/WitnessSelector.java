package io.raceproof.analysis.shard;

import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.SampleGroups;
import io.raceproof.protocol.witness.Signature;
import io.raceproof.protocol.witness.Witness;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Sorts conflicts into classes and keeps the best one of each until it is due. A new class is due
 * at once. A recurring one is due once per second, or less often on a key pattern with many
 * classes. Not thread-safe.
 */
final class WitnessSelector {
  private static final long INTERVAL_MICROS = 1_000_000;

  /** Each this many classes of a key pattern add an interval to the time between repetitions. */
  private static final int CLASSES_PER_INTERVAL = 256;

  private static final int MAX_INTERVAL_COUNT = 10;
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
  }

  private static final class ClassState {
    final ClassQuotas.Charge charge;

    /** Null if the class merges several kinds, or stands for a limit. */
    @Nullable ValueKind kind;

    @Nullable Conflict best;
    long bestCost;
    @Nullable Conflict latest;
    final RecentKeys publishedKeys = new RecentKeys();
    long occurrenceCount;
    long dueMicros = Long.MIN_VALUE;

    /** The intervals between the last witness and {@link #dueMicros}. */
    int intervalCount;

    ClassState(ClassQuotas.Charge charge) {
      this.charge = charge;
    }
  }

  private final ConflictClassifier classifier;
  private final SiteProfiles profiles;
  private final WitnessPublisher publisher;
  private final WitnessListener listener;
  private final Map<ClassKey, ClassState> classes = new LinkedHashMap<>();
  private final ClassQuotas quotas = new ClassQuotas();

  WitnessSelector(
      SiteProfiles profiles,
      FleetWideKeys fleetWideKeys,
      WitnessPublisher publisher,
      WitnessListener listener) {
    this.listener = listener;
    this.profiles = profiles;
    this.classifier = new ConflictClassifier(profiles, fleetWideKeys);
    this.publisher = publisher;
  }

  /** Returns whether the conflict's class only samples one or both of its sides. */
  boolean addConflict(Conflict conflict, Anomaly anomaly, ValueKind kind, int occurrenceCount) {
    ConflictClassifier.ConflictClass found = classifier.addConflict(conflict, kind);
    Signature signature = found.signature();
    if (found.limit() == PruningLimit.WRITER_COUNT) {
      addToClass(new ClassKey(signature, found.classId(), Anomaly.NONE), conflict, occurrenceCount);
      markIncomplete(signature, conflict, PruningLimit.WRITER_COUNT);
      return true;
    }
    if (found.limit() != null) {
      addPrunedConflict(conflict, found.limit());
    }
    ClassKey key = new ClassKey(signature, found.classId(), anomaly);
    PruningLimit limit =
        classes.containsKey(key) ? null : quotas.findLimit(createCharge(key, conflict));
    if (limit == null) {
      addToClass(key, conflict, occurrenceCount).kind = kind;
      return found.limit() != null;
    }
    Signature merged =
        limit == PruningLimit.CLASS_COUNT ? signature : Signature.of(signature.patternId(), 0, 0);
    markIncomplete(merged, conflict, limit);
    addToClass(new ClassKey(merged, kind.name().hashCode(), anomaly), conflict, occurrenceCount);
    return true;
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
    ClassState state = classes.get(key);
    if (state == null) {
      state = new ClassState(createCharge(key, conflict));
      quotas.addClass(state.charge);
      classes.put(key, state);
    }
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
        state.intervalCount = Math.min(state.intervalCount + 1, getMaxIntervalCount(key));
        state.dueMicros = micros + state.intervalCount * INTERVAL_MICROS;
      } else if (state.best == null && micros - state.dueMicros > IDLE_MICROS) {
        iterator.remove();
        quotas.removeClass(state.charge);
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

  private int getMaxIntervalCount(ClassKey key) {
    return Math.min(
        MAX_INTERVAL_COUNT,
        1 + quotas.getPatternClassCount(key.signature.patternId()) / CLASSES_PER_INTERVAL);
  }

  private static ClassQuotas.Charge createCharge(ClassKey key, Conflict conflict) {
    return new ClassQuotas.Charge(
        key.signature,
        key.anomaly != Anomaly.NONE,
        ConflictClassifier.hashCodePair(key.signature.patternId(), conflict));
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
