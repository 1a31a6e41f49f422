package io.raceproof.protocol.cluster;

/** An emitter and its probe address. Two collectors may see one emitter at different addresses. */
public record ProbeTarget(long emitterId, String address) {}
