package io.raceproof.faulttest.check;

import io.raceproof.faulttest.history.ConflictKeys;
import io.raceproof.faulttest.history.History;
import io.raceproof.faulttest.history.Micros;
import io.raceproof.faulttest.load.ServiceDefinition;
import io.raceproof.protocol.batch.Gap;
import io.raceproof.protocol.cluster.ServicePatterns;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.status.EmitterStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Answers what became of each conflict's events, from the clients' record alone. Immutable. */
public final class HistoryIndex {
  private static final long WINDOW_DEADLINE_MICROS = 15 * Micros.SECOND;

  /** A batch that arrives this close to a deadline may count as timely or as late. */
  private static final long TOLERANCE_MICROS = Micros.SECOND;

  private final History history;
  private final Map<Long, EmitterHistory> emitters;
  private final Map<String, List<SentAccess>> accessesByKey = new HashMap<>();
  private final Map<String, List<History.Observation>> observationsByKey = new HashMap<>();
  private final Map<EmitterHistory, List<Gap>> gaps = new HashMap<>();
  private final Map<String, Long> firstListedMicros = new HashMap<>();

  /**
   * When the real service can have too many patterns to track: its conflicts', and a health
   * check's.
   */
  private final long patternOverflowMicros;

  /** The groups of emitters. All services of the checkout count as one service. */
  private enum Source {
    SYNTHETIC,
    ACCOUNTS,
    CHECKOUT;

    static Source of(History.Conflict conflict) {
      return conflict.kind() == History.Conflict.Kind.PROBE
          ? SYNTHETIC
          : conflict.depth() == 0 ? ACCOUNTS : CHECKOUT;
    }

    static Source of(EmitterHistory emitter) {
      String service = emitter.getOrigin().service();
      return service.equals(ServiceDefinition.ACCOUNTS.name())
          ? ACCOUNTS
          : service.startsWith(ServiceDefinition.CHECKOUT_PREFIX) ? CHECKOUT : SYNTHETIC;
    }
  }

  /** One access of a conflict, and its batch. */
  record SentAccess(long startMicros, History.SentBatch batch) {
    boolean isLate() {
      return batch.forwardedMicros() > getWindowDeadline(startMicros) + TOLERANCE_MICROS;
    }
  }

  public HistoryIndex(History history) {
    this.history = history;
    emitters =
        history.batches().stream()
            .sorted(Comparator.comparingLong(batch -> batch.header().id().sequence()))
            .collect(
                Collectors.groupingBy(
                    batch -> batch.origin().emitterId(),
                    Collectors.collectingAndThen(
                        Collectors.toList(), batches -> new EmitterHistory(batches, history))));
    emitters.values().forEach(emitter -> gaps.put(emitter, emitter.listGaps()));
    for (History.StatusSample sample : history.statusSamples()) {
      sample.emitters().keySet().forEach(id -> firstListedMicros.putIfAbsent(id, sample.micros()));
    }
    patternOverflowMicros =
        history.conflicts().stream()
            .filter(conflict -> Source.of(conflict) == Source.ACCOUNTS)
            .collect(
                Collectors.toMap(History.Conflict::key, History.Conflict::startMicros, Math::min))
            .values()
            .stream()
            .sorted()
            .skip(ServicePatterns.MAX_PATTERN_COUNT - 2)
            .findFirst()
            .orElse(Long.MAX_VALUE);
    history
        .batches()
        .forEach(
            batch ->
                batch
                    .accesses()
                    .forEach(
                        access ->
                            accessesByKey
                                .computeIfAbsent(access.key(), unused -> new ArrayList<>())
                                .add(new SentAccess(access.startMicros(), batch))));
    history
        .observations()
        .forEach(
            observation ->
                ConflictKeys.findKey(observation.finding())
                    .ifPresent(
                        key ->
                            observationsByKey
                                .computeIfAbsent(key, unused -> new ArrayList<>())
                                .add(observation)));
  }

  History getHistory() {
    return history;
  }

  Collection<EmitterHistory> listEmitters() {
    return emitters.values();
  }

  List<History.SentBatch> listBatches(long emitterId) {
    EmitterHistory emitter = emitters.get(emitterId);
    return emitter == null ? List.of() : emitter.getBatches();
  }

  /**
   * Whether the batches around {@code conflict} were acknowledged in time and without gaps, for
   * every emitter that may access its key.
   */
  public boolean isTimely(History.Conflict conflict) {
    long fromMicros = conflict.startMicros() - 2 * Micros.SECOND;
    long throughMicros = conflict.endMicros() + 2 * Micros.SECOND;
    long deadlineMicros = getWindowDeadline(conflict.startMicros()) - TOLERANCE_MICROS;
    long judgedMicros =
        listObservations(conflict).stream()
            .mapToLong(History.Observation::micros)
            .min()
            .orElse(deadlineMicros);
    return emitters.values().stream()
        .filter(
            emitter ->
                isOfService(emitter, conflict)
                    || (Source.of(emitter) == Source.ACCOUNTS
                        && patternOverflowMicros < judgedMicros))
        .allMatch(
            emitter ->
                streamGaps(emitter, fromMicros, throughMicros).findAny().isEmpty()
                    && emitter.wasSealedBy(fromMicros, throughMicros, deadlineMicros));
  }

  /**
   * Whether a listed emitter of the conflict's service lost or delayed the time between its
   * accesses, even if it took no part in them. A wrongly retired emitter does not count.
   */
  boolean hasIncompleteWindow(History.Conflict conflict) {
    long[] times =
        listAccesses(conflict).stream().mapToLong(SentAccess::startMicros).sorted().toArray();
    if (times.length == 0) {
      return false;
    }
    long micros = times[times.length / 2];
    long patternId = KeyPattern.hashPattern(conflict.key());
    return emitters.values().stream()
        .filter(
            emitter ->
                isOfService(emitter, conflict)
                    && !emitter.wasWronglyRetired(conflict.startMicros(), conflict.endMicros())
                    && firstListedMicros.getOrDefault(
                            EmitterStatus.formatId(emitter.getOrigin().emitterId()), Long.MAX_VALUE)
                        < micros)
        .anyMatch(
            emitter ->
                emitter.wasUnsealedAt(micros, getWindowDeadline(micros) + TOLERANCE_MICROS)
                    || streamGaps(emitter, micros, micros)
                        .anyMatch(
                            gap -> gap.allPatterns() || gap.patternIds().contains(patternId)));
  }

  /** Returns the late accesses of {@code conflict}, except those of wrongly retired emitters. */
  List<SentAccess> listAwaitedLateAccesses(History.Conflict conflict) {
    return listAccesses(conflict).stream()
        .filter(SentAccess::isLate)
        .filter(
            access ->
                streamWronglyRetired(conflict)
                    .noneMatch(emitter -> emitter.getOrigin().equals(access.batch().origin())))
        .toList();
  }

  /** Whether an access was never sent, and no wrongly retired emitter can have lost it. */
  boolean lacksAwaitedAccess(History.Conflict conflict) {
    return !wasSentWhole(conflict) && streamWronglyRetired(conflict).findAny().isEmpty();
  }

  private Stream<EmitterHistory> streamWronglyRetired(History.Conflict conflict) {
    return emitters.values().stream()
        .filter(
            emitter ->
                isOfService(emitter, conflict)
                    && emitter.wasWronglyRetired(conflict.startMicros(), conflict.endMicros()));
  }

  List<SentAccess> listAccesses(History.Conflict conflict) {

    return accessesByKey.getOrDefault(conflict.key(), List.of()).stream()
        .filter(
            access ->
                access.startMicros >= conflict.startMicros() - TOLERANCE_MICROS
                    && access.startMicros <= conflict.endMicros() + TOLERANCE_MICROS)
        .toList();
  }

  /** Whether no emitter sampled out or dropped an access of {@code conflict}. */
  boolean wasSentWhole(History.Conflict conflict) {
    return listAccesses(conflict).size() >= conflict.getExpectedAccessCount();
  }

  /** Whether an access of {@code conflict} never reached a collector, or reached it late. */
  public boolean isIncomplete(History.Conflict conflict) {
    return !wasSentWhole(conflict) || listAccesses(conflict).stream().anyMatch(SentAccess::isLate);
  }

  /**
   * Returns the findings seen on the conflict's key from its start until the key's next conflict.
   */
  List<History.Observation> listObservations(History.Conflict conflict) {
    long nextMicros =
        conflict.kind() == History.Conflict.Kind.PROBE
            ? Long.MAX_VALUE
            : history.conflicts().stream()
                .filter(
                    other ->
                        other.key().equals(conflict.key())
                            && other.startMicros() > conflict.startMicros())
                .mapToLong(History.Conflict::startMicros)
                .min()
                .orElse(Long.MAX_VALUE);
    return observationsByKey.getOrDefault(conflict.key(), List.of()).stream()
        .filter(
            observation ->
                observation.micros() >= conflict.startMicros() && observation.micros() < nextMicros)
        .toList();
  }

  /**
   * Returns the time from the conflict's end until the API showed its report or, for a view
   * counter, its anomaly.
   */
  public Optional<Duration> findReportTime(History.Conflict conflict) {
    return listObservations(conflict).stream()
        .filter(observation -> observation.finding().state() == getReproducedState(conflict))
        .findFirst()
        .map(
            observation -> Duration.ofMillis((observation.micros() - conflict.endMicros()) / 1000));
  }

  static FindingState getReproducedState(History.Conflict conflict) {
    return ConflictKeys.isViewKey(conflict.key()) ? FindingState.ANOMALY : FindingState.CONFIRMED;
  }

  static String describeBatch(History.SentBatch batch) {
    return "batch "
        + batch.header().id().sequence()
        + " of "
        + EmitterHistory.describeOrigin(batch.origin());
  }

  /** Names a time, and the latest fault that had started shortly after it. */
  String describeTime(long micros) {
    return Micros.formatTime(micros)
        + history.faults().stream()
            .filter(fault -> fault.startMicros() <= micros + 3 * Micros.SECOND)
            .reduce((earlier, later) -> later)
            .map(
                fault ->
                    String.format(
                        Locale.ROOT,
                        " (%+.1f s from %s %s)",
                        (micros - fault.startMicros()) / 1e6,
                        fault.kind(),
                        fault.detail()))
            .orElse("");
  }

  private static long getWindowDeadline(long micros) {
    return (micros / Micros.SECOND + 1) * Micros.SECOND + WINDOW_DEADLINE_MICROS;
  }

  private Stream<Gap> streamGaps(EmitterHistory emitter, long fromMicros, long throughMicros) {
    return gaps.getOrDefault(emitter, List.of()).stream()
        .filter(gap -> gap.startMicros() <= throughMicros && gap.endMicros() >= fromMicros);
  }

  private static boolean isOfService(EmitterHistory emitter, History.Conflict conflict) {
    return Source.of(emitter) == Source.of(conflict);
  }
}
