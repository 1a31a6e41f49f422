package io.raceproof.replay.proof;

import io.raceproof.protocol.run.Perturbation;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.replay.oracle.HarmOracle;
import io.raceproof.replay.oracle.Judgment;
import io.raceproof.replay.run.Experiment;
import io.raceproof.replay.run.Probes;
import io.raceproof.replay.run.Repetition;
import io.raceproof.replay.schedule.PathProbe;
import io.raceproof.replay.schedule.RunContext;
import io.raceproof.replay.schedule.RunResult;
import io.raceproof.replay.schedule.Schedule;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One plan's solo and serial runs, and the judgment of suspect runs against them. Not thread-safe.
 */
final class ReferenceRuns {
  private final RunContext context;
  private final Runner runner;
  private final HarmOracle oracle;
  private final Exploration.Options options;
  private final StoreState seedState;
  private final Map<List<Integer>, RunResult> resultsByOrder = new LinkedHashMap<>();
  private final List<Repetition> repetitions = new ArrayList<>();
  private final Set<StoreState.Entry> probedEntries = new HashSet<>();
  private final List<Run> quantityRuns = new ArrayList<>();
  private @Nullable List<String> pathParameters;
  private boolean referencesRepeated;

  ReferenceRuns(RunContext context, Runner runner, HarmOracle oracle, Exploration.Options options)
      throws IOException {
    this.context = context;
    this.runner = runner;
    this.oracle = oracle;
    this.options = options;
    context.seed().resetStores();
    seedState = context.stores().snapshotState();
  }

  /** Runs the actors of {@code order} one after the other. The solo runs must come first. */
  RunResult addRun(List<Integer> order) throws IOException {
    RunResult result = runner.execute(Schedule.ofReference(order));
    resultsByOrder.put(order, result);
    return result;
  }

  RunResult getResult(List<Integer> order) {
    return Objects.requireNonNull(resultsByOrder.get(order));
  }

  Stream<RunStep> streamSteps() {
    return resultsByOrder.values().stream().flatMap(result -> result.run().steps().stream());
  }

  /** Lists the runs in which all actors take part. */
  List<RunResult> listSerialResults() {
    return resultsByOrder.values().stream()
        .filter(result -> result.run().actorOrder().size() == context.plan().actors().size())
        .toList();
  }

  /**
   * Throws {@link StateLeakException} if warm processes run {@code order} differently the second
   * time.
   */
  void checkRepeatable(List<Integer> order) throws IOException {
    checkRepeatable(Schedule.ofReference(order), getResult(order));
  }

  /**
   * As {@link #checkRepeatable(List)}, for {@code original}, an earlier run of {@code schedule}.
   */
  void checkRepeatable(Schedule schedule, RunResult original) throws IOException {
    if (options.reuse() == ProcessReuse.NONE) {
      return;
    }
    RunResult repeated = runner.execute(schedule);
    if (oracle.haveEqualOutcomes(seedState, original.run(), repeated.run())) {
      return;
    }
    requireSameSteps(original, repeated);
    if (options.reuse() == ProcessReuse.WARM) {
      for (Map.Entry<List<Integer>, RunResult> reference : resultsByOrder.entrySet()) {
        requireSameSteps(
            reference.getValue(), runner.execute(Schedule.ofReference(reference.getKey())));
      }
      throw new StateLeakException(ProcessReuse.SCREENING);
    }
  }

  private static void requireSameSteps(RunResult original, RunResult repeated) {
    if (!listStepKeys(original).equals(listStepKeys(repeated))) {
      throw new StateLeakException(ProcessReuse.NONE);
    }
  }

  private static List<String> listStepKeys(RunResult result) {
    return result.operations().stream().map(RunStep::stepKey).toList();
  }

  /** Makes later judgments ignore what differs between {@code original} and {@code perturbed}. */
  void addRepetition(RunResult original, Run perturbed) {
    repetitions.add(
        new Repetition(original.run(), perturbed, options.reuse() != ProcessReuse.WARM));
  }

  /** Adds a perturbed repetition of each reference run, unless that is done. */
  void repeatRuns() throws IOException {
    if (!referencesRepeated) {
      referencesRepeated = true;
      for (RunResult original : resultsByOrder.values()) {
        runner
            .executeProbe(
                Schedule.ofReference(original.run().actorOrder())
                    .withPerturbation(Perturbation.ALL))
            .ifPresent(perturbed -> addRepetition(original, perturbed));
      }
    }
  }

  Judgment judgeRun(RunResult suspect) throws IOException {
    Judgment judgment = oracle.judge(createExperiment(suspect));
    if (pathParameters == null
        && (!(judgment instanceof Judgment.Harmless) || !context.plan().issueOrder().isEmpty())) {
      pathParameters = PathProbe.findParameters(context);
      return judgeRun(suspect);
    }
    if (!(judgment instanceof Judgment.Harmful) && probeQuantities(suspect)) {
      return judgeRun(suspect);
    }
    StepText.logJudgment(judgment);
    return judgment;
  }

  /** Returns whether it has added a run. */
  private boolean probeQuantities(RunResult suspect) throws IOException {
    int runCount = quantityRuns.size();
    for (StoreState.Entry entry : oracle.listQuantityProbes(createExperiment(suspect))) {
      if (probedEntries.add(entry)) {
        runner
            .executeProbe(Schedule.ofReference(context.plan().listActors()).withAlteredEntry(entry))
            .ifPresent(quantityRuns::add);
      }
    }
    return quantityRuns.size() > runCount;
  }

  Experiment createExperiment(RunResult suspect) {
    List<Run> runs = resultsByOrder.values().stream().map(RunResult::run).toList();
    int actorCount = context.plan().actors().size();
    return new Experiment(
        seedState,
        runs.subList(0, actorCount),
        runs.subList(actorCount, runs.size()),
        context.plan().issueOrder(),
        suspect.run(),
        options.patternUsages(),
        new Probes(
            Objects.requireNonNullElse(pathParameters, List.of()),
            List.copyOf(repetitions),
            List.copyOf(quantityRuns)));
  }
}
