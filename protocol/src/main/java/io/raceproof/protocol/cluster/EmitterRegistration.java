package io.raceproof.protocol.cluster;

import io.raceproof.protocol.event.Origin;

/**
 * An emitter that connected to a collector.
 *
 * @param startMicros no event of the emitter is older
 * @param probeAddress the {@code host:port} that accepts connections while the emitter's process
 *     lives; empty if there is none
 */
public record EmitterRegistration(Origin origin, long startMicros, String probeAddress) {}
