package io.raceproof.replay.proof;

import io.raceproof.protocol.finding.Diagnosis;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.run.Perturbation;
import io.raceproof.protocol.run.Run;
import io.raceproof.replay.oracle.Judgment;
import io.raceproof.replay.schedule.RunContext;
import io.raceproof.replay.schedule.RunResult;
import io.raceproof.replay.schedule.Schedule;
import io.raceproof.replay.schedule.ScheduleSearch;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The runs that turn a first harmful run into evidence. Not thread-safe. */
final class Reproduction {
  private final RunContext context;
  private final Runner runner;
  private final ReferenceRuns references;
  private final Exploration.Options options;

  /** Production's own interleaving as the processes' first run; null if they were warm. */
  private @Nullable RunResult coldRun;

  Reproduction(
      RunContext context, Runner runner, ReferenceRuns references, Exploration.Options options) {
    this.context = context;
    this.runner = runner;
    this.references = references;
    this.options = options;
  }

  /** If this run shows the harm that the search finds, the proof needs no restart. */
  void runProductionOrder() throws IOException {
    Schedule schedule =
        ScheduleSearch.estimateProductionSchedule(context.plan(), context.counterparts());
    try {
      coldRun = runner.execute(schedule);
      references.checkRepeatable(schedule, coldRun);
    } catch (SandboxException e) {
      // Without the repetition, the solo runs must show what the processes remember.
      coldRun = null;
      context.testbed().restartProcesses();
    }
  }

  /**
   * Reproduces the harm of {@code first}, learns the noise, and returns the last run, which must be
   * judged again.
   */
  RunResult reproduceHarm(Schedule schedule, RunResult first, Diagnosis diagnosis)
      throws IOException {
    for (RunResult serial : references.listSerialResults()) {
      references.checkRepeatable(serial.run().actorOrder());
    }
    if (options.recordedBuild()) {
      runner.checkFidelity();
    }
    requireHarm(runner.execute(schedule), diagnosis);
    Optional<Run> perturbed = runner.executeProbe(schedule.withPerturbation(Perturbation.ALL));
    RunResult third = runner.executeForReport(schedule, needsRestart(diagnosis));
    requireHarm(third, diagnosis);

    // Each repetition has other processes than its run, so that a process's id shows as noise too.
    perturbed.ifPresent(
        run -> List.of(first, third).forEach(original -> references.addRepetition(original, run)));
    references.repeatRuns();
    return third;
  }

  /** A new report needs one reproduction on processes that no earlier run can have changed. */
  private boolean needsRestart(Diagnosis diagnosis) throws IOException {
    if (!options.recordedBuild()
        || options.provenCauses().containsAll(diagnosis, context.plan().liveSet().getOrigins())) {
      return false;
    }
    return coldRun == null
        || findSameHarm(coldRun, diagnosis)
            .filter(
                cold ->
                    cold.resources().equals(diagnosis.resources())
                        || !Collections.disjoint(cold.rootCauses(), diagnosis.rootCauses()))
            .isEmpty();
  }

  private Optional<Diagnosis> findSameHarm(RunResult result, Diagnosis expected)
      throws IOException {
    return result.doubt() == null && references.judgeRun(result) instanceof Judgment.Harmful harmful
        ? Optional.of(harmful.diagnosis()).filter(found -> found.harm() == expected.harm())
        : Optional.empty();
  }

  private void requireHarm(RunResult repeated, Diagnosis expected) throws IOException {
    if (findSameHarm(repeated, expected).isEmpty()) {
      throw runner.explainDivergence(
          "The harm did not reproduce three times: " + expected.summary(),
          "run raceproof doctor to find an input that is not recorded");
    }
  }
}
