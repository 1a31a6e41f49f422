package io.raceproof.protocol.cluster;

import io.raceproof.protocol.event.Origin;

/**
 * An emitter that connected to a collector.
 *
 * @param startMicros no event of the emitter is older
 * @param probeAddress the {@code host:port} that accepts connections while the emitter's process
 *     lives; empty if there is none
 * @param aliveMicros a time on the emitter's clock at which it was running
 */
public record EmitterRegistration(
    Origin origin, long startMicros, String probeAddress, long aliveMicros) {
  public EmitterRegistration(Origin origin, long startMicros, String probeAddress) {
    this(origin, startMicros, probeAddress, startMicros);
  }

  public EmitterRegistration withAliveMicros(long micros) {
    return new EmitterRegistration(
        origin, startMicros, probeAddress, Math.max(aliveMicros, micros));
  }

  public ProbeTarget getProbeTarget() {
    return new ProbeTarget(origin.emitterId(), probeAddress);
  }
}
