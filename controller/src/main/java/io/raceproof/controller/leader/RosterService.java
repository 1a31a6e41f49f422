package io.raceproof.controller.leader;

import io.raceproof.controller.raft.NoLeaderException;
import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.EpochMicros;
import io.raceproof.controller.state.StateCommand;
import io.raceproof.protocol.cluster.DeployedBuild;
import io.raceproof.protocol.cluster.EmitterProgress;
import io.raceproof.protocol.cluster.EmitterRoster;
import io.raceproof.protocol.cluster.Retirement;
import io.raceproof.protocol.cluster.RosterEntry;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.status.EmitterStatus;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Retires emitters on the word of an operator or an orchestrator. */
final class RosterService implements EmitterRoster {
  /** The interval of statuses plus the lag of an idle collector, with a margin. */
  private static final Duration MAX_STATUS_DELAY = Duration.ofSeconds(3);

  /** A caller whose clock is ahead has not waited for the seals that follow its list. */
  private static final Duration MAX_SEAL_INTERVAL = Duration.ofSeconds(2);

  private final StateAccess access;
  private final CoverageTracker coverage;
  private final RevisionService revisions;

  RosterService(StateAccess access, CoverageTracker coverage, RevisionService revisions) {
    this.revisions = revisions;
    this.access = access;
    this.coverage = coverage;
  }

  @Override
  public List<String> retireEmitterOnce(String id, long revision) throws IOException {
    List<Long> emitterIds =
        access.readLinearizable(
            state ->
                state.getRoster().listEntries().stream()
                    .map(entry -> entry.registration().origin())
                    .filter(
                        origin ->
                            origin.instanceId().equals(id)
                                || EmitterStatus.formatId(origin.emitterId()).equalsIgnoreCase(id))
                    .map(Origin::emitterId)
                    .toList());
    if (emitterIds.isEmpty()) {
      throw new NoSuchElementException("no emitter has the id or instance id " + id);
    }
    StateCommand.UpdateRoster update = planRetirements(emitterIds, Retirement.Cause.OPERATOR);
    return revisions.commitOnce("emitter " + id, "retire", revision, update)
        ? listRetiredIds(update)
        : List.of();
  }

  @Override
  public List<String> syncEmitters(Set<String> liveInstanceIds, Instant listedAt)
      throws IOException {
    return commitRetirements(
        access.readLinearizable(
            state ->
                listUnseen(
                    state, listedAt, origin -> !isListed(liveInstanceIds, origin.instanceId()))),
        Retirement.Cause.ORCHESTRATOR);
  }

  @Override
  public List<String> retireEndedEmitters(Set<String> emitterIds) throws IOException {
    return commitRetirements(
        access.readLinearizable(
            state ->
                listUnseen(
                    state,
                    coverage.getClusterTime().minus(StatusService.SILENCE_THRESHOLD),
                    origin -> emitterIds.contains(EmitterStatus.formatId(origin.emitterId())))),
        Retirement.Cause.ORCHESTRATOR);
  }

  @Override
  public Map<String, List<String>> listLiveBuilds() throws IOException {
    return access.callLocked(state -> state.getRoster().listDeployedBuilds()).stream()
        .collect(
            Collectors.groupingBy(
                DeployedBuild::service,
                Collectors.mapping(DeployedBuild::buildDigest, Collectors.toList())));
  }

  /** Returns the live emitters that have ended and neither started nor sealed after {@code at}. */
  private List<Long> listUnseen(ControllerState state, Instant at, Predicate<Origin> hasEnded)
      throws IOException {
    if (coverage.listStatuses(state).size() < state.getMembership().getMap().collectors().size()) {
      throw new NoLeaderException("the leader has not yet received every collector's status");
    }
    long micros = EpochMicros.of(at);
    List<Long> unseenIds =
        state.getRoster().listEntries().stream()
            .filter(entry -> entry.retirement() == null)
            .map(RosterEntry::registration)
            .filter(
                registration ->
                    registration.startMicros() < micros && hasEnded.test(registration.origin()))
            .map(registration -> registration.origin().emitterId())
            .filter(
                emitterId ->
                    coverage
                        .findProgress(state, emitterId)
                        .filter(progress -> progress.sealedThroughMicros() > micros)
                        .isEmpty())
            .toList();
    if (!unseenIds.isEmpty()) {
      requireCurrentSeals(state, at);
    }
    return unseenIds;
  }

  /** A missing seal says nothing about its emitter while a collector stalls or fails over. */
  private void requireCurrentSeals(ControllerState state, Instant listedAt) throws IOException {
    Instant now = access.getTime();
    Instant localListedAt = listedAt.plus(Duration.between(coverage.getClusterTime(), now));
    Instant requiredAt =
        Collections.min(
            List.of(
                localListedAt.plus(StatusService.SILENCE_THRESHOLD), now.minus(MAX_STATUS_DELAY)));
    if (!coverage.isProcessedThrough(
            state, Collections.max(List.of(localListedAt.plus(MAX_SEAL_INTERVAL), requiredAt)))
        || coverage.getLastDepartureAt().plus(StatusService.SILENCE_THRESHOLD).isAfter(now)) {
      throw new IOException(
          "a collector is behind or has just failed, so the emitters' latest seals are not known yet");
    }
  }

  /**
   * The agent's default instance id is {@code HOST/PID}, and an orchestrator lists only the host.
   */
  private static boolean isListed(Set<String> liveInstanceIds, String instanceId) {
    return liveInstanceIds.contains(instanceId)
        || liveInstanceIds.contains(instanceId.replaceFirst("/\\d+$", ""));
  }

  /** Retires those of {@code emitterIds} that are live, and returns their ids. */
  private List<String> commitRetirements(List<Long> emitterIds, Retirement.Cause cause)
      throws IOException {
    StateCommand.UpdateRoster update = planRetirements(emitterIds, cause);
    if (!update.retirements().isEmpty()) {
      access.commitCommand(update);
    }
    return listRetiredIds(update);
  }

  private static List<String> listRetiredIds(StateCommand.UpdateRoster update) {
    return update.retirements().stream()
        .map(Retirement::emitterId)
        .map(EmitterStatus::formatId)
        .toList();
  }

  private StateCommand.UpdateRoster planRetirements(List<Long> emitterIds, Retirement.Cause cause)
      throws IOException {
    List<Retirement> retirements =
        access.callLocked(
            state ->
                emitterIds.stream()
                    .flatMap(id -> state.getRoster().findEntry(id).stream())
                    .filter(entry -> entry.getState() == RosterEntry.State.LIVE)
                    .map(
                        entry ->
                            new Retirement(
                                entry.getEmitterId(), cause, getRetirementMicros(state, entry)))
                    .toList());
    return new StateCommand.UpdateRoster(List.of(), retirements, List.of(), List.of());
  }

  /** If this node's clock is slow, a known sign of life must not revoke the retirement. */
  private long getRetirementMicros(ControllerState state, RosterEntry entry) {
    long sealMicros =
        coverage
            .findProgress(state, entry.getEmitterId())
            .map(EmitterProgress::sealedThroughMicros)
            .orElse(0L);
    return Math.max(
        EpochMicros.of(coverage.getClusterTime()),
        Math.max(sealMicros, entry.registration().aliveMicros()));
  }
}
