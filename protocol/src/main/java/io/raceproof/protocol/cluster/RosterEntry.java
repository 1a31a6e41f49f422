package io.raceproof.protocol.cluster;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An emitter's life cycle, which the controller and the emitter's owner both follow. Any evidence
 * of death but the last seal can be wrong, so a later sign of life revokes it.
 *
 * <pre>
 * LIVE          --evidence of death, after the last sign of life--> PRESUMED_DEAD
 * PRESUMED_DEAD --such evidence with an earlier time--------------> PRESUMED_DEAD
 * PRESUMED_DEAD --sign of life, after the evidence----------------> LIVE
 * any           --last seal---------------------------------------> SHUT_DOWN
 * </pre>
 *
 * @param answeredCollectorIds the collectors whose probes the emitter has answered. Only a refusal
 *     that one of them sees is evidence of death
 */
public record RosterEntry(
    EmitterRegistration registration,
    @Nullable Retirement retirement,
    List<String> answeredCollectorIds) {
  /** The minimum time for which the roster lists a retired emitter. */
  public static final Duration RETENTION = Duration.ofMinutes(10);

  /** Windows wait for a {@code LIVE} emitter, however long it is silent. */
  public enum State {
    LIVE,
    PRESUMED_DEAD,
    SHUT_DOWN
  }

  public RosterEntry {
    answeredCollectorIds = Objects.requireNonNullElse(answeredCollectorIds, List.of());
  }

  public RosterEntry(EmitterRegistration registration, @Nullable Retirement retirement) {
    this(registration, retirement, List.of());
  }

  public long getEmitterId() {
    return registration.origin().emitterId();
  }

  public State getState() {
    if (retirement == null) {
      return State.LIVE;
    }
    return retirement.cause() == Retirement.Cause.SHUTDOWN ? State.SHUT_DOWN : State.PRESUMED_DEAD;
  }

  /** Applies evidence that the emitter was running at {@code aliveMicros} on its own clock. */
  public RosterEntry applySignOfLife(long aliveMicros) {
    if (retirement == null
        || getState() == State.SHUT_DOWN
        || aliveMicros <= retirement.getEndMicros()) {
      return this;
    }
    return new RosterEntry(
        registration.withAliveMicros(aliveMicros),
        null,
        retirement.cause() == Retirement.Cause.PROBE_REFUSED ? List.of() : answeredCollectorIds);
  }

  public RosterEntry applyRetirement(Retirement evidence) {
    boolean accepted =
        getState() != State.SHUT_DOWN
            && (evidence.cause() == Retirement.Cause.SHUTDOWN
                || (evidence.getEndMicros() >= registration.aliveMicros()
                    && (retirement == null || evidence.atMicros() < retirement.atMicros())));
    return accepted ? new RosterEntry(registration, evidence, answeredCollectorIds) : this;
  }

  public RosterEntry applyProbeAnswer(String collectorId) {
    return new RosterEntry(
        registration,
        retirement,
        Stream.concat(answeredCollectorIds.stream(), Stream.of(collectorId)).distinct().toList());
  }
}
