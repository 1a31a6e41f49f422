package io.raceproof.replay.slice;

import io.raceproof.oracle.outcome.Messages;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.replay.plan.Events;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.schedule.LiveSetGrewException;
import io.raceproof.replay.schedule.RunContext;
import io.raceproof.replay.schedule.Schedule;
import io.raceproof.replay.schedule.Scheduler;
import io.raceproof.sandbox.testbed.Testbed;
import io.raceproof.stores.api.StoreSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;

/** The few runs that test whether a plan's callers work in the sandbox. Not thread-safe. */
record CallerRuns(Testbed testbed, StoreSet stores) {
  /** Whether each actor, alone and with the values that it read, gets there without an error. */
  boolean reachesContestedKey(ReplayPlan plan) {
    while (true) {
      try {
        RunContext context = RunContext.start(testbed, stores, plan, /* recordedBuild= */ true);
        context.checkBuilds();
        if (runEachActor(context)) {
          return true;
        }
        // A warm caller may only remember the request.
        testbed.restartProcesses();
        return runEachActor(context);
      } catch (LiveSetGrewException e) {
        // The next attempt has the added processes.
      } catch (SandboxException e) {
        return false;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private static boolean runEachActor(RunContext context) throws IOException {
    ReplayPlan plan = context.plan();
    for (int actor : plan.listActors()) {
      Run run =
          Scheduler.executeSchedule(
                  context, new Schedule(Schedule.Mode.FIDELITY, List.of(), List.of(actor)), false)
              .run();
      if (!accessesContestedKey(plan, run)
          || (!isServerError(plan.actors().roots().get(actor))
              && findResponse(run, plan.actors().roots().get(actor))
                  .filter(CallerRuns::isServerError)
                  .isPresent())) {
        return false;
      }
    }
    return true;
  }

  private static boolean accessesContestedKey(ReplayPlan plan, Run run) {
    return run.streamEvents()
        .flatMap(event -> event.accesses().stream())
        .anyMatch(access -> plan.isContested(access.resource().key()));
  }

  /** Finds the entry at which {@code run} entered the trace of {@code root}. */
  private static Optional<Event> findResponse(Run run, Event root) {
    return run.steps().stream()
        .filter(step -> step.execution() == RunStep.Execution.INJECTED)
        .map(RunStep::event)
        .filter(entry -> entry.position().traceId() == root.position().traceId())
        .findFirst()
        .filter(Events::isHttpExchange);
  }

  private static boolean isServerError(Event entry) {
    return Messages.decodeResponse(entry).filter(response -> response.status() >= 500).isPresent();
  }
}
