package io.raceproof.controller.leader;

import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.LostRanges;
import io.raceproof.controller.state.Roster;
import io.raceproof.protocol.cluster.EmitterProgress;
import io.raceproof.protocol.cluster.MissingEvents;
import io.raceproof.protocol.cluster.RosterEntry;
import io.raceproof.protocol.cluster.ServiceLoss;
import io.raceproof.protocol.cluster.WindowDefect;
import io.raceproof.protocol.config.Configuration;
import io.raceproof.protocol.config.ServiceEntry;
import io.raceproof.protocol.witness.MissingEvidence;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the collectors' defects into the losses of services. Callers hold the state's lock. */
final class EventLosses {
  private static final long SECOND_MICROS = 1_000_000;

  private EventLosses() {}

  /** Lists the final ones of {@code defects} that the state lacks, widened to whole seconds. */
  static List<LostRanges.Range> listNewRanges(ControllerState state, List<WindowDefect> defects) {
    return defects.stream()
        .filter(EventLosses::isFinal)
        .flatMap(defect -> streamRanges(defect, state.getRoster()))
        .distinct()
        .filter(range -> !state.getLaterCalls().getLosses().containsRange(range))
        .toList();
  }

  static Stream<LostRanges.Range> streamRanges(WindowDefect defect, Roster roster) {
    long fromMicros = defect.startMicros() - Math.floorMod(defect.startMicros(), SECOND_MICROS);
    long throughMicros =
        defect.endMicros() == Long.MAX_VALUE
            ? Long.MAX_VALUE
            : defect.endMicros()
                - Math.floorMod(defect.endMicros(), SECOND_MICROS)
                + SECOND_MICROS
                - 1;
    return defect
        .streamEmitterIds()
        .flatMap(id -> roster.findEntry(id).stream())
        .map(
            entry ->
                new LostRanges.Range(
                    entry.registration().origin().service(),
                    fromMicros,
                    throughMicros,
                    defect.keepsCalls()));
  }

  /** Summarizes, by service, the parts of {@code ranges} between the two times. */
  static List<ServiceLoss> listLosses(
      Stream<LostRanges.Range> ranges,
      long fromMicros,
      long throughMicros,
      Roster roster,
      Configuration configuration) {
    Map<String, Long> eventMicros = new TreeMap<>();
    Map<String, Long> callMicros = new HashMap<>();
    ranges
        .filter(range -> overlapsRange(range, fromMicros, throughMicros))
        .forEach(
            range -> {
              long lastMicros = Math.min(range.throughMicros(), throughMicros);
              eventMicros.merge(range.service(), lastMicros, Math::max);
              if (!range.keepsCalls()) {
                callMicros.merge(range.service(), lastMicros, Math::max);
              }
            });
    List<ServiceLoss> losses = new ArrayList<>();
    eventMicros.forEach(
        (service, lastMicros) -> {
          Long lastCallMicros = callMicros.get(service);
          losses.add(
              lastCallMicros == null
                  ? new ServiceLoss(service, lastMicros, Long.MIN_VALUE, Set.of(), List.of())
                  : new ServiceLoss(
                      service,
                      lastMicros,
                      lastCallMicros,
                      roster.getPatternIds(service),
                      listSettings(configuration.services().get(service))));
        });
    return losses;
  }

  static MissingEvents getMissingEvents(
      ControllerState state, CoverageTracker coverage, long fromMicros, long throughMicros) {
    List<WindowDefect> defects =
        coverage.listDefects(state).stream()
            .filter(defect -> defect.overlapsRange(fromMicros, throughMicros))
            .toList();
    Stream<String> lostServices =
        Stream.concat(
                state.getLaterCalls().getLosses().listRanges().stream(),
                listNewRanges(state, defects).stream())
            .filter(range -> overlapsRange(range, fromMicros, throughMicros))
            .map(LostRanges.Range::service);
    Stream<String> unsealedServices =
        state.getRoster().listEntries().stream()
            .filter(entry -> entry.getState() == RosterEntry.State.LIVE)
            .filter(entry -> getSealedMicros(state, coverage, entry) < throughMicros)
            .map(entry -> entry.registration().origin().service());
    Stream<String> delayedServices =
        defects.stream()
            .filter(defect -> !defect.permanent())
            .flatMap(defect -> streamRanges(defect, state.getRoster()))
            .map(LostRanges.Range::service);
    return new MissingEvents(
        lostServices.collect(Collectors.toSet()),
        Stream.concat(unsealedServices, delayedServices).collect(Collectors.toSet()));
  }

  /** Returns the time through which the emitter of {@code entry} has no further events to send. */
  static long getSealedMicros(ControllerState state, CoverageTracker coverage, RosterEntry entry) {
    return Math.max(
        coverage
            .findProgress(state, entry.getEmitterId())
            .map(EmitterProgress::sealedThroughMicros)
            .orElse(0L),
        entry.registration().startMicros());
  }

  private static boolean overlapsRange(
      LostRanges.Range range, long fromMicros, long throughMicros) {
    return range.fromMicros() <= throughMicros && range.throughMicros() >= fromMicros;
  }

  private static List<String> listSettings(@Nullable ServiceEntry entry) {
    return Stream.ofNullable(entry)
        .flatMap(service -> service.listBuilds().stream())
        .flatMap(build -> Stream.concat(build.command().stream(), build.env().values().stream()))
        .toList();
  }

  /** An unsealed time has an end once its emitter is retired. */
  private static boolean isFinal(WindowDefect defect) {
    MissingEvidence.Cause cause = defect.evidence().cause();
    return (cause == MissingEvidence.Cause.GAP || cause == MissingEvidence.Cause.UNSEALED)
        && defect.endMicros() != Long.MAX_VALUE;
  }
}
