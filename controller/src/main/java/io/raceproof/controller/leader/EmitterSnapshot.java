package io.raceproof.controller.leader;

import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.EpochMicros;
import io.raceproof.protocol.cluster.EmitterProgress;
import io.raceproof.protocol.cluster.Retirement;
import io.raceproof.protocol.cluster.RosterEntry;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.status.EmitterStatus;
import io.raceproof.protocol.status.EventCounts;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a status needs of one emitter, so that it can describe the fleet without the state's lock.
 */
record EmitterSnapshot(
    RosterEntry entry,
    @Nullable EmitterProgress progress,
    boolean awaitsProgress,
    boolean mayAccessAnyPattern,
    EventCounts savedEvents) {
  /** A process that exits refuses probes before its last seal has reached the controller. */
  private static final Duration LAST_SEAL_DELAY = Duration.ofSeconds(3);

  /** Until then, a buffered event may be in a stored batch that the analysis has not reached. */
  private static final Duration LAST_RECEIPT_DELAY = Duration.ofMinutes(1);

  /** The caller holds the state's lock. */
  static EmitterSnapshot of(ControllerState state, CoverageTracker coverage, RosterEntry entry) {
    long emitterId = entry.getEmitterId();
    return new EmitterSnapshot(
        entry,
        coverage.findProgress(state, emitterId).orElse(null),
        coverage.isAwaitingProgress(emitterId),
        state.getRoster().mayAccessAnyPattern(entry.registration().origin().service()),
        state.getRoster().getSavedEvents(emitterId));
  }

  EmitterStatus describeEmitter(Instant now) {
    Origin origin = entry.registration().origin();
    Instant startedAt = EpochMicros.toInstant(entry.registration().startMicros());
    Retirement retirement = entry.retirement();
    if (retirement != null
        && retirement.cause() == Retirement.Cause.PROBE_REFUSED
        && retirement.atMicros() > EpochMicros.of(now.minus(LAST_SEAL_DELAY))) {
      retirement = null;
    }
    // A final seal covers all later time.
    long maxSealMicros = retirement == null ? EpochMicros.of(now) : retirement.atMicros();
    Optional<Instant> sealedThrough =
        Optional.ofNullable(progress)
            .map(
                known ->
                    EpochMicros.toInstant(Math.min(known.sealedThroughMicros(), maxSealMicros)))
            .filter(startedAt::isBefore);
    EmitterStatus.State emitterState = EmitterStatus.State.RETIRED;
    if (retirement == null) {
      boolean silent =
          sealedThrough.orElse(startedAt).plus(StatusService.SILENCE_THRESHOLD).isBefore(now)
              && !awaitsProgress;
      emitterState = silent ? EmitterStatus.State.SILENT : EmitterStatus.State.LIVE;
    }
    return new EmitterStatus(
        EmitterStatus.formatId(origin.emitterId()),
        origin.service(),
        origin.instanceId(),
        origin.buildDigest(),
        emitterState,
        startedAt,
        sealedThrough.orElse(null),
        retirement == null ? null : retirement.cause(),
        retirement != null && retirement.cause() != Retirement.Cause.SHUTDOWN,
        mayAccessAnyPattern,
        hasLostBuffer(now) ? savedEvents.dropBuffered() : savedEvents);
  }

  /** An orchestrator or operator may have retired an emitter that is only cut off. */
  private boolean hasLostBuffer(Instant now) {
    Retirement retirement = entry.retirement();
    return retirement != null
        && (retirement.cause() == Retirement.Cause.PROBE_REFUSED
            || retirement.cause() == Retirement.Cause.SUCCESSOR)
        && retirement.atMicros() < EpochMicros.of(now.minus(LAST_RECEIPT_DELAY));
  }
}
