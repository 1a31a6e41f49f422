package io.raceproof.protocol.cluster;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A collector's report, sent every 500 ms. Its lists are idempotent, and repeat until a call
 * succeeds.
 *
 * @param mapEpoch the epoch of the last map that a reply carried; 0 before the first
 * @param rosterVersion the version of the last roster that a reply carried; -1 before the first
 * @param answeredTargets the emitters that have newly answered a probe from this collector
 * @param servicePatterns key patterns that the roster does not list yet
 * @param status present about once per second
 * @param leaderId that of the last reply; 0 before the first, and from an earlier release
 */
public record CollectorHeartbeat(
    Member member,
    long mapEpoch,
    long rosterVersion,
    List<EmitterRegistration> registrations,
    List<Retirement> retirements,
    List<ProbeTarget> answeredTargets,
    List<ServicePatterns> servicePatterns,
    CollectorHealth health,
    @Nullable CollectorStatus status,
    long leaderId) {
  public CollectorHeartbeat {
    health = Objects.requireNonNullElse(health, CollectorHealth.NORMAL);
    answeredTargets = Objects.requireNonNullElse(answeredTargets, List.of());
  }

  public CollectorHeartbeat(
      Member member,
      long mapEpoch,
      long rosterVersion,
      List<EmitterRegistration> registrations,
      List<Retirement> retirements,
      List<ProbeTarget> answeredTargets,
      List<ServicePatterns> servicePatterns,
      CollectorHealth health,
      @Nullable CollectorStatus status) {
    this(
        member,
        mapEpoch,
        rosterVersion,
        registrations,
        retirements,
        answeredTargets,
        servicePatterns,
        health,
        status,
        0);
  }

  /** Whether the heartbeat asks for no change of the roster. */
  public boolean hasNoUpdates() {
    return registrations.isEmpty()
        && retirements.isEmpty()
        && answeredTargets.isEmpty()
        && servicePatterns.isEmpty();
  }
}
