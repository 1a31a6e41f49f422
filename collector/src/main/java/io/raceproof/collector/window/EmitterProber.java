package io.raceproof.collector.window;

import io.raceproof.collector.platform.LivenessProbe;
import io.raceproof.collector.platform.Scheduler;
import io.raceproof.protocol.cluster.CollectorHeartbeat;
import io.raceproof.protocol.cluster.HeartbeatReply;
import io.raceproof.protocol.cluster.ProbeTarget;
import io.raceproof.protocol.cluster.Retirement;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Dates emitters' deaths. It keeps a probe connection open to each target, which the target's
 * kernel closes when the process ends, and then connects again. That needs no peer and no
 * controller. Confined to the collector's thread.
 */
public final class EmitterProber {
  private static final long MIN_RETRY_MICROS = 20_000;
  private static final long MAX_ANSWERED_RETRY_MICROS = 500_000;
  private static final long MAX_UNANSWERED_RETRY_MICROS = 8_000_000;

  /** How long an emitter is probed after its hello, or after it was last an assigned target. */
  private static final long UNASSIGNED_LIFETIME_MICROS = 60_000_000;

  private final Scheduler scheduler;
  private final LivenessProbe network;
  private final Map<ProbeTarget, Probe> probes = new HashMap<>();
  private final Set<ProbeTarget> unreportedAnswers = new LinkedHashSet<>();
  private final Map<Long, Retirement> unreportedRefusals = new LinkedHashMap<>();
  private List<HeartbeatReply.AssignedProbe> assignedProbes = List.of();

  public EmitterProber(Scheduler scheduler, LivenessProbe network) {
    this.scheduler = scheduler;
    this.network = network;
  }

  /** Starts or extends the probing of {@code target}. */
  public void addTarget(ProbeTarget target, boolean answerRecorded) {
    if (target.address().isEmpty()) {
      return;
    }
    Probe probe = probes.get(target);
    if (probe == null) {
      probe = new Probe(target, answerRecorded);
      probes.put(target, probe);
      scheduler.scheduleTask(0, probe::openConnection);
    }
    probe.answered |= answerRecorded && !probe.filtered;
    probe.answerRecorded = answerRecorded;
    probe.expiryMicros = scheduler.getMonotonicMicros() + UNASSIGNED_LIFETIME_MICROS;
  }

  /** Continues with what the previous process of this collector had not reported. */
  public void restoreResults(List<ProbeTarget> answeredTargets, List<Retirement> retirements) {
    answeredTargets.forEach(target -> addTarget(target, /* answerRecorded= */ true));
    unreportedAnswers.addAll(answeredTargets);
    retirements.forEach(retirement -> unreportedRefusals.put(retirement.emitterId(), retirement));
  }

  public void setAssignedProbes(List<HeartbeatReply.AssignedProbe> assigned) {
    assignedProbes = assigned;
  }

  public List<ProbeTarget> listAnsweredTargets() {
    return List.copyOf(unreportedAnswers);
  }

  public List<Retirement> listRetirements() {
    return List.copyOf(unreportedRefusals.values());
  }

  /** Forgets what {@code heartbeat} has delivered, and the targets that are no longer assigned. */
  public void confirmHeartbeat(CollectorHeartbeat heartbeat) {
    heartbeat.answeredTargets().forEach(unreportedAnswers::remove);
    heartbeat
        .retirements()
        .forEach(retirement -> unreportedRefusals.remove(retirement.emitterId()));
    assignedProbes.forEach(assigned -> addTarget(assigned.target(), assigned.answered()));
    probes.values().removeIf(probe -> probe.expiryMicros < scheduler.getMonotonicMicros());
  }

  private final class Probe implements LivenessProbe.Listener {
    private final ProbeTarget target;
    private boolean answered;
    private boolean filtered;
    private long retryMicros = MIN_RETRY_MICROS;
    boolean answerRecorded;
    long expiryMicros;

    Probe(ProbeTarget target, boolean answered) {
      this.target = target;
      this.answered = answered;
    }

    void openConnection() {
      if (equals(probes.get(target))) {
        network.openProbe(target, this);
      }
    }

    @Override
    public void onAnswer() {
      answered = true;
      retryMicros = MIN_RETRY_MICROS;
      if (!answerRecorded) {
        unreportedAnswers.add(target);
      }
    }

    @Override
    public void onFiltered() {
      answered = false;
      filtered = true;
    }

    @Override
    public void onClose(boolean refused) {
      long emitterId = target.emitterId();
      if (refused && answered) {
        probes.remove(target, this);
        unreportedRefusals.putIfAbsent(
            emitterId,
            new Retirement(emitterId, Retirement.Cause.PROBE_REFUSED, scheduler.getWallMicros()));
      } else {
        scheduler.scheduleTask(retryMicros, this::openConnection);
        retryMicros =
            Math.min(
                2 * retryMicros,
                answered ? MAX_ANSWERED_RETRY_MICROS : MAX_UNANSWERED_RETRY_MICROS);
      }
    }
  }
}
