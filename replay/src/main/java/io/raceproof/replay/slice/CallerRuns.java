package io.raceproof.replay.slice;

import io.raceproof.oracle.outcome.Messages;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.finding.Certificate;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.replay.plan.Events;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.plan.ResponseShapes;
import io.raceproof.replay.schedule.LiveSetGrewException;
import io.raceproof.replay.schedule.RunContext;
import io.raceproof.replay.schedule.RunResult;
import io.raceproof.replay.schedule.Schedule;
import io.raceproof.replay.schedule.Scheduler;
import io.raceproof.sandbox.testbed.Testbed;
import io.raceproof.stores.api.StoreSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** The few runs that test a plan's callers, for a proof that omits them. Not thread-safe. */
record CallerRuns(Testbed testbed, StoreSet stores) {
  private interface RunTest {
    boolean test(RunContext context) throws IOException;
  }

  /** Whether each actor, alone and with the values that it read, gets there without an error. */
  boolean reachesContestedKey(ReplayPlan plan) {
    return passesTest(
        plan,
        context -> {
          if (runEachActor(context)) {
            return true;
          }
          // A warm caller may only remember the request.
          testbed.restartProcesses();
          return runEachActor(context);
        });
  }

  /**
   * Whether the callers in {@code plan} only relay what the subtrees of {@code certificate} answer
   * in each serial order: the client's response changes with the subtree's, the contested key gets
   * the same commands, and no caller writes or calls what production did not.
   */
  boolean relaysResponses(ReplayPlan plan, Certificate certificate) {
    List<Run> references =
        certificate.references().stream()
            .filter(run -> run.actorOrder().size() == plan.actors().size())
            .toList();
    var unused = plan.liveSet().addOrderDependentHandlers();
    return plan.liveSet().listOrderDependentCommands().stream().allMatch(plan.liveSet()::contains)
        && passesTest(
            plan,
            context -> {
              for (Run inner : references) {
                RunResult outer =
                    Scheduler.executeSchedule(
                        context, Schedule.ofReference(translateOrder(plan, inner)), false);
                if (outer.doubt() != null
                    || !isRelayed(plan, certificate.suspect(), inner, outer.run())) {
                  return false;
                }
              }
              return true;
            });
  }

  /**
   * Returns the actors of {@code plan} in the order of {@code inner}. Each plan numbers its actors
   * by the starts of its own roots, and one request may overtake the other between the two.
   */
  private static List<Integer> translateOrder(ReplayPlan plan, Run inner) {
    return plan.listActors().stream()
        .sorted(
            Comparator.comparingInt(
                actor ->
                    findRootStep(inner, plan.actors().roots().get(actor))
                        .map(step -> inner.actorOrder().indexOf(step.actorIndex()))
                        .orElse(actor)))
        .toList();
  }

  private boolean passesTest(ReplayPlan plan, RunTest test) {
    while (true) {
      try {
        RunContext context = RunContext.start(testbed, stores, plan, /* recordedBuild= */ true);
        context.checkBuilds();
        return test.test(context);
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
      if (listContestedSites(plan, run).isEmpty()
          || (!isServerError(plan.actors().roots().get(actor))
              && findResponse(run, plan.actors().roots().get(actor))
                  .filter(CallerRuns::isServerError)
                  .isPresent())) {
        return false;
      }
    }
    return true;
  }

  private static boolean isRelayed(ReplayPlan plan, Run suspect, Run inner, Run outer) {
    Set<Site> knownSites = inner.streamEvents().map(Event::site).collect(Collectors.toSet());
    plan.recording().streamEvents().map(Event::site).forEach(knownSites::add);
    for (int actor : plan.listActors()) {
      Event root = plan.actors().roots().get(actor);
      if (!Events.isHttpExchange(root)
          || findShape(inner, root).equals(findShape(suspect, root))
              != findShape(outer, root).equals(Optional.of(ResponseShapes.describeShape(root)))) {
        return false;
      }
    }

    List<Site> contestedSites = listContestedSites(plan, outer);
    return !contestedSites.isEmpty()
        && contestedSites.equals(
            inner.streamEvents().map(Event::site).filter(contestedSites::contains).toList())
        && outer
            .streamEvents()
            .filter(event -> event.kind() == EventKind.CALL || Events.isWrite(event))
            .allMatch(action -> knownSites.contains(action.site()));
  }

  private static List<Site> listContestedSites(ReplayPlan plan, Run run) {
    return run.streamEvents()
        .filter(
            event ->
                event.accesses().stream()
                    .anyMatch(access -> plan.isContested(access.resource().key())))
        .map(Event::site)
        .toList();
  }

  private static Optional<Map<String, String>> findShape(Run run, Event root) {
    return findResponse(run, root).map(ResponseShapes::describeShape);
  }

  private static Optional<Event> findResponse(Run run, Event root) {
    return findRootStep(run, root).map(RunStep::event).filter(Events::isHttpExchange);
  }

  /** Finds the entry at which {@code run} entered the trace of {@code root}. */
  private static Optional<RunStep> findRootStep(Run run, Event root) {
    return run.steps().stream()
        .filter(step -> step.execution() == RunStep.Execution.INJECTED)
        .filter(step -> step.event().position().traceId() == root.position().traceId())
        .findFirst();
  }

  private static boolean isServerError(Event entry) {
    return Messages.decodeResponse(entry).filter(response -> response.status() >= 500).isPresent();
  }
}
