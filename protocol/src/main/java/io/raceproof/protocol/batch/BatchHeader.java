package io.raceproof.protocol.batch;

import io.raceproof.protocol.event.EventKind;
import java.util.List;

/**
 * The part of a batch that completeness and the ledger depend on.
 *
 * @param eventCount the batch's events, weighted by {@link EventKind#eventCount()}
 * @param precedingEventCount the sum of {@code eventCount} over all earlier batches
 * @param createdMicros no event in this batch or an earlier one starts after this time, which is
 *     not before the seal
 * @param unwatched the operations that the agent could not interpret since the previous batch
 */
public record BatchHeader(
    BatchId id,
    int eventCount,
    long precedingEventCount,
    long createdMicros,
    Seal seal,
    List<Gap> gaps,
    EmitterLedger ledger,
    List<UnwatchedOperation> unwatched) {}
