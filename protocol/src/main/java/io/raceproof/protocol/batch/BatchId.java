package io.raceproof.protocol.batch;

/** Identifies a batch. An emitter's sequence numbers start at 0 and are contiguous. */
public record BatchId(long emitterId, long sequence) {}
