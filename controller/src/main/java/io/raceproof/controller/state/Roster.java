package io.raceproof.controller.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.raceproof.protocol.cluster.DeployedBuild;
import io.raceproof.protocol.cluster.EmitterProgress;
import io.raceproof.protocol.cluster.EmitterRegistration;
import io.raceproof.protocol.cluster.Retirement;
import io.raceproof.protocol.cluster.RosterEntry;
import io.raceproof.protocol.cluster.ServicePatterns;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.status.EventCounts;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * The emitters that windows wait for. {@link RosterEntry} defines their transitions. A retired
 * emitter stays listed for {@link RosterEntry#RETENTION}; after that only its event counts remain,
 * in a total.
 */
@Stored
public final class Roster {

  private static final int MAX_TOMBSTONE_COUNT = 10_000;
  private static final int MAX_REVOCATION_COUNT = 4096;

  /** Covers the time until an emitter's owner has read the roster that revives it. */
  private static final long ROSTER_DELAY_MICROS = 1_000_000;

  /** The time in which windows did not wait for an emitter, because it was wrongly retired. */
  public record Revocation(Origin origin, long startMicros, long endMicros) {}

  private final Map<Long, RosterEntry> entries = new LinkedHashMap<>();
  private final SortedMap<String, TreeSet<Long>> patternIds = new TreeMap<>();
  private final SortedMap<Long, EmitterProgress> savedProgress = new TreeMap<>();

  /** The shares of {@code purgedEvents} of the emitters that may return, oldest first. */
  private final Map<Long, EmitterProgress> tombstones = new LinkedHashMap<>();

  /** The retirements of purged emitters, oldest first. They refute outdated registrations. */
  private final Map<Long, Retirement> purgedRetirements = new LinkedHashMap<>();

  /** Oldest first. */
  private final List<Revocation> revocations = new ArrayList<>();

  /** By service, the build of its last purged emitter, oldest first. */
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  private final Map<String, String> purgedBuilds = new LinkedHashMap<>();

  private long purgedThroughMicros;
  private EventCounts purgedEvents = EventCounts.ZERO;
  private long version;

  public long getVersion() {
    return version;
  }

  public Collection<RosterEntry> listEntries() {
    return Collections.unmodifiableCollection(entries.values());
  }

  /** Returns, by service, the last of its {@link #listDeployedBuilds}. */
  public Map<String, String> getDeployedDigests() {
    Map<String, String> digests = new HashMap<>();
    listDeployedBuilds().forEach(build -> digests.put(build.service(), build.buildDigest()));
    return digests;
  }

  /**
   * Lists the live emitters' builds in the order of their first start. A service without a live
   * emitter has the build that ended last, because a restart or a scale to zero deploys nothing.
   */
  public List<DeployedBuild> listDeployedBuilds() {
    List<DeployedBuild> builds =
        listEntries().stream()
            .filter(entry -> entry.getState() == RosterEntry.State.LIVE)
            .map(RosterEntry::registration)
            .sorted(Comparator.comparingLong(EmitterRegistration::startMicros))
            .map(emitter -> DeployedBuild.of(emitter.origin()))
            .distinct()
            .collect(Collectors.toCollection(ArrayList::new));
    Map<String, String> endedBuilds = new LinkedHashMap<>(purgedBuilds);
    putLastBuilds(listEntries(), endedBuilds);
    builds.forEach(live -> endedBuilds.remove(live.service()));
    endedBuilds.forEach((service, digest) -> builds.add(new DeployedBuild(service, digest)));
    return builds;
  }

  /** Puts, for each service, the build of the one of {@code emitters} that was retired last. */
  private static void putLastBuilds(
      Collection<RosterEntry> emitters, Map<String, String> buildsByService) {
    emitters.stream()
        .filter(entry -> entry.retirement() != null)
        .sorted(
            Comparator.comparingLong(
                entry -> Objects.requireNonNull(entry.retirement()).atMicros()))
        .map(entry -> entry.registration().origin())
        .forEach(
            origin -> {
              buildsByService.remove(origin.service());
              buildsByService.put(origin.service(), origin.buildDigest());
            });
  }

  /**
   * Retired instances count if they ran one build together, because a deploy stops them in turn.
   */
  public boolean hasSeveralInstances(String service) {
    List<RosterEntry> instances =
        listEntries().stream()
            .filter(entry -> entry.registration().origin().service().equals(service))
            .sorted(Comparator.comparingLong(entry -> entry.registration().startMicros()))
            .toList();
    Map<String, Long> endMicrosByBuild = new HashMap<>();
    for (RosterEntry instance : instances) {
      Retirement retirement = instance.retirement();
      Long previousEndMicros =
          endMicrosByBuild.put(
              instance.registration().origin().buildDigest(),
              retirement == null ? Long.MAX_VALUE : retirement.atMicros());
      if (previousEndMicros != null && previousEndMicros > instance.registration().startMicros()) {
        return true;
      }
    }
    return instances.stream().filter(entry -> entry.getState() == RosterEntry.State.LIVE).count()
        > 1;
  }

  /** Returns, for each listed service, how long it has had no live emitter at {@code now}. */
  public Map<String, Duration> getDowntimes(Instant now) {
    Map<String, Duration> downtimes = new HashMap<>();
    for (RosterEntry entry : listEntries()) {
      Retirement retirement = entry.retirement();
      downtimes.merge(
          entry.registration().origin().service(),
          retirement == null
              ? Duration.ZERO
              : Duration.of(EpochMicros.of(now) - retirement.atMicros(), ChronoUnit.MICROS),
          BinaryOperator.minBy(Comparator.naturalOrder()));
    }
    return downtimes;
  }

  public List<Revocation> listRevocations() {
    return Collections.unmodifiableList(revocations);
  }

  public Optional<RosterEntry> findEntry(long emitterId) {
    return Optional.ofNullable(entries.get(emitterId));
  }

  public Optional<EmitterProgress> findSavedProgress(long emitterId) {
    return Optional.ofNullable(savedProgress.get(emitterId));
  }

  public EventCounts getSavedEvents(long emitterId) {
    return findSavedProgress(emitterId).map(EventCounts::of).orElse(EventCounts.ZERO);
  }

  /** Returns the latest time at which a purged emitter may have run, or 0. */
  public long getPurgedThroughMicros() {
    return purgedThroughMicros;
  }

  public EventCounts getPurgedEvents() {
    return purgedEvents;
  }

  public Set<Long> getPatternIds(String service) {
    Set<Long> ids = patternIds.get(service);
    return ids == null ? Set.of() : Set.copyOf(ids);
  }

  /** Returns the services that have consumed messages, each with only its destinations. */
  public List<ServicePatterns> listConsumers() {
    return patternIds.entrySet().stream()
        .map(known -> new ServicePatterns(known.getKey(), known.getValue()).selectDestinations())
        .filter(consumer -> !consumer.patternIds().isEmpty())
        .toList();
  }

  public boolean mayAccessAnyPattern(String service) {
    return ServicePatterns.mayAccessAny(patternIds.getOrDefault(service, new TreeSet<>()));
  }

  /** Whether applying {@code update} would change the roster. */
  public boolean isChangedBy(StateCommand.UpdateRoster update) {
    return update.registrations().stream().anyMatch(this::isNewEmitter)
        || listTransitions(update).stream()
            .anyMatch(transition -> findResult(transition).isPresent())
        || update.patterns().stream()
            .anyMatch(
                patterns -> !getPatternIds(patterns.service()).containsAll(patterns.patternIds()));
  }

  void applyUpdate(StateCommand.UpdateRoster update) {
    Map<Long, Retirement> revocable = new LinkedHashMap<>();
    for (EmitterRegistration registration : update.registrations()) {
      long emitterId = registration.origin().emitterId();
      findEntry(emitterId)
          .map(RosterEntry::retirement)
          .or(() -> Optional.ofNullable(purgedRetirements.get(emitterId)))
          .ifPresent(retirement -> revocable.put(emitterId, retirement));
    }
    update.registrations().forEach(this::registerEmitter);
    listTransitions(update).forEach(this::applyTransition);
    if (update.clusterMicros() != 0) {
      revocable.values().forEach(retirement -> addIfRevoked(retirement, update.clusterMicros()));
    }
    for (ServicePatterns patterns : update.patterns()) {
      patternIds
          .computeIfAbsent(patterns.service(), service -> new TreeSet<>())
          .addAll(patterns.patternIds());
    }
    version++;
  }

  /** Counts the events that either {@code progress} or the saved one has as analyzed. */
  void mergeProgress(EmitterProgress progress) {
    if (entries.containsKey(progress.emitterId())) {
      savedProgress.merge(progress.emitterId(), progress, EmitterProgress::mergeWith);
    }
  }

  void saveProgress(
      List<EmitterProgress> updates, Instant now, boolean upgraded, boolean hasFormat5) {
    for (EmitterProgress progress : updates) {
      if (hasFormat5) {
        // The leader may have read the saved progress before a backup's was merged into it.
        mergeProgress(progress);
      } else if (entries.containsKey(progress.emitterId())) {
        savedProgress.put(progress.emitterId(), progress);
      }
    }
    long cutoffMicros = EpochMicros.of(now.minus(RosterEntry.RETENTION));
    List<RosterEntry> expired =
        entries.values().stream()
            .filter(
                entry -> entry.retirement() != null && entry.retirement().atMicros() < cutoffMicros)
            .toList();
    if (!expired.isEmpty()) {
      if (upgraded) {
        expired.forEach(entry -> rememberRetirement(Objects.requireNonNull(entry.retirement())));
      }
      if (hasFormat5) {
        putLastBuilds(expired, purgedBuilds);
        while (purgedBuilds.size() > MAX_TOMBSTONE_COUNT) {
          purgedBuilds.remove(purgedBuilds.keySet().iterator().next());
        }
      }
      expired.forEach(this::purgeEntry);
      patternIds
          .keySet()
          .retainAll(
              entries.values().stream()
                  .map(entry -> entry.registration().origin().service())
                  .collect(Collectors.toSet()));
      version++;
    }
  }

  private void addIfRevoked(Retirement retirement, long clusterMicros) {
    RosterEntry entry = entries.get(retirement.emitterId());
    if (entry != null && entry.getState() == RosterEntry.State.LIVE) {
      revocations.add(
          new Revocation(
              entry.registration().origin(),
              retirement.getEndMicros(),
              Math.max(clusterMicros, entry.registration().aliveMicros()) + ROSTER_DELAY_MICROS));
    }
    if (revocations.size() > MAX_REVOCATION_COUNT) {
      revocations.remove(0);
    }
  }

  private void rememberRetirement(Retirement retirement) {
    purgedThroughMicros = Math.max(purgedThroughMicros, retirement.getEndMicros());
    purgedRetirements.put(retirement.emitterId(), retirement);
    if (purgedRetirements.size() > MAX_TOMBSTONE_COUNT) {
      purgedRetirements.remove(purgedRetirements.keySet().iterator().next());
    }
  }

  /** A purged emitter is new again only with a sign of life that revokes its retirement. */
  private boolean isNewEmitter(EmitterRegistration registration) {
    long emitterId = registration.origin().emitterId();
    return !entries.containsKey(emitterId)
        && new RosterEntry(registration, purgedRetirements.get(emitterId))
                .applySignOfLife(registration.aliveMicros())
                .getState()
            == RosterEntry.State.LIVE;
  }

  private void purgeEntry(RosterEntry entry) {
    entries.remove(entry.getEmitterId());
    EmitterProgress progress = savedProgress.remove(entry.getEmitterId());
    if (progress == null) {
      return;
    }
    purgedEvents = purgedEvents.plus(EventCounts.of(progress));
    if (entry.getState() == RosterEntry.State.PRESUMED_DEAD) {
      tombstones.put(entry.getEmitterId(), progress);
    }
    if (tombstones.size() > MAX_TOMBSTONE_COUNT) {
      tombstones.remove(tombstones.keySet().iterator().next());
    }
  }

  /** Of two emitters with one instance id, the later start is evidence of the other's death. */
  private void registerEmitter(EmitterRegistration added) {
    Origin origin = added.origin();
    if (!isNewEmitter(added)) {
      return;
    }
    purgedRetirements.remove(origin.emitterId());
    EmitterProgress progress = tombstones.remove(origin.emitterId());
    if (progress != null) {
      savedProgress.put(origin.emitterId(), progress);
      purgedEvents = purgedEvents.minus(EventCounts.of(progress));
    }
    List<EmitterRegistration> sameInstance =
        entries.values().stream()
            .map(RosterEntry::registration)
            .filter(
                other ->
                    other.origin().instanceId().equals(origin.instanceId())
                        && other.origin().service().equals(origin.service()))
            .toList();
    entries.put(origin.emitterId(), new RosterEntry(added, null));
    for (EmitterRegistration other : sameInstance) {
      if (other.startMicros() != added.startMicros()) {
        EmitterRegistration earlier = other.startMicros() < added.startMicros() ? other : added;
        applyTransition(
            Transition.of(
                new Retirement(
                    earlier.origin().emitterId(),
                    Retirement.Cause.SUCCESSOR,
                    Math.max(other.startMicros(), added.startMicros()))));
      }
    }
  }

  private void applyTransition(Transition transition) {
    findResult(transition).ifPresent(entry -> entries.put(transition.emitterId, entry));
  }

  /** Returns empty if {@code transition} changes nothing. */
  private Optional<RosterEntry> findResult(Transition transition) {
    return findEntry(transition.emitterId)
        .map(transition.function)
        .filter(result -> !result.equals(entries.get(transition.emitterId)));
  }

  private static List<Transition> listTransitions(StateCommand.UpdateRoster update) {
    List<Transition> transitions = new ArrayList<>();
    for (StateCommand.ProbeAnswer answer : update.answers()) {
      transitions.add(
          new Transition(
              answer.emitterId(), entry -> entry.applyProbeAnswer(answer.collectorId())));
    }
    update.retirements().stream().map(Transition::of).forEach(transitions::add);
    for (EmitterRegistration registration : update.registrations()) {
      transitions.add(
          new Transition(
              registration.origin().emitterId(),
              entry -> entry.applySignOfLife(registration.aliveMicros())));
    }
    return transitions;
  }

  private record Transition(long emitterId, UnaryOperator<RosterEntry> function) {
    static Transition of(Retirement retirement) {
      return new Transition(retirement.emitterId(), entry -> entry.applyRetirement(retirement));
    }
  }
}
