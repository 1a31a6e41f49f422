package io.raceproof.replay.proof;

import io.raceproof.oracle.Judgment;
import io.raceproof.protocol.finding.Diagnosis;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.replay.schedule.RunContext;
import io.raceproof.replay.schedule.RunResult;
import io.raceproof.replay.schedule.Schedule;
import io.raceproof.replay.schedule.ScheduleSearch;
import java.io.IOException;
import java.util.List;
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
    Schedule schedule = estimateProductionSchedule();
    try {
      coldRun = runner.execute(schedule);
      runner.checkRepeatable(schedule, coldRun);
    } catch (SandboxException e) {
      // Without the repetition, the solo runs must show what the processes remember.
      coldRun = null;
      context.testbed().restartProcesses();
    }
  }

  /**
   * Reproduces {@code diagnosis}, the harm of {@code first}, twice more, and returns the last run.
   */
  TrialJudge.JudgedRun reproduceHarm(
      TrialJudge judge, TrialJudge.JudgedRun first, Diagnosis diagnosis) throws IOException {
    for (List<Integer> order : references.listOrders()) {
      if (order.size() == context.plan().actors().size()) {
        references.checkRepeatable(order);
      }
    }
    if (options.recordedBuild()) {
      runner.checkFidelity();
    }
    Schedule schedule = first.schedule();
    requireHarm(judge.judgeRepetition(first, schedule, runner.execute(schedule)), diagnosis);
    // A new report needs one reproduction on processes that no earlier run can have changed.
    boolean needsRestart =
        options.recordedBuild()
            && !options.provenCauses().containsAll(diagnosis, context.plan().liveSet().getOrigins())
            && (coldRun == null
                || coldRun.doubt() != null
                || !judge.hasSameOutcome(first, estimateProductionSchedule(), coldRun));
    TrialJudge.JudgedRun third =
        judge.judgeRepetition(first, schedule, runner.executeForReport(schedule, needsRestart));
    requireHarm(third, diagnosis);
    return third;
  }

  private Schedule estimateProductionSchedule() {
    return ScheduleSearch.estimateProductionSchedule(context.plan(), context.counterparts());
  }

  private void requireHarm(TrialJudge.JudgedRun repeated, Diagnosis expected) {
    if (repeated.result().doubt() != null
        || !(repeated.judgment() instanceof Judgment.Harmful harmful
            && harmful.diagnosis().harm() == expected.harm())) {
      throw runner.explainDivergence(
          "The harm did not reproduce three times: " + expected.summary(),
          "run raceproof doctor to find an input that is not recorded");
    }
  }
}
