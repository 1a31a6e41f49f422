package io.raceproof.controller.state;

import io.raceproof.protocol.cluster.EmitterProgress;
import io.raceproof.protocol.cluster.EmitterRegistration;
import io.raceproof.protocol.cluster.Retirement;
import io.raceproof.protocol.cluster.RosterEntry;
import io.raceproof.protocol.cluster.ServicePatterns;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.status.EventCounts;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The emitters that windows wait for. A retired emitter stays listed for {@link #RETENTION}; after
 * that only its event counts remain, in a total.
 */
@Stored
public final class Roster {

  private static final Duration RETENTION = Duration.ofMinutes(10);

  private final Map<Long, RosterEntry> entries = new LinkedHashMap<>();
  private final SortedMap<String, TreeSet<Long>> patternIds = new TreeMap<>();
  private final SortedMap<Long, EmitterProgress> savedProgress = new TreeMap<>();
  private EventCounts purgedEvents = EventCounts.ZERO;
  private long version;

  public long getVersion() {
    return version;
  }

  public Collection<RosterEntry> listEntries() {
    return Collections.unmodifiableCollection(entries.values());
  }

  public Optional<RosterEntry> findEntry(long emitterId) {
    return Optional.ofNullable(entries.get(emitterId));
  }

  public Optional<EmitterProgress> findSavedProgress(long emitterId) {
    return Optional.ofNullable(savedProgress.get(emitterId));
  }

  public EventCounts getPurgedEvents() {
    return purgedEvents;
  }

  public Set<Long> getPatternIds(String service) {
    Set<Long> ids = patternIds.get(service);
    return ids == null ? Set.of() : Set.copyOf(ids);
  }

  /** Whether applying {@code update} would change the roster. */
  public boolean isChangedBy(StateCommand.UpdateRoster update) {
    return update.registrations().stream()
            .anyMatch(registration -> !entries.containsKey(registration.origin().emitterId()))
        || update.retirements().stream().anyMatch(this::isNewRetirement)
        || update.patterns().stream()
            .anyMatch(
                patterns -> !getPatternIds(patterns.service()).containsAll(patterns.patternIds()));
  }

  void applyUpdate(StateCommand.UpdateRoster update) {
    update.registrations().forEach(this::registerEmitter);
    update.retirements().forEach(this::retireEmitter);
    for (ServicePatterns patterns : update.patterns()) {
      patternIds
          .computeIfAbsent(patterns.service(), service -> new TreeSet<>())
          .addAll(patterns.patternIds());
    }
    version++;
  }

  void saveProgress(List<EmitterProgress> updates, Instant now) {
    for (EmitterProgress progress : updates) {
      if (entries.containsKey(progress.emitterId())) {
        savedProgress.put(progress.emitterId(), progress);
      }
    }
    long cutoffMicros = EpochMicros.of(now.minus(RETENTION));
    if (entries
        .values()
        .removeIf(
            entry -> entry.retirement() != null && entry.retirement().atMicros() < cutoffMicros)) {
      for (EmitterProgress progress : savedProgress.values()) {
        if (!entries.containsKey(progress.emitterId())) {
          purgedEvents = purgedEvents.plus(EventCounts.of(progress));
        }
      }
      savedProgress.keySet().retainAll(entries.keySet());
      patternIds
          .keySet()
          .retainAll(
              entries.values().stream()
                  .map(entry -> entry.registration().origin().service())
                  .collect(Collectors.toSet()));
      version++;
    }
  }

  /** Of two emitters with one instance id, the later start is evidence of the other's death. */
  private void registerEmitter(EmitterRegistration added) {
    Origin origin = added.origin();
    if (entries.containsKey(origin.emitterId())) {
      return;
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
        retireEmitter(
            new Retirement(
                earlier.origin().emitterId(),
                Retirement.Cause.SUCCESSOR,
                Math.max(other.startMicros(), added.startMicros())));
      }
    }
  }

  private void retireEmitter(Retirement retirement) {
    if (isNewRetirement(retirement)) {
      entries.computeIfPresent(
          retirement.emitterId(), (id, entry) -> new RosterEntry(entry.registration(), retirement));
    }
  }

  /** A final seal replaces any other evidence, because it proves that nothing was lost. */
  private boolean isNewRetirement(Retirement retirement) {
    RosterEntry entry = entries.get(retirement.emitterId());
    return entry != null
        && (entry.retirement() == null
            || (retirement.cause() == Retirement.Cause.SHUTDOWN
                && entry.retirement().cause() != Retirement.Cause.SHUTDOWN));
  }
}
