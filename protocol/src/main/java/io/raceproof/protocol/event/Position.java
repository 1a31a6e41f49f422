package io.raceproof.protocol.event;

import io.raceproof.protocol.clock.Label;

/**
 * Where an event lies in causal order and in time. Times are hybrid logical clock readings, in
 * microseconds since the epoch.
 *
 * @param traceId random and not 0. Each outside request, delivery and job run starts a trace
 * @param traceStartMicros when the trace's root entry started
 * @param endMicros when the reply was received or, for an entry, sent
 */
public record Position(
    long traceId, Label label, long traceStartMicros, long startMicros, long endMicros) {}
