package io.raceproof.replay.proof;

import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.run.Perturbation;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.schedule.LiveSetGrewException;
import io.raceproof.replay.schedule.RunContext;
import io.raceproof.replay.schedule.RunResult;
import io.raceproof.replay.schedule.Schedule;
import io.raceproof.replay.schedule.Scheduler;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Performs the runs of one plan, and checks that they can be trusted. Not thread-safe. */
final class Runner {
  private final RunContext context;

  private final ProcessReuse reuse;
  private final RunHistory history = new RunHistory();

  Runner(RunContext context, ProcessReuse reuse) {
    this.context = context;
    this.reuse = reuse;
  }

  /**
   * Runs the actors of {@code order} one after the other, to see how they react to the edited seed
   * of {@code context}. Returns empty if the store refuses that seed, or the run fails.
   */
  static Optional<RunResult> executeProbe(
      RunContext context, ProcessReuse reuse, List<Integer> order) {
    try {
      return Optional.of(
          new Runner(context, reuse)
              .execute(Schedule.ofReference(order).withPerturbation(Perturbation.NONE)));
    } catch (SandboxException | IllegalArgumentException | IOException refusal) {
      return Optional.empty();
    }
  }

  RunHistory getHistory() {
    return history;
  }

  /** Returns a runner on the same processes and seed. */
  Runner withPlan(ReplayPlan plan) {
    return new Runner(context.withPlan(plan), reuse);
  }

  RunResult execute(Schedule schedule) throws IOException {
    restartUnlessReused();
    return execute(schedule, false);
  }

  /** As {@link #execute(Schedule)}, and captures the stores' state after each step. */
  RunResult executeWithStates(Schedule schedule) throws IOException {
    restartUnlessReused();
    return execute(schedule, true);
  }

  private void restartUnlessReused() {
    if (reuse == ProcessReuse.NONE) {
      context.testbed().restartProcessesWithSpares();
    }
  }

  private RunResult execute(Schedule schedule, boolean captureStates) throws IOException {
    RunResult result = Scheduler.executeSchedule(context, schedule, captureStates);
    StepText.logRun(schedule, result);
    history.addResult(schedule, result);
    return result;
  }

  /**
   * Throws {@link StateLeakException} if warm processes take other steps than in {@code original},
   * an earlier run of {@code schedule}, or {@link LiveSetGrewException} if they only omit new
   * {@link LazyLoads}.
   */
  void checkRepeatable(Schedule schedule, RunResult original) throws IOException {
    if (reuse == ProcessReuse.WARM) {
      RunResult repetition = execute(schedule);
      if (!repetition.listOperationKeys().equals(original.listOperationKeys())) {
        throw explainOmissions(original, repetition);
      }
    }
  }

  /** Returns the exception for a {@code repetition} that differs from its {@code original}. */
  RuntimeException explainOmissions(RunResult original, RunResult repetition) {
    ReplayPlan plan = context.plan();
    return plan.lazyLoads()
            .addOmitted(
                plan, original.operations(), repetition.operations(), context.recordedBuild())
        ? new LiveSetGrewException()
        : new StateLeakException();
  }

  /**
   * Performs the run that a report shows, on fresh processes if {@code cold}. Either way, no
   * instance of a service with several keeps its process. The experiments of {@code proofBuilder}
   * use the processes of that run.
   */
  Proof executeForReport(Schedule schedule, boolean cold, Function<RunResult, Proof> proofBuilder)
      throws IOException {
    if (cold && reuse == ProcessReuse.WARM) {
      Runnable restoreWarmProcesses = context.testbed().substituteFreshProcesses();
      try {
        return proofBuilder.apply(execute(schedule, true));
      } catch (SandboxException e) {
        // The warm instances may have caused the failure.
        throw new StateLeakException();
      } finally {
        restoreWarmProcesses.run();
      }
    }
    if (reuse == ProcessReuse.NONE) {
      context.testbed().restartProcesses();
    } else {
      context.testbed().exchangeProcesses();
    }
    return proofBuilder.apply(execute(schedule, true));
  }

  /** Returns the exception for a result that state left in warm processes could explain. */
  RuntimeException explainDivergence(String reason, String remedy) {
    return reuse == ProcessReuse.NONE
        ? new SandboxException(reason, remedy)
        : new StateLeakException();
  }
}
