package io.raceproof.protocol.cluster;

import io.raceproof.protocol.batch.EmitterLedger;
import io.raceproof.protocol.batch.UnwatchedOperation;
import java.util.List;

/**
 * What an emitter's owner knows of it. Event counts cover the emitter's whole life.
 *
 * @param analyzedEvents at most {@code ledger.acknowledged()}; the difference is pending
 * @param unwatched totals since the current map epoch's oldest retained batch
 */
public record EmitterProgress(
    long emitterId,
    long lastSequence,
    long sealedThroughMicros,
    EmitterLedger ledger,
    long analyzedEvents,
    List<UnwatchedOperation> unwatched) {
  public EmitterProgress withAnalyzedEvents(long eventCount) {
    return new EmitterProgress(
        emitterId, lastSequence, sealedThroughMicros, ledger, eventCount, unwatched);
  }

  /**
   * Returns the newer progress. An owner that is replaying its receipts reports no analyzed events.
   */
  public EmitterProgress mergeWith(EmitterProgress later) {
    // Within one sequence number, an owner that lacks deleted batches counts fewer as acknowledged.
    boolean advances =
        later.lastSequence == lastSequence
            ? later.ledger.acknowledged() >= ledger.acknowledged()
            : later.lastSequence > lastSequence;
    EmitterProgress newer = advances ? later : this;
    return newer.withAnalyzedEvents(
        Math.min(newer.ledger.acknowledged(), Math.max(analyzedEvents, later.analyzedEvents)));
  }
}
