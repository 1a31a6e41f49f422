package io.raceproof.protocol.batch;

/**
 * An emitter's cumulative event counts: {@code emitted = acknowledged + buffered + sampledOut +
 * dropped}.
 *
 * @param refused events in batches that a collector refused; they stay buffered and are retried
 */
public record EmitterLedger(
    long emitted, long acknowledged, long buffered, long sampledOut, long dropped, long refused) {}
