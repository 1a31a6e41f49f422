package io.raceproof.protocol.event;

import io.raceproof.protocol.clock.StepPath;

/** Identifies an event: each event occupies its own step. */
public record EventId(long traceId, StepPath path) {}
