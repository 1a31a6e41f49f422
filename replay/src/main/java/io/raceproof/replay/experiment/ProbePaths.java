package io.raceproof.replay.experiment;

import io.raceproof.oracle.experiment.Probe;
import io.raceproof.oracle.outcome.Behavior;
import io.raceproof.protocol.event.CodeFrame;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides whether a probe's run on a restored state counts. A checkpoint does not restore what the
 * actors do to a process's memory, such as evicting a cached value, and a probe that depends on
 * that omits commands. Not thread-safe.
 */
final class ProbePaths {
  private final Set<Path> knownPaths = new HashSet<>();

  /** The sites of the commands that a request sent after, or beside, another actor. */
  private final Set<Set<Site>> actorSites = new HashSet<>();

  /** {@code stepKeys} is empty if the probe failed. */
  private record Path(long traceId, Optional<List<String>> stepKeys) {
    static Path of(Probe probe, Optional<Run> run) {
      return new Path(probe.traceId(), run.map(ProbePaths::listStepKeys));
    }
  }

  /** Adds the {@code run} of a probe that followed a run of the actors; empty if it failed. */
  void addRun(Probe probe, Optional<Run> run) {
    knownPaths.add(Path.of(probe, run));
  }

  /** Adds the paths of the actors of {@code run} that began after another actor had. */
  void addActors(Run run) {
    run.steps().stream()
        .filter(Behavior::isOperation)
        .map(RunStep::actorIndex)
        .distinct()
        .skip(1)
        .map(actor -> run.steps().stream().filter(step -> step.actorIndex() == actor))
        .map(steps -> collectSites(steps.map(RunStep::event)))
        .filter(sites -> !sites.isEmpty())
        .forEach(actorSites::add);
  }

  /**
   * Whether {@code run} has a path that {@link #addRun} or {@link #addActors} has seen, or reaches
   * the code of each command in {@code recordedEvents}.
   */
  boolean isTrusted(Probe probe, Optional<Run> run, List<Event> recordedEvents) {
    return knownPaths.contains(Path.of(probe, run))
        || run.filter(each -> actorSites.contains(collectSites(each.streamEvents()))).isPresent()
        || run.filter(
                each ->
                    collectCommandSites(each.streamEvents().toList())
                        .containsAll(collectCommandSites(recordedEvents)))
            .isPresent();
  }

  static List<String> listStepKeys(Run run) {
    return run.steps().stream().filter(Behavior::isOperation).map(RunStep::stepKey).toList();
  }

  private static Set<Site> collectSites(Stream<Event> events) {
    return events
        .filter(event -> event.kind() == EventKind.COMMAND)
        .map(Event::site)
        .collect(Collectors.toSet());
  }

  private static Set<List<CodeFrame>> collectCommandSites(List<Event> events) {
    return events.stream()
        .filter(event -> event.kind() == EventKind.COMMAND)
        .map(event -> event.site().frames())
        .collect(Collectors.toSet());
  }
}
