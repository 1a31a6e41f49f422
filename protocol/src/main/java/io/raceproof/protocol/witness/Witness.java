package io.raceproof.protocol.witness;

import io.raceproof.protocol.event.EventId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One occurrence of a signature.
 *
 * @param classId hash of each request's site sequence on the key, the locks held and the value kind
 * @param first the earlier of the conflicting accesses. A read that its own request follows with a
 *     write of the resource is represented by that write
 * @param relatedTraceIds other traces on this key: intervening writers, and examples of other paths
 *     whose replies a replay may borrow
 * @param startMicros the start of the earliest access of either request to the key
 * @param missingEvidence what the values on the key show to be missing; such a witness is
 *     incomplete
 * @param sampleGroups null if the class is never sampled, in a candidate, and from earlier releases
 */
public record Witness(
    Signature signature,
    long classId,
    Anomaly anomaly,
    long keyHash,
    EventId first,
    EventId second,
    List<Long> relatedTraceIds,
    long startMicros,
    long endMicros,
    List<MissingEvidence> missingEvidence,
    @Nullable SampleGroups sampleGroups) {
  /** Each conflict has a witness of its class that ends at most this long before it. */
  public static final long MAX_LAG_MICROS = 2_000_000;

  public Witness(
      Signature signature,
      long classId,
      Anomaly anomaly,
      long keyHash,
      EventId first,
      EventId second,
      List<Long> relatedTraceIds,
      long startMicros,
      long endMicros,
      List<MissingEvidence> missingEvidence) {
    this(
        signature,
        classId,
        anomaly,
        keyHash,
        first,
        second,
        relatedTraceIds,
        startMicros,
        endMicros,
        missingEvidence,
        null);
  }

  public Witness(
      Signature signature,
      long classId,
      Anomaly anomaly,
      long keyHash,
      EventId first,
      EventId second,
      List<Long> relatedTraceIds,
      long startMicros,
      long endMicros) {
    this(
        signature,
        classId,
        anomaly,
        keyHash,
        first,
        second,
        relatedTraceIds,
        startMicros,
        endMicros,
        List.of());
  }

  public Witness withEventIds(EventId newFirst, EventId newSecond) {
    return new Witness(
        signature,
        classId,
        anomaly,
        keyHash,
        newFirst,
        newSecond,
        relatedTraceIds,
        startMicros,
        endMicros,
        missingEvidence,
        sampleGroups);
  }

  public Witness withSampleGroups(@Nullable SampleGroups groups) {
    return new Witness(
        signature,
        classId,
        anomaly,
        keyHash,
        first,
        second,
        relatedTraceIds,
        startMicros,
        endMicros,
        missingEvidence,
        groups);
  }

  /** Whether the access came too late to meet any other. Such a witness is never complete. */
  public boolean isUnpaired() {
    return first.equals(second) && !missingEvidence.isEmpty();
  }
}
