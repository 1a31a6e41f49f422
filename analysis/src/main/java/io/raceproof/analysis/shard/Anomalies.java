package io.raceproof.analysis.shard;

import io.raceproof.protocol.batch.AccessRecord;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.protocol.witness.Anomaly;
import org.jspecify.annotations.Nullable;

/** Decides what production showed at a conflict. The result ranks witnesses and proves nothing. */
final class Anomalies {
  /** The assumed bound on the clock error between two emitters. */
  static final long MAX_CLOCK_ERROR_MICROS = 2_000;

  /** A key that is absent sooner than this after a write has probably not expired. */
  private static final long MIN_EXPIRY_MICROS = 950_000;

  private Anomalies() {}

  static Anomaly findAnomaly(Conflict conflict) {
    Participant earlier = conflict.earlier();
    Participant later = conflict.later();
    if (!later.isWrite()) {
      return Anomaly.NONE;
    }
    if (!earlier.isWrite()) {
      return isFieldSkew(earlier, later) ? Anomaly.SHARED_CHECK : Anomaly.NONE;
    }
    boolean replacing =
        later.access().type() == AccessType.WRITE || later.access().type() == AccessType.DELETE;
    AccessRecord basis = later.basis();
    // No third write can have restored the old value between consecutive writes, so times are
    // ignored.
    long clockErrorMicros =
        conflict.relation() == Conflict.Relation.SEQUENTIAL
            ? Long.MAX_VALUE
            : MAX_CLOCK_ERROR_MICROS;
    if (basis != null
        && hasMissedWrite(basis, earlier.access(), earlier.basis(), clockErrorMicros)) {
      return replacing ? Anomaly.OVERWRITTEN_READ : Anomaly.SHARED_CHECK;
    }
    return replacing
            && isIssuedBefore(later.getPosition(), earlier.getPosition())
            && !hasEqualResults(conflict)
        ? Anomaly.REVERSED_WRITES
        : Anomaly.NONE;
  }

  static boolean hasEqualResults(Conflict conflict) {
    return conflict.earlier().access().after().isKnownEqual(conflict.later().access().after());
  }

  /** Whether each side read the key before the other wrote a different field of it. */
  private static boolean isFieldSkew(Participant reader, Participant writer) {
    AccessRecord basis = writer.basis();
    if (basis == null) {
      return false;
    }
    for (AccessRecord write : reader.laterWrites()) {
      if (hasMissedWrite(basis, write, reader.access(), MAX_CLOCK_ERROR_MICROS)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether the store ran {@code read} before {@code write}. Values decide where they can, because
   * the commands may have overlapped and clocks are inexact.
   */
  private static boolean hasMissedWrite(
      AccessRecord read,
      AccessRecord write,
      @Nullable AccessRecord writerBasis,
      long clockErrorMicros) {
    if (!read.overlapsField(write)) {
      return false;
    }
    if (read.position().endMicros() < write.position().startMicros()) {
      return true;
    }
    boolean sameField = read.fieldHash() == write.fieldHash();
    boolean sharedValue =
        writerBasis != null
            && writerBasis.fieldHash() == read.fieldHash()
            && read.before().isKnownEqual(writerBasis.before());
    if (!sharedValue
        || read.type().isWrite()
        || (sameField && read.before().isKnownEqual(write.after()))) {
      return false;
    }
    // Unless the value that was read contradicts the write, only overlapping commands can swap.
    long toleranceMicros = 0;
    if (sameField && !read.site().derivedValues()) {
      if (write.after().kind() == read.before().kind()) {
        toleranceMicros = clockErrorMicros;
      } else if (write.after().kind() != ValueSummary.Kind.UNKNOWN) {
        toleranceMicros = Math.min(clockErrorMicros, MIN_EXPIRY_MICROS);
      }
    }
    return read.position().startMicros() - write.position().endMicros() <= toleranceMicros;
  }

  private static boolean isIssuedBefore(Position position, Position other) {
    return position.traceId() == other.traceId()
        ? position.label().path().compareTo(other.label().path()) < 0
        : position.traceStartMicros() < other.traceStartMicros();
  }
}
