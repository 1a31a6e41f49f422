package io.raceproof.replay.experiment;

import io.raceproof.oracle.experiment.Branch;
import io.raceproof.oracle.experiment.Experiment;
import io.raceproof.oracle.experiment.StateEdit;
import io.raceproof.oracle.experiment.Subject;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.replay.schedule.RunContext;
import io.raceproof.replay.schedule.RunResult;
import io.raceproof.replay.schedule.Schedule;
import io.raceproof.replay.schedule.Scheduler;
import io.raceproof.stores.api.Checkpoint;
import io.raceproof.stores.api.Seed;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Runs the subjects of experiments, and restores the states that they have left. Each method
 * ignores an experiment's final edits and probes. Not thread-safe.
 */
final class SubjectRunner {
  private final RunContext context;
  private final ProbeRunner probes;
  private final List<SuspectRun> suspects = new ArrayList<>();
  private final Map<Experiment, Run> prefixRuns = new HashMap<>();
  private final Map<Experiment, Set<Branch>> branchesByExperiment = new HashMap<>();

  /** Empty once a checkpoint has failed to give its run's final state. */
  private final Map<Experiment, Optional<SavedRun>> savedRuns = new HashMap<>();

  private record SuspectRun(Schedule schedule, RunResult result) {}

  private record SavedRun(Run run, Checkpoint checkpoint) {}

  SubjectRunner(RunContext context, ProbeRunner probes) {
    this.context = context;
    this.probes = probes;
  }

  /** Returns the subject of {@code result}, which is new unless that was the last one added. */
  Subject.Suspect addSuspect(Schedule schedule, RunResult result) {
    SuspectRun suspect = new SuspectRun(schedule, result);
    if (suspects.isEmpty() || !suspects.get(suspects.size() - 1).equals(suspect)) {
      suspects.add(suspect);
    }
    return new Subject.Suspect(suspects.size() - 1);
  }

  Run runSubject(Experiment experiment) throws IOException {
    Seed seed = prepareSeed(experiment);
    if (!hasActors(experiment.subject())) {
      seed.resetStores();
      return new Run(List.of(), List.of(), context.stores().snapshotState());
    }
    RunResult result =
        Scheduler.executeSchedule(
            context.withSeed(seed),
            createSchedule(experiment.subject()).withPerturbation(experiment.perturbation()),
            false);
    for (RunResult prefix : result.prefixes()) {
      Experiment part =
          experiment.withoutProbes().withSubject(new Subject.Serial(prefix.run().actorOrder()));
      prefixRuns.putIfAbsent(part, prefix.run());
      branchesByExperiment.putIfAbsent(part, prefix.comparedValues().branches());
    }
    branchesByExperiment.putIfAbsent(
        experiment.withoutProbes(), result.comparedValues().branches());
    return result.run();
  }

  /**
   * Finds the branches of the first run of {@code experiment}, if it has no probes or final edits.
   */
  Optional<Set<Branch>> findBranches(Experiment experiment) {
    return Optional.ofNullable(branchesByExperiment.get(experiment));
  }

  /** Finds the subject's run among the prefixes of earlier ones. The stores do not change. */
  Optional<Run> findPrefixRun(Experiment experiment) {
    return Optional.ofNullable(prefixRuns.get(experiment.withoutProbes()));
  }

  /** Lets {@link #restoreState} begin from the {@code original} run of {@code subject}. */
  void addOriginal(Subject subject, RunResult original) {
    branchesByExperiment.put(Experiment.of(subject), original.comparedValues().branches());
    Checkpoint checkpoint = original.checkpoint();
    if (checkpoint != null) {
      savedRuns.putIfAbsent(
          Experiment.of(subject), Optional.of(new SavedRun(original.run(), checkpoint)));
    }
  }

  /** Call it while the stores hold the final state of {@code run}. */
  void saveState(Experiment experiment, Run run) throws IOException {
    if (hasActors(experiment.subject()) && !savedRuns.containsKey(experiment.withoutProbes())) {
      savedRuns.put(
          experiment.withoutProbes(),
          Optional.of(new SavedRun(run, context.stores().createCheckpoint())));
    }
  }

  /** Returns the saved run whose final state the stores now hold, or empty if there is none. */
  Optional<Run> restoreState(Experiment experiment) throws IOException {
    Optional<SavedRun> saved = savedRuns.getOrDefault(experiment.withoutProbes(), Optional.empty());
    if (saved.isEmpty()) {
      return Optional.empty();
    }
    prepareSeed(experiment).resetStores();
    saved.get().checkpoint.restoreState();
    if (context.stores().snapshotState().equals(saved.get().run.finalState())) {
      return Optional.of(saved.get().run);
    }
    savedRuns.put(experiment.withoutProbes(), Optional.empty());
    return Optional.empty();
  }

  Seed getSeed(Subject subject) throws IOException {
    return subject instanceof Subject.Example example
        ? probes
            .findExampleSeed(example.traceId())
            .orElseThrow(() -> new SandboxException("The example has no state of its own", ""))
        : context.seed();
  }

  void applyEdits(List<StateEdit> edits, Substitution newIds) throws IOException {
    for (StateEdit edit : edits) {
      if (edit.value() == null) {
        context.stores().deleteEntry(newIds.applyTo(edit.key()));
      } else {
        context
            .stores()
            .replaceEntry(newIds.applyTo(new StoreState.Entry(edit.key(), edit.value())));
      }
    }
  }

  static boolean hasActors(Subject subject) {
    return !subject.equals(Subject.SEED) && !(subject instanceof Subject.Example);
  }

  private Seed prepareSeed(Experiment experiment) throws IOException {
    Seed initial = getSeed(experiment.subject());
    return new PreparedSeed(
        initial,
        () -> {
          initial.resetStores();
          applyEdits(experiment.seedEdits(), new Substitution(Map.of()));
          if (experiment.shiftsSequences()) {
            context.stores().shiftSequences();
          }
        });
  }

  private Schedule createSchedule(Subject subject) {
    if (subject instanceof Subject.Serial serial) {
      return Schedule.ofReference(serial.actorOrder());
    }
    if (subject instanceof Subject.Suspect suspect) {
      return suspects.get(suspect.index()).schedule;
    }
    Subject.Counterfactual counterfactual = (Subject.Counterfactual) subject;
    RunResult result = suspects.get(counterfactual.suspect().index()).result;
    String stepKey = result.run().steps().get(counterfactual.stepIndex()).stepKey();
    Map<Integer, Integer> operationCounts = new HashMap<>();
    return new Schedule(
        Schedule.Mode.REFERENCE,
        result.operations().stream()
            .takeWhile(step -> !step.stepKey().equals(stepKey))
            .map(RunStep::actorIndex)
            .map(
                actor -> new Schedule.Segment(actor, operationCounts.merge(actor, 1, Integer::sum)))
            .toList(),
        result.run().actorOrder().stream()
            .sorted(Comparator.comparing(actor -> actor == counterfactual.actor()))
            .toList());
  }
}
