package io.raceproof.analysis.shard;

import static io.raceproof.analysis.shard.AccessLog.NONE;

import io.raceproof.analysis.shard.AccessLog.Link;
import io.raceproof.protocol.batch.AccessRecord;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.protocol.event.ValueSummary.Kind;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the log may explain the value that an access found. It may unless a known earlier
 * value, the baseline, differs, and so does the result of each write since then. Any doubt counts
 * as an explanation. Not thread-safe.
 */
final class ValueExplainer {
  static final long EXPLAINED = -1;

  /** How far the clocks of two emitters may differ. */
  static final long CLOCK_MARGIN_MICROS = 1_000_000;

  /** A read may come from a replica that lags by this much. */
  private static final long REPLICA_LAG_MICROS = 10_000_000;

  /** A write that received no reply may take effect this much later. */
  private static final long MAX_WRITE_DELAY_MICROS = 60_000_000;

  private static final int MAX_STATE_STEP_COUNT = 16;
  private static final int MAX_WRITE_STEP_COUNT = 32_768;

  /**
   * An entry with a value from before the examined access.
   *
   * @param seen whether it is a write that certainly preceded what that access found
   */
  private record Baseline(long index, boolean seen) {}

  private final AccessLog log;
  private final AccessLinker linker;
  private final long horizonMicros;
  private long stepCount;

  ValueExplainer(AccessLog log, AccessLinker linker, long horizonMicros) {
    this.linker = linker;
    this.log = log;
    this.horizonMicros = horizonMicros;
  }

  /** Whether the entry shows a value, as opposed to an absence, a size or a computed guess. */
  boolean showsValue(long index) {
    ValueSummary value = log.getObserved(index);
    AccessType type = log.getOperation(index).type;
    if (type == AccessType.INCREMENT || type == AccessType.CLAIM) {
      // The value before an increment is computed: a fraction is rounded, and 0 may be absent.
      return value.kind() == Kind.NUMBER && value.number() != 0;
    }
    return value.kind() == Kind.NUMBER || value.digest() != 0;
  }

  /** Returns the total number of entries that this instance has visited. */
  long getStepCount() {
    return stepCount;
  }

  /**
   * Returns the time from which the log must be complete for the entry's value to be unexplained,
   * or {@link #EXPLAINED}.
   */
  long findUnexplainedSince(long index) {
    // A read before a write would only repeat a difference from the previous write.
    long previous = log.isWrite(index) ? findKnownState(Link.PREVIOUS_WRITE, index) : NONE;
    previous = previous == NONE ? findKnownState(Link.PREVIOUS_ON_KEY, index) : previous;
    if (previous == NONE || mayLeaveValue(previous, index)) {
      return EXPLAINED;
    }
    Baseline baseline = findDifferentBaseline(index);
    if (baseline == null) {
      return EXPLAINED;
    }
    long baselineMicros = log.getStartMicros(baseline.index);
    return baselineMicros < log.getEndMicros(index) - horizonMicros
            || hasExplainingWrite(index, baseline)
        ? EXPLAINED
        : computeSettledMicros(index, baseline);
  }

  /** A write whose reply came before the result has taken effect before both entries. */
  private long computeSettledMicros(long index, Baseline baseline) {
    return Math.min(
        log.getStartMicros(baseline.index) - getMaxStalenessMicros(baseline.index),
        log.getStartMicros(index) - getMaxStalenessMicros(index));
  }

  /** Returns null if no baseline is known, or the entry may have found its value. */
  private @Nullable Baseline findDifferentBaseline(long index) {
    long earliestUnseen = index;
    long write = log.getLink(index, Link.PREVIOUS_WRITE);
    for (int count = 0; write != NONE; count++, stepCount++) {
      if (count == MAX_WRITE_STEP_COUNT) {
        return null;
      } else if (overlapsField(write, index)) {
        if (!mayBeUnseen(write, index)) {
          break;
        } else if (mayLeaveValue(write, index)) {
          return null;
        }
        earliestUnseen = write;
      }
      write = log.getLink(write, Link.PREVIOUS_WRITE);
    }
    if (write != NONE
        && !mayLeaveValue(write, index)
        && log.getStartMicros(write) >= log.getEndMicros(index) - horizonMicros) {
      return new Baseline(write, true);
    } else if (earliestUnseen != index && showsPreviousState(earliestUnseen)) {
      ValueSummary state = log.getObserved(earliestUnseen);
      // That state may be the result of the entry itself, or of an expiry after it.
      boolean mayFollow =
          (log.isWrite(index) || state.kind() == Kind.ABSENT) && mayPrecede(index, earliestUnseen);
      return mayFollow || mayEqual(earliestUnseen, state, index)
          ? null
          : new Baseline(earliestUnseen, false);
    }
    long read = findKnownState(Link.PREVIOUS_ON_KEY, earliestUnseen);
    return read == NONE
            || log.isWrite(read)
            || mayLeaveValue(read, index)
            || log.getEndMicros(read) + getClockMarginMicros(read, index)
                >= log.getStartMicros(index)
        ? null
        : new Baseline(read, false);
  }

  /** Returns a recent earlier entry that left a known value in the field, or {@code NONE}. */
  private long findKnownState(Link link, long index) {
    long other = log.getLink(index, link);
    for (int count = 0; count < MAX_STATE_STEP_COUNT && other != NONE; count++, stepCount++) {
      if (log.getFieldHash(other) == log.getFieldHash(index)
          && log.getAfter(other).kind() != Kind.UNKNOWN
          && log.getEndMicros(other) < log.getStartMicros(index)) {
        return other;
      }
      other = log.getLink(other, link);
    }
    return NONE;
  }

  /** A write that arrived late is anywhere after its time in the log, so all later ones count. */
  private boolean hasExplainingWrite(long index, Baseline baseline) {
    long fromMicros = log.getStartMicros(baseline.index) - MAX_WRITE_DELAY_MICROS;
    long settledMicros = computeSettledMicros(index, baseline);
    long write = linker.findLatestWrite(log.getKeyHash(index));
    for (int count = 0; log.reachesTime(write, fromMicros); count++, stepCount++) {
      if (count == MAX_WRITE_STEP_COUNT
          || (write != index
              && (log.isIndeterminate(write) || !log.endsBefore(write, settledMicros))
              && mayExplain(write, index, baseline))) {
        return true;
      }
      write = log.getLink(write, Link.PREVIOUS_WRITE);
    }
    return false;
  }

  private boolean mayExplain(long write, long index, Baseline baseline) {
    if (!overlapsField(write, index)) {
      return false;
    }
    // The entry may have found the unknown value that a write before the baseline replaced.
    boolean replacesUnknownState =
        !baseline.seen
            && write != baseline.index
            && mayBeUnseen(write, index)
            && mayPrecede(write, baseline.index);
    return replacesUnknownState
        || (mayPrecede(write, index)
            && (log.isIndeterminate(write) || mayBeUnseen(write, baseline.index))
            && mayLeaveValue(write, index));
  }

  private boolean mayPrecede(long write, long index) {
    return log.getStartMicros(write)
        <= log.getEndMicros(index) + getClockMarginMicros(write, index);
  }

  /** Whether {@code write} may have taken effect after what the entry found. */
  private boolean mayBeUnseen(long write, long index) {
    return log.getEndMicros(write)
        >= log.getStartMicros(index)
            - (log.isWrite(index) ? getClockMarginMicros(write, index) : REPLICA_LAG_MICROS);
  }

  private boolean showsPreviousState(long write) {
    return showsValue(write) || log.getObserved(write).kind() == Kind.ABSENT;
  }

  /** Whether the entry {@code other} may have left the value that the entry {@code index} found. */
  private boolean mayLeaveValue(long other, long index) {
    ValueSummary after = log.getAfter(other);
    return log.getFieldHash(other) != log.getFieldHash(index)
        || log.isIndeterminate(other)
        // A server returns a sorted set's score in its own notation.
        || (after.kind() == Kind.OPAQUE && log.getFieldHash(other) != 0 && log.isWrite(other))
        || mayEqual(other, after, index);
  }

  /** Whether {@code value}, from the entry {@code other}, may be what {@code index} found. */
  private boolean mayEqual(long other, ValueSummary value, long index) {
    ValueSummary found = log.getObserved(index);
    if (value.kind() == Kind.UNKNOWN || value.equals(found)) {
      return true;
    } else if (value.kind() == Kind.ABSENT
        || (value.hasNumber()
            && value.kind() == found.kind()
            && value.number() != found.number())) {
      return false;
    }
    // Agents with other settings or versions redact one value differently.
    return log.getEmitterDigest(other) != log.getEmitterDigest(index)
        || log.getOperation(index).type == AccessType.INCREMENT;
  }

  private boolean overlapsField(long other, long index) {
    return AccessRecord.fieldsOverlap(log.getFieldHash(other), log.getFieldHash(index));
  }

  private long getClockMarginMicros(long other, long index) {
    return log.getEmitterDigest(other) == log.getEmitterDigest(index)
        ? Anomalies.MAX_CLOCK_ERROR_MICROS
        : CLOCK_MARGIN_MICROS;
  }

  private long getMaxStalenessMicros(long index) {
    return log.isWrite(index) ? CLOCK_MARGIN_MICROS : REPLICA_LAG_MICROS;
  }
}
