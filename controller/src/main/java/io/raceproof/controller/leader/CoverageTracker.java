package io.raceproof.controller.leader;

import io.raceproof.controller.raft.NoLeaderException;
import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.EpochMicros;
import io.raceproof.controller.state.Membership;
import io.raceproof.controller.state.StateCommand;
import io.raceproof.protocol.cluster.CollectorStatus;
import io.raceproof.protocol.cluster.EmitterProgress;
import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.cluster.RosterEntry;
import io.raceproof.protocol.cluster.WindowDefect;
import io.raceproof.protocol.status.EventCounts;
import io.raceproof.protocol.status.WindowStatus;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The latest status of each collector and progress of each emitter. Callers hold the state's lock.
 */
final class CoverageTracker {

  /** A smaller difference from a status's clock may be its time in transit. */
  private static final long MAX_TRANSIT_MICROS = 2_000_000;

  private static final Duration FIRST_STATUS_TIMEOUT = Duration.ofSeconds(3);

  private final StateAccess access;
  private final Map<Long, CollectorStatus> statuses = new HashMap<>();
  private final Map<Long, EmitterProgress> progressByEmitter = new HashMap<>();

  /** By epoch second, then by collector incarnation. */
  private final NavigableMap<Long, Map<Long, CollectorStatus.WindowSecond>> recentSeconds =
      new TreeMap<>();

  private final Map<Long, Instant> processedTimes = new HashMap<>();

  /** By incarnation, the end of the latest decided second, or else the time of the first status. */
  private final Map<Long, Instant> decidedTimes = new HashMap<>();

  private final Map<Long, Long> clockOffsetsMicros = new HashMap<>();
  private final StoreIdentityTracker storeIdentities = new StoreIdentityTracker();
  private final Instant termStartAt;

  /** The end of the latest second that any collector has decided, even one that has left. */
  private @Nullable Instant latestDecidedAt;

  private Instant lastDepartureAt = Instant.EPOCH;

  CoverageTracker(StateAccess access) {
    this.access = access;
    termStartAt = access.getTime();
  }

  StoreIdentityTracker getStoreIdentities() {
    return storeIdentities;
  }

  /** Returns the time that seals use. This node's own clock may be wrong. */
  Instant getClusterTime() {
    long offsetMicros = getClockOffsetMicros();
    return access
        .getTime()
        .plus(Math.abs(offsetMicros) < MAX_TRANSIT_MICROS ? 0 : offsetMicros, ChronoUnit.MICROS);
  }

  private long getClockOffsetMicros() {
    // The median ignores a status that was delayed.
    long[] offsets =
        clockOffsetsMicros.values().stream().mapToLong(Long::longValue).sorted().toArray();
    return offsets.length == 0 ? 0 : offsets[offsets.length / 2];
  }

  /**
   * Returns the collectors' time less a status's time in transit, which is never ahead of theirs.
   * Throws while a new leader expects its first status.
   */
  Instant requireClusterTime(ControllerState state) throws NoLeaderException {
    if (lacksClusterTime(state)
        && access.getTime().isBefore(termStartAt.plus(FIRST_STATUS_TIMEOUT))) {
      throw new NoLeaderException("the leader has not yet received the collectors' time");
    }
    return access.getTime().plus(getClockOffsetMicros(), ChronoUnit.MICROS);
  }

  /** Whether there are collectors, but none has sent this leader its time. */
  boolean lacksClusterTime(ControllerState state) {
    return statuses.isEmpty() && !state.getMembership().getMap().collectors().isEmpty();
  }

  /** Whether a missing seal of the emitter may be due to this leader's start or to a failover. */
  boolean isAwaitingProgress(long emitterId) {
    return !progressByEmitter.containsKey(emitterId)
        && Collections.max(List.of(termStartAt, lastDepartureAt))
            .plus(StatusService.SILENCE_THRESHOLD)
            .isAfter(access.getTime());
  }

  void recordDeparture() {
    lastDepartureAt = access.getTime();
  }

  /** Returns when a collector last left the map in this term. */
  Instant getLastDepartureAt() {
    return lastDepartureAt;
  }

  /**
   * Whether every collector has reported the analysis of the batches that arrived before {@code
   * at}, except for old ones that it replays.
   */
  boolean isProcessedThrough(ControllerState state, Instant at) {
    return state.getMembership().getMap().collectors().stream()
        .allMatch(
            member -> !processedTimes.getOrDefault(member.incarnation(), Instant.MIN).isBefore(at));
  }

  void recordStatus(long incarnation, CollectorStatus status, Instant receivedAt) {
    if (status.clockMicros() != 0 && status.equals(statuses.get(incarnation))) {
      // A repeated heartbeat would pass its old times off as current.
      return;
    }
    processedTimes.put(incarnation, receivedAt.minusMillis(status.ingestion().getSealLagMillis()));
    statuses.put(incarnation, status);
    storeIdentities.addUsages(status.storeUsages(), access.getTime());
    if (status.clockMicros() != 0) {
      clockOffsetsMicros.put(incarnation, status.clockMicros() - EpochMicros.of(receivedAt));
    }
    for (EmitterProgress progress : status.emitters()) {
      progressByEmitter.merge(progress.emitterId(), progress, EmitterProgress::mergeWith);
    }
    for (CollectorStatus.WindowSecond second : status.windows().recentSeconds()) {
      recentSeconds
          .computeIfAbsent(second.epochSecond(), key -> new HashMap<>())
          .put(incarnation, second);
    }
    List<CollectorStatus.WindowSecond> decided = status.windows().recentSeconds();
    if (decided.isEmpty()) {
      decidedTimes.computeIfAbsent(incarnation, unused -> getClusterTime());
    } else {
      Instant decidedAt = Instant.ofEpochSecond(decided.get(decided.size() - 1).epochSecond() + 1);
      decidedTimes.put(incarnation, decidedAt);
      if (latestDecidedAt == null || decidedAt.isAfter(latestDecidedAt)) {
        latestDecidedAt = decidedAt;
      }
    }
    while (recentSeconds.size() > Membership.RECENT_SECOND_COUNT) {
      recentSeconds.pollFirstEntry();
    }
  }

  Optional<CollectorStatus> findStatus(ControllerState state, Member member) {
    return state
        .getMembership()
        .getMap()
        .findCollector(member.incarnation())
        .map(collector -> statuses.get(collector.incarnation()));
  }

  /** Returns the statuses of the collectors in the current map. */
  List<CollectorStatus> listStatuses(ControllerState state) {
    return state.getMembership().getMap().collectors().stream()
        .flatMap(member -> findStatus(state, member).stream())
        .toList();
  }

  Optional<EmitterProgress> findProgress(ControllerState state, long emitterId) {
    EmitterProgress reported = progressByEmitter.get(emitterId);
    Optional<EmitterProgress> saved = state.getRoster().findSavedProgress(emitterId);
    return reported == null
        ? saved
        : Optional.of(saved.isEmpty() ? reported : saved.get().mergeWith(reported));
  }

  List<EmitterProgress> listProgress() {
    return List.copyOf(progressByEmitter.values());
  }

  List<WindowDefect> listDefects(ControllerState state) {
    return listStatuses(state).stream().flatMap(status -> status.defects().stream()).toList();
  }

  WindowStatus getWindowStatus(ControllerState state) {
    Map<Long, StateCommand.WindowCounts> counts = state.getMembership().getWindowCounts();
    return new WindowStatus(
        listStatuses(state).stream().mapToLong(status -> status.windows().open()).sum(),
        counts.values().stream().mapToLong(StateCommand.WindowCounts::complete).sum(),
        counts.values().stream().mapToLong(StateCommand.WindowCounts::incomplete).sum(),
        listRecentSeconds(state),
        DefectSummary.summarizeDefects(state.getRoster(), listDefects(state), getClusterTime()));
  }

  /** An earlier leader's total stays until this one has the shares of as many windows. */
  private List<CollectorStatus.WindowSecond> listRecentSeconds(ControllerState state) {
    Map<Long, CollectorStatus.WindowSecond> seconds =
        new TreeMap<>(state.getMembership().getRecentSeconds());
    recentSeconds.forEach(
        (epochSecond, shares) ->
            seconds.merge(
                epochSecond,
                new CollectorStatus.WindowSecond(
                    epochSecond,
                    shares.values().stream().mapToInt(CollectorStatus.WindowSecond::complete).sum(),
                    shares.values().stream()
                        .mapToInt(CollectorStatus.WindowSecond::incomplete)
                        .sum()),
                (saved, reported) ->
                    reported.complete() + reported.incomplete()
                            < saved.complete() + saved.incomplete()
                        ? saved
                        : reported));
    return seconds.values().stream()
        .skip(Math.max(0, seconds.size() - Membership.RECENT_SECOND_COUNT))
        .toList();
  }

  List<CollectorStatus.WindowSecond> listUnsavedSeconds(ControllerState state) {
    Map<Long, CollectorStatus.WindowSecond> saved = state.getMembership().getRecentSeconds();
    return listRecentSeconds(state).stream()
        .filter(second -> state.hasFormat(5) && !second.equals(saved.get(second.epochSecond())))
        .toList();
  }

  /** Returns how far the latest decided second of the slowest collector lies in the past. */
  Duration measureWindowLag(ControllerState state) {
    Instant now = getClusterTime();
    return state.getMembership().getMap().collectors().stream()
        .filter(
            member ->
                findStatus(state, member).filter(status -> status.windows().open() > 0).isPresent())
        .map(member -> Duration.between(decidedTimes.getOrDefault(member.incarnation(), now), now))
        .reduce(
            latestDecidedAt == null ? Duration.ZERO : Duration.between(latestDecidedAt, now),
            BinaryOperator.maxBy(Comparator.naturalOrder()));
  }

  /** Forgets the collectors and emitters that {@code state} no longer lists. */
  void removeDeparted(ControllerState state) {
    statuses
        .keySet()
        .removeIf(
            incarnation -> state.getMembership().getMap().findCollector(incarnation).isEmpty());
    processedTimes.keySet().retainAll(statuses.keySet());
    decidedTimes.keySet().retainAll(statuses.keySet());
    clockOffsetsMicros.keySet().retainAll(statuses.keySet());
    progressByEmitter
        .keySet()
        .removeIf(emitterId -> state.getRoster().findEntry(emitterId).isEmpty());
  }

  /** Returns a time that purges no emitter whose windows some collector may still judge. */
  Instant getPurgeTime(ControllerState state) {
    List<CollectorStatus> reported = listStatuses(state);
    if (reported.isEmpty()
        || reported.size() < state.getMembership().getMap().collectors().size()) {
      return Instant.EPOCH;
    }
    return reported.stream()
        .flatMap(status -> Stream.ofNullable(status.evictedBeforeMicros()))
        .map(micros -> EpochMicros.toInstant(micros).plus(RosterEntry.RETENTION))
        .reduce(getClusterTime(), BinaryOperator.minBy(Comparator.naturalOrder()));
  }

  /**
   * Includes the events that emitters report as acknowledged and that their owners have not seen.
   */
  List<EmitterProgress> listUnsavedProgress(ControllerState state) {
    Map<Long, Long> reportedCounts = new HashMap<>();
    for (CollectorStatus status : listStatuses(state)) {
      status
          .acknowledgedByEmitter()
          .forEach((emitterId, count) -> reportedCounts.merge(emitterId, count, Math::max));
    }
    List<EmitterProgress> unsaved = new ArrayList<>();
    for (RosterEntry entry : state.getRoster().listEntries()) {
      long emitterId = entry.getEmitterId();
      EventCounts saved = state.getRoster().getSavedEvents(emitterId);
      EmitterProgress progress =
          findProgress(state, emitterId)
              .orElseGet(() -> EmitterProgress.createEmpty(emitterId))
              .toStoredForm(
                  Math.max(saved.acknowledged(), reportedCounts.getOrDefault(emitterId, 0L)));
      if (!EventCounts.of(progress).equals(saved)
          || (progressByEmitter.containsKey(emitterId)
              && state.getRoster().findSavedProgress(emitterId).isEmpty())) {
        unsaved.add(progress);
      }
    }
    return unsaved;
  }

  List<StateCommand.WindowCounts> listUnsavedWindowCounts(ControllerState state) {
    return state.getMembership().getMap().collectors().stream()
        .flatMap(
            member ->
                findStatus(state, member)
                    .map(
                        status ->
                            new StateCommand.WindowCounts(
                                member.incarnation(),
                                status.windows().complete(),
                                status.windows().incomplete()))
                    .stream())
        .filter(
            counts ->
                !counts.equals(state.getMembership().getWindowCounts().get(counts.incarnation())))
        .toList();
  }
}
