package io.raceproof.analysis.window;

import io.raceproof.protocol.cluster.EmitterProgress;
import io.raceproof.protocol.cluster.RosterEntry;
import io.raceproof.protocol.cluster.ServicePatterns;
import io.raceproof.protocol.cluster.WindowDefect;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.witness.MissingEvidence;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Aggregates the seals of the emitters that one collector owns under one map epoch. It starts
 * empty, so a receipt that has not been replayed yet shows as a defect, never as completeness. Not
 * thread-safe.
 */
public final class SealAggregator {
  private static final int MAX_DEFECT_COUNT = 64;

  /** An emitter this far behind stops holding up the windows of unrelated patterns. */
  private static final long SILENCE_MICROS = 3_000_000;

  private final long deadlineMicros;
  private final Map<Long, EmitterTimeline> timelines = new LinkedHashMap<>();
  private final Map<String, Set<Long>> servicePatternIds = new LinkedHashMap<>();
  private final Map<String, Set<Long>> rosterPatternIds = new HashMap<>();
  private Set<Long> rosterIds = Set.of();
  private long rosterReadMicros;
  private long evictedBeforeMicros;

  public SealAggregator(long deadlineMicros) {
    this.deadlineMicros = deadlineMicros;
  }

  public void addReceipt(BatchReceipt receipt) {
    getTimeline(receipt.header().id().emitterId()).addReceipt(receipt);
  }

  public void setRoster(List<RosterEntry> roster, List<ServicePatterns> patterns) {
    for (ServicePatterns known : patterns) {
      rosterPatternIds.put(known.service(), known.patternIds());
      getPatternIds(known.service()).addAll(known.patternIds());
    }
    rosterIds = new HashSet<>();
    for (RosterEntry entry : roster) {
      Origin origin = entry.registration().origin();
      rosterIds.add(origin.emitterId());
      getTimeline(origin.emitterId()).setRosterEntry(entry, getPatternIds(origin.service()));
    }
  }

  /** Records that the roster was current at {@code readMicros}. No later time is covered. */
  public void confirmRoster(long readMicros) {
    rosterReadMicros = readMicros;
  }

  /**
   * Returns the earliest seal among the emitters that are not silent, at most {@code
   * processedMicros}: the receive time through which all collectors have delivered their receipts.
   * A retired emitter counts too, so that its next seal can revoke a wrong retirement in time.
   */
  public long getSealedThroughMicros(long processedMicros) {
    long sealedMicros = processedMicros;
    for (EmitterTimeline timeline : timelines.values()) {
      long micros = timeline.getSealedThroughMicros();
      if (micros < sealedMicros
          && micros > processedMicros - SILENCE_MICROS
          && !timeline.hasShutDown()) {
        sealedMicros = micros;
      }
    }
    return sealedMicros;
  }

  /**
   * Copies the state of the emitters that may have a defect. Any thread can then compute the
   * coverage, once.
   */
  public Supplier<Coverage> snapshotCoverage(long fromMicros, long processedMicros) {
    long throughMicros = Math.min(rosterReadMicros, getSealedThroughMicros(processedMicros));
    List<WindowDefect> defects = new ArrayList<>();
    if (fromMicros < evictedBeforeMicros) {
      defects.add(
          new WindowDefect(
              new MissingEvidence(
                  MissingEvidence.Cause.EVICTED,
                  0,
                  -1,
                  -1,
                  "the windows are older than the log's retention"),
              fromMicros,
              evictedBeforeMicros - 1,
              WindowDefect.Scope.ALL,
              Set.of(),
              true));
    }
    List<EmitterTimeline> copies =
        timelines.values().stream()
            .filter(timeline -> !timeline.isCertainlyComplete(fromMicros, throughMicros))
            .map(EmitterTimeline::new)
            .toList();
    return () -> {
      for (EmitterTimeline timeline : copies) {
        timeline.listDefects(fromMicros).stream()
            .filter(defect -> defect.startMicros() < throughMicros)
            .forEach(defects::add);
      }
      return new Coverage(
          fromMicros, throughMicros, DefectList.compactDefects(defects, MAX_DEFECT_COUNT));
    };
  }

  /** Forgets the time before {@code micros}, and the emitters that left the roster before it. */
  public void evictBefore(long micros) {
    evictedBeforeMicros = Math.max(evictedBeforeMicros, micros);
    timelines
        .entrySet()
        .removeIf(
            entry ->
                !rosterIds.contains(entry.getKey())
                    && entry.getValue().getLastReceivedMicros() < micros);
    timelines.values().forEach(timeline -> timeline.removeBefore(micros));
  }

  public long getEvictedBeforeMicros() {
    return evictedBeforeMicros;
  }

  public List<EmitterProgress> listProgress() {
    return timelines.values().stream()
        .map(EmitterTimeline::findProgress)
        .filter(Objects::nonNull)
        .toList();
  }

  /** Returns the entries that seals have changed: shutdowns, and revoked retirements. */
  public List<RosterEntry> listChangedEntries() {
    List<RosterEntry> changed = new ArrayList<>();
    for (EmitterTimeline timeline : timelines.values()) {
      RosterEntry entry = timeline.findCurrentEntry();
      if (entry != null && !entry.equals(timeline.findRosterEntry())) {
        changed.add(entry);
      }
    }
    return changed;
  }

  /** Returns the patterns that receipts revealed and the roster lacks. */
  public List<ServicePatterns> listNewPatterns() {
    List<ServicePatterns> patterns = new ArrayList<>();
    servicePatternIds.forEach(
        (service, ids) -> {
          Set<Long> known = rosterPatternIds.getOrDefault(service, Set.of());
          if (ids.size() > known.size()) {
            patterns.add(
                new ServicePatterns(
                    service,
                    ids.stream().filter(id -> !known.contains(id)).collect(Collectors.toSet())));
          }
        });
    return patterns;
  }

  private EmitterTimeline getTimeline(long emitterId) {
    return timelines.computeIfAbsent(emitterId, id -> new EmitterTimeline(id, deadlineMicros));
  }

  private Set<Long> getPatternIds(String service) {
    return servicePatternIds.computeIfAbsent(service, unused -> new HashSet<>());
  }
}
