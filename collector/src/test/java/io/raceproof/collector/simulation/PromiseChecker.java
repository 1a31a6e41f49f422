package io.raceproof.collector.simulation;

import io.raceproof.analysis.window.Windows;
import io.raceproof.protocol.batch.Batch;
import io.raceproof.protocol.batch.BatchId;
import io.raceproof.protocol.batch.Gap;
import io.raceproof.protocol.cluster.Retirement;
import io.raceproof.protocol.cluster.RosterEntry;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.status.EmitterStatus;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.Witness;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Checks a finished {@link History}, event by event, against the promises of durability,
 * completeness and open loss.
 */
final class PromiseChecker {
  static final String DURABILITY = "durability";
  static final String COMPLETENESS = "completeness";
  static final String OPEN_LOSS = "open loss";
  private static final int RACE_EVENT_COUNT = 10;
  private static final long DEADLINE_MICROS = SimulatedCluster.SETTINGS.getWindowDeadlineMicros();

  /** Collectors judge lateness on their own clocks. */
  private static final long CLOCK_ERROR_MICROS = FaultInjector.MAX_CLOCK_JUMP_MICROS;

  private final SimulatedCluster cluster;
  private final History history;
  private final Map<EventId, History.SentBatch> batchesByEvent = new HashMap<>();
  private final Map<Long, Set<String>> servicesByPattern = new HashMap<>();
  private final Map<Long, List<Event>> eventsByTrace;

  private final Map<Long, List<History.SentBatch>> batchesByEmitter;
  private final Map<Long, List<Event>> eventsByEmitter;
  private final SortedMap<Long, List<Event>> eventsByWindow;

  PromiseChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.history = cluster.history;
    history
        .batches
        .values()
        .forEach(
            sent ->
                sent.batch
                    .decodeEvents()
                    .forEach(event -> batchesByEvent.put(event.getId(), sent)));
    for (Event event : history.emittedEvents) {
      event
          .accesses()
          .forEach(
              access ->
                  servicesByPattern
                      .computeIfAbsent(
                          KeyPattern.hashPattern(access.resource().key()),
                          unused -> new HashSet<>())
                      .add(event.origin().service()));
    }
    batchesByEmitter =
        history.batches.values().stream()
            .collect(Collectors.groupingBy(sent -> sent.batch.header().id().emitterId()));
    eventsByEmitter =
        history.emittedEvents.stream()
            .collect(Collectors.groupingBy(event -> event.origin().emitterId()));
    eventsByWindow =
        history.emittedEvents.stream()
            .collect(
                Collectors.groupingBy(
                    event -> Windows.getStart(event.position().startMicros()),
                    TreeMap::new,
                    Collectors.toList()));
    eventsByTrace =
        history.emittedEvents.stream()
            .collect(Collectors.groupingBy(event -> event.position().traceId()));
  }

  /** Called at the instant at which a collector acknowledges {@code batch}. */
  static void checkAcknowledgement(SimulatedCluster cluster, Batch batch) {
    long copyCount =
        cluster.collectors.stream()
            .filter(collector -> collector.hasEverSynced(batch))
            .limit(2)
            .count();
    if (copyCount < 2) {
      cluster.history.violations.add(
          DURABILITY
              + ": "
              + batch.header().id()
              + " was acknowledged with "
              + copyCount
              + " synced copies");
    }
  }

  void checkHistory(List<Workload.Race> races) {
    races.forEach(this::checkRaceIsAnalyzed);
    history.candidates.stream()
        .filter(candidate -> candidate.missingEvidence().isEmpty())
        .forEach(this::checkCandidateIsComplete);
    cluster.emitters.forEach(this::checkLossIsOpen);
  }

  private void checkRaceIsAnalyzed(Workload.Race race) {
    List<Event> events =
        race.traceIds().stream()
            .flatMap(id -> eventsByTrace.getOrDefault(id, List.of()).stream())
            .toList();
    long timelyMicros =
        race.startMicros() + DEADLINE_MICROS - CLOCK_ERROR_MICROS - EventQueue.SECOND;
    if (events.size() < RACE_EVENT_COUNT
        || !events.stream()
            .allMatch(
                event -> findBatch(event).filter(History.SentBatch::isAcknowledged).isPresent())) {
      return;
    }
    List<Candidate> candidates =
        history.candidates.stream()
            .filter(candidate -> candidate.witness().keyHash() == race.keyHash())
            .toList();
    if (candidates.isEmpty()) {
      reportViolation(
          DURABILITY,
          "the acknowledged race at " + formatTime(race.startMicros()) + " has no candidate");
    } else if (isEverythingAcknowledged(race.startMicros() + 4 * EventQueue.SECOND, timelyMicros)
        && candidates.stream().noneMatch(candidate -> candidate.missingEvidence().isEmpty())) {
      reportViolation(
          DURABILITY,
          "the race at "
              + formatTime(race.startMicros())
              + " was acknowledged in time but lacks "
              + candidates.get(0).missingEvidence());
    }
  }

  /**
   * Whether every emitter had sealed {@code sealMicros} in batches acknowledged before {@code
   * timelyMicros}.
   */
  private boolean isEverythingAcknowledged(long sealMicros, long timelyMicros) {
    return cluster.emitters.stream()
        .filter(emitter -> emitter.startMicros < sealMicros)
        .allMatch(
            emitter -> {
              for (long sequence = 0; ; sequence++) {
                History.SentBatch sent =
                    history.batches.get(new BatchId(emitter.origin.emitterId(), sequence));
                if (sent == null
                    || sent.acknowledgedMicros >= timelyMicros
                    || !sent.batch.header().gaps().isEmpty()) {
                  return findRetirement(emitter)
                      .filter(
                          retirement -> retirement.atMicros() < sealMicros - 8 * EventQueue.SECOND)
                      .isPresent();
                }
                if (sent.batch.header().seal().last()
                    || sent.batch.header().seal().throughMicros() >= sealMicros) {
                  return true;
                }
              }
            });
  }

  private void checkCandidateIsComplete(Candidate candidate) {
    Witness witness = candidate.witness();
    Set<String> services = servicesByPattern.get(witness.signature().patternId());
    for (EventId access : List.of(witness.first(), witness.second())) {
      if (!candidate
          .findTrace(access.traceId())
          .equals(Optional.of(new Trace(access.traceId(), eventsByTrace.get(access.traceId()))))) {
        reportViolation(
            COMPLETENESS,
            "the complete candidate at "
                + formatTime(witness.startMicros())
                + " differs from the emitted trace");
      }
    }
    for (Event event :
        eventsByWindow
            .subMap(Windows.getStart(witness.startMicros()), witness.endMicros() + 1)
            .values()
            .stream()
            .flatMap(List::stream)
            .toList()) {
      long windowEndMicros = Windows.getEnd(event.position().startMicros());
      long deadlineMicros = windowEndMicros + DEADLINE_MICROS + CLOCK_ERROR_MICROS;
      if (!event.accesses().isEmpty()
          && services.contains(event.origin().service())
          && cluster.controller.getSignOfLifeReportMicros(event.origin().emitterId(), 0)
              < windowEndMicros - CLOCK_ERROR_MICROS
          && findBatch(event).filter(sent -> sent.firstDeliveredMicros <= deadlineMicros).isEmpty()
          && !isInFlightOnAnotherKey(event, witness, deadlineMicros)
          && !isHiddenByOperator(event)) {
        reportViolation(
            COMPLETENESS,
            "the candidate at "
                + formatTime(witness.startMicros())
                + " is complete, but an access of "
                + event.origin().instanceId()
                + " is missing or late");
      }
    }
  }

  /**
   * An access holds only its own key open if a seal delivered by {@code deadlineMicros} lists it.
   */
  private boolean isInFlightOnAnotherKey(Event event, Witness witness, long deadlineMicros) {
    long keyHash = event.accesses().get(0).resource().hashKey();
    return keyHash != witness.keyHash()
        && batchesByEmitter.getOrDefault(event.origin().emitterId(), List.of()).stream()
            .filter(sent -> sent.firstDeliveredMicros <= deadlineMicros)
            .flatMap(sent -> sent.batch.header().seal().inFlight().stream())
            .anyMatch(
                access ->
                    access.keyHash() == keyHash
                        && access.startMicros() <= event.position().startMicros());
  }

  /**
   * Windows cannot wait for an emitter from an operator's wrong retirement until a collector has
   * reported a later batch.
   */
  private boolean isHiddenByOperator(Event event) {
    long micros = event.position().startMicros();
    return cluster.emitters.stream()
        .filter(emitter -> emitter.origin.equals(event.origin()))
        .flatMap(emitter -> emitter.operatorRetirementMicros.stream())
        .anyMatch(
            retiredMicros ->
                retiredMicros < micros
                    && cluster.controller.getSignOfLifeReportMicros(
                            event.origin().emitterId(),
                            new Retirement(0, Retirement.Cause.OPERATOR, retiredMicros)
                                .getEndMicros())
                        >= Windows.getEnd(micros) - CLOCK_ERROR_MICROS);
  }

  private void checkLossIsOpen(SimulatedEmitter emitter) {
    long emitterId = emitter.origin.emitterId();
    if (!emitter.process.isAlive() && !emitter.session.isFinished()) {
      if (cluster.controller.findRosterEntry(emitterId).isPresent()
          && findRetirement(emitter).isEmpty()
          && (isDeathObservable(emitter) || !hasAlert(emitterId))) {
        reportViolation(OPEN_LOSS, "the killed " + emitter.host + " was not retired");
      }
      return;
    }
    if (emitter.process.isAlive() && findRetirement(emitter).isPresent()) {
      reportViolation(COMPLETENESS, "the running " + emitter.host + " was retired");
    }
    List<Gap> gaps =
        batchesByEmitter.getOrDefault(emitterId, List.of()).stream()
            .filter(History.SentBatch::isAcknowledged)
            .flatMap(sent -> sent.batch.header().gaps().stream())
            .toList();
    long acknowledgedCount = 0;
    long lostCount = 0;
    for (Event event : eventsByEmitter.getOrDefault(emitterId, List.of())) {
      long micros = event.position().startMicros();
      if (findBatch(event).filter(History.SentBatch::isAcknowledged).isPresent()) {
        acknowledgedCount += event.kind().eventCount();
      } else if (gaps.stream()
          .anyMatch(
              gap ->
                  gap.cause() == Gap.Cause.CLOCK_CORRECTED
                      || (gap.startMicros() <= micros && micros <= gap.endMicros()))) {
        lostCount += event.kind().eventCount();
      } else {
        reportViolation(
            OPEN_LOSS,
            "an event of "
                + emitter.host
                + " at "
                + formatTime(micros)
                + " is neither acknowledged nor in a gap");
      }
    }
    List<Long> expected =
        List.of(acknowledgedCount + lostCount, acknowledgedCount, acknowledgedCount, lostCount);
    List<Long> actual =
        cluster
            .controller
            .findEventCounts(emitterId)
            .map(
                counts ->
                    List.of(
                        counts.emitted(),
                        counts.acknowledged(),
                        counts.analyzed(),
                        counts.sampledOut() + counts.dropped()))
            .orElse(List.of());
    if (!actual.equals(expected)) {
      reportViolation(
          OPEN_LOSS,
          "the emitted, acknowledged, analyzed and lost events of "
              + emitter.host
              + " are "
              + actual
              + ", expected "
              + expected);
    }
  }

  /** Collectors can probe the initial emitters before any fault, whether or not they report it. */
  private boolean isDeathObservable(SimulatedEmitter emitter) {
    return !emitter.hostVanished
        && (emitter.startMicros == EventQueue.START_MICROS
            || cluster.controller.hasReceivedProbeAnswer(emitter.origin.emitterId()));
  }

  private boolean hasAlert(long emitterId) {
    return cluster.controller.getStatus().alerts().stream()
        .anyMatch(alert -> alert.contains("emitters retire " + EmitterStatus.formatId(emitterId)));
  }

  private Optional<History.SentBatch> findBatch(Event event) {
    return Optional.ofNullable(batchesByEvent.get(event.getId()));
  }

  private Optional<Retirement> findRetirement(SimulatedEmitter emitter) {
    return cluster
        .controller
        .findRosterEntry(emitter.origin.emitterId())
        .map(RosterEntry::retirement);
  }

  private void reportViolation(String promise, String description) {
    history.violations.add(promise + ": " + description);
  }

  private static String formatTime(long micros) {
    return (micros - EventQueue.START_MICROS) / 1000 + " ms";
  }
}
