package io.raceproof.replay.proof;

import io.raceproof.oracle.Judgment;
import io.raceproof.protocol.finding.Diagnosis;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.run.Perturbation;
import io.raceproof.replay.fidelity.ScheduledClocks;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.schedule.RunContext;
import io.raceproof.replay.schedule.RunResult;
import io.raceproof.replay.schedule.Schedule;
import io.raceproof.replay.schedule.ScheduleSearch;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The runs that turn a first harmful run into evidence. Not thread-safe. */
final class Reproduction {
  private final RunContext context;
  private final Runner runner;
  private final ReferenceRuns references;
  private final Exploration.Options options;
  private final FidelityRuns fidelity;

  /** Production's own interleaving as the processes' first run; null if they were warm. */
  private @Nullable RunResult coldRun;

  Reproduction(
      RunContext context, Runner runner, ReferenceRuns references, Exploration.Options options) {
    this.context = context;
    this.runner = runner;
    this.references = references;
    this.options = options;
    fidelity = new FidelityRuns(context, runner);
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
   * Reproduces the race of {@code first} twice more, and returns its proof, unless the first
   * repetition fails {@code condition}. One repetition suffices for a variant of a complete proof,
   * for a proof that equals a report's, and for one that the search will discard.
   */
  Optional<Proof> reproduceHarm(
      TrialJudge judge, TrialJudge.JudgedRun first, Predicate<Proof> condition) throws IOException {
    Diagnosis diagnosis = first.getAnomaly().diagnosis();
    Schedule schedule = first.schedule();
    Proof repeated = buildProof(judge, first, diagnosis, runner.executeWithStates(schedule));
    if (!condition.test(repeated)
        || options.variant() != null
        || options.provenCauses().isReported(repeated)) {
      return Optional.of(repeated).filter(condition);
    }
    boolean needsRestart = needsRestart(judge, first);
    if (needsRestart && options.reuse() == ProcessReuse.WARM) {
      context.testbed().prepareFreshProcesses();
    }
    if (options.recordedBuild() && SuspectJudge.isReport(repeated)) {
      // The validation of the report needs these next.
      context.testbed().prepareProcesses(context.plan().withAllServices().liveSet().getOrigins());
    }
    references.checkAllRepeatable();
    if (options.recordedBuild()) {
      fidelity.checkHarm(first.result().run());
    }
    checkClocks(judge, first);

    return Optional.of(
        runner.executeForReport(
            schedule, needsRestart, run -> buildProof(judge, first, diagnosis, run)));
  }

  /** A new report needs one reproduction on processes that no earlier run can have changed. */
  private boolean needsRestart(TrialJudge judge, TrialJudge.JudgedRun first) {
    return options.recordedBuild()
        && !options
            .provenCauses()
            .containsAll(first.getAnomaly().diagnosis(), context.plan().liveSet().getOrigins())
        && (coldRun == null
            || coldRun.doubt() != null
            || !judge.hasSameOutcome(first, estimateProductionSchedule(), coldRun));
  }

  /**
   * Throws unless the runs support a verdict that clears the plan. A rerun's build or settings may
   * differ from the recorded ones, and a search from an extrapolated seed follows one that passed.
   */
  void checkClearance() throws IOException {
    if (options.recordedBuild() && !context.extrapolated()) {
      fidelity.checkClearance(
          references.listFullOrders(context.plan()).stream()
              .map(order -> references.getResult(order).run())
              .toList());
    }
  }

  /** Throws if the harm of {@code first} needs clock readings that contradict its schedule. */
  private void checkClocks(TrialJudge judge, TrialJudge.JudgedRun first) throws IOException {
    Optional<ReplayPlan> delayed =
        ScheduledClocks.delayReadings(context.plan(), context.counterparts(), first.result().run());
    if (delayed.isEmpty()) {
      return;
    }
    RunResult result =
        runner
            .withPlan(delayed.get())
            .execute(first.schedule().withPerturbation(Perturbation.NONE));
    if (!judge.hasSameOutcome(first, first.schedule(), result)) {
      throw new SandboxException(
          "The harm needs clock readings that contradict the order of its steps",
          "wait for an occurrence in which production runs the steps in that order");
    }
  }

  private Schedule estimateProductionSchedule() {
    return ScheduleSearch.estimateProductionSchedule(context.plan(), context.counterparts());
  }

  private Proof buildProof(
      TrialJudge judge, TrialJudge.JudgedRun first, Diagnosis expected, RunResult repetition) {
    TrialJudge.JudgedRun repeated = judge.judgeRepetition(first, first.schedule(), repetition);
    if (repeated.result().doubt() != null
        || !(repeated.judgment() instanceof Judgment.Anomalous harmful
            && harmful.diagnosis().harm() == expected.harm())) {
      throw runner.explainDivergence(
          "The harm did not reproduce three times: " + expected.summary(),
          "run raceproof doctor to find an input that is not recorded");
    }
    return new ProofBuilder(context, harmful, first.result(), repetition).build();
  }
}
