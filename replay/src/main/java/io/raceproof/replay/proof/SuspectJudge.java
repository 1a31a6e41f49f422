package io.raceproof.replay.proof;

import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.run.Perturbation;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.replay.oracle.Judgment;
import io.raceproof.replay.plan.Events;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.schedule.LiveSetGrewException;
import io.raceproof.replay.schedule.RunContext;
import io.raceproof.replay.schedule.RunResult;
import io.raceproof.replay.schedule.Schedule;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Judges the suspect runs of one plan, and proves a harm that one shows. Not thread-safe. */
final class SuspectJudge {
  private final RunContext context;
  private final ReplayPlan plan;
  private final Runner runner;
  private final ReferenceRuns references;
  private final Reproduction reproduction;
  private final Exploration.Options options;
  private final Consumer<Verdict.Inconclusive> doubts;
  private final Map<Schedule, RunResult> harmlessRuns = new HashMap<>();
  private boolean screeningFailed;

  SuspectJudge(
      RunContext context,
      Runner runner,
      ReferenceRuns references,
      Exploration.Options options,
      Consumer<Verdict.Inconclusive> doubts) {
    this.context = context;
    this.runner = runner;
    this.references = references;
    this.options = options;
    this.doubts = doubts;
    plan = context.plan();
    reproduction = new Reproduction(context, runner, references, options);
  }

  /** Runs production's order on processes that have served no request. */
  void runCold() throws IOException {
    reproduction.runProductionOrder();
  }

  boolean hasScreeningFailed() {
    return screeningFailed;
  }

  Map<Schedule, RunResult> getHarmlessRuns() {
    return harmlessRuns;
  }

  Optional<Proof> proveHarm(Schedule schedule, RunResult suspect) throws IOException {
    if (options.reuse() == ProcessReuse.SCREENING) {
      runner
          .executeProbe(schedule.withPerturbation(Perturbation.ALL))
          .ifPresent(run -> references.addRepetition(suspect, run));
      references.repeatRuns();
      if (!(references.judgeRun(suspect) instanceof Judgment.Harmless)) {
        screeningFailed = true;
      } else {
        harmlessRuns.put(schedule, suspect);
      }
      return Optional.empty();
    }
    Optional<Judgment.Harmful> harm = findHarm(suspect);
    if (harm.isEmpty()) {
      return Optional.empty();
    }
    RunResult last = reproduction.reproduceHarm(schedule, suspect, harm.get().diagnosis());
    return findHarm(last)
        .map(
            remaining ->
                new ProofBuilder(context, references.createExperiment(last), remaining, last)
                    .build());
  }

  /** Judges {@code suspect}, and records a doubt if it is undecided. */
  private Optional<Judgment.Harmful> findHarm(RunResult suspect) throws IOException {
    Judgment judgment = references.judgeRun(suspect);
    if (suspect.doubt() != null && !(judgment instanceof Judgment.Harmless)) {
      doubts.accept(suspect.doubt());
    } else if (judgment instanceof Judgment.Undecided undecided) {
      runSurplusCalleesLive(suspect);
      if (options.recordedBuild()) {
        doubts.accept(new Verdict.Inconclusive(undecided.reason(), undecided.remedy()));
      }
    } else if (judgment instanceof Judgment.Harmful harmful
        && !belongsToAnotherSignature(harmful)) {
      return Optional.of(harmful);
    }
    return Optional.empty();
  }

  /**
   * Confirming a check on one key by a harm to another would hide a second bug in the same handler.
   */
  private boolean belongsToAnotherSignature(Judgment.Harmful harmful) {
    return harmful.diagnosis().resources().stream().noneMatch(plan::isContested)
        && plan.isCheckThenAct();
  }

  /** A stubbed call that some serial run omits is judged by what its real callee does. */
  private void runSurplusCalleesLive(RunResult suspect) {
    for (RunStep step : suspect.operations()) {
      boolean surplus =
          step.execution() != RunStep.Execution.LIVE
              && references.listSerialResults().stream()
                  .anyMatch(
                      serial ->
                          serial.operations().stream()
                              .noneMatch(other -> other.stepKey().equals(step.stepKey())));
      if (surplus && plan.liveSet().addCallee(step.event())) {
        throw new LiveSetGrewException(Events.describeRoute(step.event()));
      }
    }
  }
}
