package io.raceproof.protocol.cluster;

import io.raceproof.protocol.batch.EmitterLedger;
import io.raceproof.protocol.batch.Gap;
import io.raceproof.protocol.batch.UnwatchedOperation;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * What an emitter's owners have seen of it. Event counts cover the emitter's whole life.
 *
 * @param ledger the emitter's latest. Analyzed events that it lists as buffered become acknowledged
 * @param analyzedEvents the events in the batches that shards have confirmed
 * @param missingRanges the other events before the last analyzed one, in order
 * @param unwatched totals since the current map epoch's oldest retained batch
 * @param gapCauses of the gaps in the latest batch
 */
public record EmitterProgress(
    long emitterId,
    long lastSequence,
    long sealedThroughMicros,
    EmitterLedger ledger,
    long analyzedEvents,
    List<EventRange> missingRanges,
    List<UnwatchedOperation> unwatched,
    List<Gap.Cause> gapCauses) {
  public EmitterProgress {
    gapCauses = Objects.requireNonNullElse(gapCauses, List.of());
    missingRanges = List.copyOf(Objects.requireNonNullElse(missingRanges, List.of()));
    long movedCount =
        Math.min(ledger.buffered(), Math.max(0, analyzedEvents - ledger.acknowledged()));
    ledger =
        new EmitterLedger(
            ledger.emitted(),
            ledger.acknowledged() + movedCount,
            ledger.buffered() - movedCount,
            ledger.sampledOut(),
            ledger.dropped(),
            ledger.refused());
  }

  /**
   * Returns the newer progress, with the events that either has as analyzed. An owner cannot tell a
   * batch that retention deleted from one that was lost, but a former owner has seen the first.
   */
  public EmitterProgress mergeWith(EmitterProgress later) {
    EmitterProgress newer = later.lastSequence >= lastSequence ? later : this;
    if (missingRanges.isEmpty()
        && later.missingRanges.isEmpty()
        && newer.analyzedEvents == Math.max(analyzedEvents, later.analyzedEvents)) {
      return newer;
    }
    List<EventRange> unseen =
        EventRange.intersectRanges(listUnseenRanges(), later.listUnseenRanges());
    long end = unseen.remove(unseen.size() - 1).start();
    return new EmitterProgress(
        emitterId,
        newer.lastSequence,
        newer.sealedThroughMicros,
        newer.ledger,
        end - EventRange.countEvents(unseen),
        unseen,
        newer.unwatched,
        newer.gapCauses);
  }

  /** Returns the progress of an emitter whose owner has seen no batch. */
  public static EmitterProgress createEmpty(long emitterId) {
    return new EmitterProgress(
        emitterId, 0, 0, new EmitterLedger(0, 0, 0, 0, 0, 0), 0, List.of(), List.of(), List.of());
  }

  /**
   * Returns the form that the controllers replicate: without {@code unwatched}, and with at least
   * {@code acknowledgedCount} acknowledged events, which are taken from the buffered ones first.
   */
  public EmitterProgress toStoredForm(long acknowledgedCount) {
    long addedCount = Math.max(0, acknowledgedCount - ledger.acknowledged());
    long movedCount = Math.min(addedCount, ledger.buffered());
    return new EmitterProgress(
        emitterId,
        lastSequence,
        sealedThroughMicros,
        new EmitterLedger(
            ledger.emitted() + addedCount - movedCount,
            ledger.acknowledged() + addedCount,
            ledger.buffered() - movedCount,
            ledger.sampledOut(),
            ledger.dropped(),
            ledger.refused()),
        analyzedEvents,
        missingRanges,
        List.of(),
        gapCauses);
  }

  private List<EventRange> listUnseenRanges() {
    EventRange tail =
        new EventRange(analyzedEvents + EventRange.countEvents(missingRanges), Long.MAX_VALUE);
    return Stream.concat(missingRanges.stream(), Stream.of(tail)).toList();
  }
}
