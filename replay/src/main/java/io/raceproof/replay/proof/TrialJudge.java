package io.raceproof.replay.proof;

import io.raceproof.oracle.Exemptions;
import io.raceproof.oracle.HarmOracle;
import io.raceproof.oracle.Judgment;
import io.raceproof.oracle.experiment.Subject;
import io.raceproof.oracle.experiment.Trial;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.replay.experiment.SandboxLaboratory;
import io.raceproof.replay.schedule.RunContext;
import io.raceproof.replay.schedule.RunResult;
import io.raceproof.replay.schedule.Schedule;
import java.io.IOException;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * Connects the oracle to the sandbox, once a plan's reference runs are complete. Not thread-safe.
 */
final class TrialJudge {
  private final Trial trial;
  private final Declarations declarations;
  private final SandboxLaboratory laboratory;
  private final HarmOracle oracle;
  private final RunContext context;
  private final Exploration.Options options;

  /** The judged runs, each of which a certificate may name. */
  private final IdentityHashMap<Run, RunResult> results = new IdentityHashMap<>();

  /** A suspect run and its judgment. */
  record JudgedRun(
      Subject.Suspect subject, Schedule schedule, RunResult result, Judgment judgment) {
    /** Throws unless the run is anomalous. */
    Judgment.Anomalous getAnomaly() {
      if (judgment instanceof Judgment.Anomalous anomaly) {
        return anomaly;
      }
      throw new SandboxException(
          "A lasting difference did not recur when its run was judged again",
          "run raceproof doctor to find an input that is not recorded");
    }
  }

  TrialJudge(
      RunContext context,
      ReferenceRuns references,
      Exploration.Options options,
      OtherRaces otherRaces)
      throws IOException {
    this.context = context;
    this.options = options;
    context.seed().resetStores();
    trial =
        new Trial(
            context.stores().snapshotState(),
            references.listOrders(),
            context.plan().issueOrder(),
            context.plan().contested(),
            context.seed().collectPlaceholders());
    declarations = context.plan().declarations();
    laboratory =
        new SandboxLaboratory(
            context,
            options.readers(),
            options.reuse() == ProcessReuse.NONE,
            options.variant() == null ? List.of() : options.variant().unrepairedKeys());
    references.listOrders().stream().map(references::getResult).forEach(laboratory::addSerialRun);
    Proof reported = options.goal().rerunProof();
    oracle =
        new HarmOracle(
            trial,
            declarations,
            laboratory,
            new Exemptions(
                otherRaces::contains,
                this::isAccepted,
                reported == null ? null : reported.diagnosis().harm()));
  }

  /** Whether the owner has accepted this outcome. In a rerun, the reported one does not count. */
  boolean isAccepted(Judgment.Anomalous anomaly) {
    ProvenCauses known = options.provenCauses();
    Proof reported = options.goal().rerunProof();
    if (reported != null) {
      return known.isAcceptedRemainder(reported, anomaly.assessment());
    }
    if (known.acceptedOutcomeIds().isEmpty()) {
      return false;
    }
    RunResult result = Objects.requireNonNull(results.get(anomaly.certificate().suspect()));
    return known.isAccepted(new ProofBuilder(context, anomaly, result, result).createOutcomeKey());
  }

  JudgedRun judgeRun(Schedule schedule, RunResult result) {
    return judgeSubject(laboratory.addSuspect(schedule, result), schedule, result);
  }

  /** See {@link HarmOracle#withoutNoiseMasks}. A later {@link #judgeRun} shares its experiments. */
  Judgment judgeUnmaskedRun(Schedule schedule, RunResult result) {
    results.put(result.run(), result);
    return oracle.withoutNoiseMasks().judgeRun(laboratory.addSuspect(schedule, result));
  }

  /**
   * As {@link #judgeRun}, but a run that repeats {@code earlier} step for step shares its
   * experiments.
   */
  JudgedRun judgeRepetition(JudgedRun earlier, Schedule schedule, RunResult result) {
    Subject.Suspect subject = laboratory.addSuspect(schedule, result);
    return listStepKeys(result).equals(listStepKeys(earlier.result))
            && oracle.haveSameOutcome(earlier.subject, subject)
        ? new JudgedRun(subject, schedule, result, earlier.judgment)
        : completeJudgment(judgeSubject(subject, schedule, result));
  }

  boolean hasSameOutcome(JudgedRun earlier, Schedule schedule, RunResult result) {
    return oracle.haveSameOutcome(earlier.subject, laboratory.addSuspect(schedule, result));
  }

  void logTrial(String verdict) {
    laboratory.logTrial(trial, declarations, verdict);
  }

  private JudgedRun judgeSubject(Subject.Suspect subject, Schedule schedule, RunResult result) {
    results.put(result.run(), result);
    Judgment judgment = oracle.judgeRun(subject);
    StepText.logJudgment(judgment);
    return new JudgedRun(subject, schedule, result, judgment);
  }

  private static List<String> listStepKeys(RunResult result) {
    return result.run().steps().stream().map(RunStep::stepKey).toList();
  }

  /** Replaces a provisional judgment by the one that a finding shows. */
  JudgedRun completeJudgment(JudgedRun run) {
    return new JudgedRun(
        run.subject, run.schedule, run.result, oracle.completeJudgment(run.subject));
  }

  /**
   * As {@link #hasSameOutcome}, with no further stale read of a resource that {@code
   * resourceFilter} selects.
   */
  boolean hasSameCause(
      JudgedRun earlier, Schedule schedule, RunResult result, Predicate<Resource> resourceFilter) {
    return oracle.haveSameCause(
        earlier.subject, laboratory.addSuspect(schedule, result), resourceFilter);
  }
}
