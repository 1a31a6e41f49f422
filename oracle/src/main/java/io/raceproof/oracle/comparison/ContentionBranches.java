package io.raceproof.oracle.comparison;

import io.raceproof.oracle.experiment.Branch;
import io.raceproof.oracle.experiment.Experiment;
import io.raceproof.oracle.outcome.Behavior;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds a reaction that no code site shows: an actor takes a branch that no serial run takes, and
 * then answers, stores or sends something else than alone. A retry or a log line takes such a
 * branch too, and leaves those outputs as they are.
 */
record ContentionBranches(Comparison comparison) {
  private record Outcome(int siteId, boolean value) {
    static Outcome of(Branch branch) {
      return new Outcome(branch.siteId(), branch.outcome());
    }
  }

  /** Whether an actor stores or sends something else after such a branch, which may undo a harm. */
  boolean hasReaction() {
    return comparison
        .streamActors()
        .anyMatch(
            actor ->
                new OwnOutputs(comparison, actor).hasChanges()
                    && !collectNewOutcomes(actor).isEmpty());
  }

  /** Whether {@code actor} answers otherwise after such a branch. That undoes no effect. */
  boolean changesAnswer(int actor) {
    if (comparison
        .getSuspect()
        .getBehavior(actor)
        .answer()
        .equals(comparison.getSoloBehavior(actor).answer())) {
      return false;
    }
    Set<Outcome> outcomes = collectNewOutcomes(actor);
    return !outcomes.isEmpty() && !collectUncontendedOutcomes(actor).containsAll(outcomes);
  }

  private Set<Outcome> collectNewOutcomes(int actor) {
    Set<Long> traceIds =
        comparison
            .getSuspect()
            .getBehavior(actor)
            .streamEvents()
            .map(event -> event.position().traceId())
            .collect(Collectors.toSet());
    Set<Outcome> outcomes =
        streamBranches(comparison.getSuspect().toExperiment())
            .filter(branch -> traceIds.contains(branch.traceId()))
            .map(Outcome::of)
            .collect(Collectors.toCollection(HashSet::new));
    comparison
        .streamSerialRuns()
        .flatMap(run -> streamBranches(run.toExperiment()))
        .map(Outcome::of)
        .forEach(outcomes::remove);
    return outcomes;
  }

  /**
   * A test such as {@code left == 0} has a new outcome once a quantity is negative. That shows no
   * contention if a request that runs alone on an ample quantity has it too, unless that request
   * also gets a changed field of the suspect run's answer.
   */
  private Set<Outcome> collectUncontendedOutcomes(int actor) {
    Behavior alone = comparison.getSoloBehavior(actor);
    return new AmpleQuantity(comparison)
            .createExperiment(comparison.getSoloRun(actor))
            .filter(
                experiment ->
                    comparison
                        .getObserver()
                        .tryRaw(experiment)
                        .filter(run -> run.getBehavior(actor).actions().equals(alone.actions()))
                        .filter(run -> !repeatsChangedAnswer(run.getBehavior(actor), actor))
                        .isPresent())
            .stream()
            .flatMap(this::streamBranches)
            .map(Outcome::of)
            .collect(Collectors.toSet());
  }

  private boolean repeatsChangedAnswer(Behavior ample, int actor) {
    Map<String, String> suspect = comparison.getSuspect().getBehavior(actor).answer();
    Map<String, String> alone = comparison.getSoloBehavior(actor).answer();
    return Stream.concat(suspect.keySet().stream(), alone.keySet().stream())
        .filter(name -> !Objects.equals(suspect.get(name), alone.get(name)))
        .anyMatch(name -> Objects.equals(suspect.get(name), ample.answer().get(name)));
  }

  private Stream<Branch> streamBranches(Experiment experiment) {
    return comparison.getLaboratory().findBranches(experiment).stream();
  }
}
