package io.raceproof.analysis.shard;

import static io.raceproof.analysis.shard.AccessLog.NONE;
import static io.raceproof.analysis.shard.ValueExplainer.CLOCK_MARGIN_MICROS;
import static io.raceproof.analysis.shard.ValueExplainer.EXPLAINED;

import io.raceproof.analysis.window.Completeness;
import io.raceproof.protocol.batch.AccessRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * Finds the signs of a writer without the agent in a sample of the accesses. A value that the log
 * does not explain is a suspect. It is reported only if it is still unexplained after late accesses
 * have arrived and its windows are complete. Not thread-safe.
 */
final class UnexplainedValueFinder {
  private static final int MAX_SUSPECT_COUNT = 128;
  private static final int MAX_SUSPECTS_PER_PATTERN = 4;
  private static final long MAX_STEPS_PER_SECOND = 200_000;
  private static final long CHECK_INTERVAL_MICROS = 3_000_000;

  /** A reported suspect keeps its slot until this age, which limits the rate of reports. */
  private static final long MAX_AGE_MICROS = 80_000_000;

  private enum State {
    AWAITING_WINDOWS,
    /** Accesses that made its windows complete may not be in the log yet. */
    AWAITING_LAST_CHECK,
    REPORTED
  }

  private static final class Suspect {
    final long index;
    final AccessRecord access;
    State state = State.AWAITING_WINDOWS;
    long nextCheckMicros;

    Suspect(long index, AccessRecord access) {
      this.index = index;
      this.access = access;
      nextCheckMicros = access.position().endMicros() + 2 * CHECK_INTERVAL_MICROS;
    }
  }

  private final AccessLog log;
  private final ValueExplainer explainer;
  private final long latenessMicros;
  private final List<Suspect> suspects = new ArrayList<>();
  private long stepLimit = MAX_STEPS_PER_SECOND;
  private long budgetMicros;
  private long removedThroughMicros;

  UnexplainedValueFinder(AccessLog log, AccessLinker linker, ShardLimits limits) {
    this.log = log;
    explainer = new ValueExplainer(log, linker, limits.horizonMicros());
    latenessMicros = limits.latenessMicros();
  }

  void observeAccess(long index) {
    if (log.getLink(index, AccessLog.Link.PREVIOUS_ON_KEY) == NONE) {
      return;
    }
    SiteOperation operation = log.getOperation(index);
    if (operation.site.derivedValues()
        || explainer.getStepCount() >= stepLimit
        || !operation.hasValueCheckQuota(log.getEndMicros(index))
        || !explainer.showsValue(index)) {
      return;
    }
    long startStepCount = explainer.getStepCount();
    if (hasFreeSlot(operation.patternId) && explainer.findUnexplainedSince(index) != EXPLAINED) {
      suspects.add(new Suspect(index, log.getAccess(index)));
    }
    operation.chargeValueCheck(explainer.getStepCount() - startStepCount);
  }

  /** Notes that the log has lost accesses that ended through {@code micros}. */
  void markRemovedThrough(long micros) {
    removedThroughMicros = Math.max(removedThroughMicros, micros);
  }

  void refillBudget(long watermarkMicros) {
    if (watermarkMicros >= budgetMicros + 1_000_000) {
      budgetMicros = watermarkMicros;
      stepLimit = Math.min(stepLimit, explainer.getStepCount()) + MAX_STEPS_PER_SECOND;
    }
  }

  void checkSuspects(
      long watermarkMicros, UnexplainedValueListener listener, LongPredicate ownsKey) {
    suspects.removeIf(
        suspect ->
            suspect.access.position().endMicros() < watermarkMicros - MAX_AGE_MICROS
                || !ownsKey.test(suspect.access.keyHash())
                || (suspect.state != State.REPORTED
                    && suspect.nextCheckMicros <= watermarkMicros
                    && !checkSuspect(suspect, watermarkMicros, listener)));
  }

  /** Returns false if {@code suspect} is dismissed. */
  private boolean checkSuspect(
      Suspect suspect, long watermarkMicros, UnexplainedValueListener listener) {
    if (suspect.index < log.getFirstIndex()) {
      return false;
    }
    long sinceMicros = explainer.findUnexplainedSince(suspect.index);
    if (sinceMicros == EXPLAINED || sinceMicros <= removedThroughMicros) {
      return false;
    }
    suspect.nextCheckMicros = watermarkMicros + CHECK_INTERVAL_MICROS;
    long endMicros = suspect.access.position().endMicros() + CLOCK_MARGIN_MICROS;
    if (suspect.state == State.AWAITING_LAST_CHECK) {
      suspect.state = State.REPORTED;
      listener.onUnexplainedValue(suspect.access);
    } else if (endMicros + latenessMicros <= suspect.nextCheckMicros) {
      Completeness.State windows = listener.judgeRange(suspect.access, sinceMicros, endMicros);
      if (windows == Completeness.State.COMPLETE) {
        suspect.state = State.AWAITING_LAST_CHECK;
      }
      return windows != Completeness.State.INCOMPLETE;
    }
    return true;
  }

  private boolean hasFreeSlot(long patternId) {
    int patternSuspectCount = 0;
    for (Suspect suspect : suspects) {
      patternSuspectCount += suspect.access.patternId() == patternId ? 1 : 0;
    }
    return suspects.size() < MAX_SUSPECT_COUNT && patternSuspectCount < MAX_SUSPECTS_PER_PATTERN;
  }
}
