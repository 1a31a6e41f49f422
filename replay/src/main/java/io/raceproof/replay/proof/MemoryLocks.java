package io.raceproof.replay.proof;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.run.Perturbation;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.replay.plan.ActorSet;
import io.raceproof.replay.plan.Events;
import io.raceproof.replay.plan.Planner;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.schedule.LiveSetGrewException;
import io.raceproof.replay.schedule.RunContext;
import io.raceproof.replay.schedule.RunResult;
import io.raceproof.replay.schedule.Schedule;
import io.raceproof.replay.schedule.Schedule.Segment;
import io.raceproof.sandbox.testbed.Testbed;
import io.raceproof.stores.api.StoreSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Tests a lock in memory with a third request. No event shows such a lock, and one that its first
 * holder removes from a map still excludes the one request that was already waiting.
 */
record MemoryLocks(Testbed testbed, StoreSet stores, Proof proof) {
  private static final int HOLDER = 0;
  private static final int WAITER = 1;

  /** A copy of the waiter's request. */
  private static final int NEWCOMER = 2;

  Optional<Verdict> findDoubt(Candidate candidate, ReplayPlan pair) {
    if (!(pair.actors() instanceof ActorSet.Traces)
        || !pair.actors().roots().stream().allMatch(Events::isHttpExchange)) {
      return Optional.empty();
    }
    try {
      RunContext started = RunContext.start(testbed, stores, pair, /* recordedBuild= */ false);
      RunContext context = started.withSeed(started.seed());
      List<RunStep> solo = executeSegments(context, List.of(), List.of(HOLDER)).operations();
      PathCoverage coverage = new PathCoverage(pair, proof);
      int precedingCount =
          (int) solo.stream().takeWhile(step -> !coverage.isGuardedOperation(step.event())).count();
      if (precedingCount + 1 >= solo.size()) {
        return Optional.empty();
      }
      Segment hold = new Segment(HOLDER, precedingCount + 1);
      RunResult contended = executeSegments(context, List.of(hold), List.of(WAITER, HOLDER));
      if (!contended.blocked()) {
        return Optional.empty();
      }
      int waitIndex = countOperationsBefore(contended, WAITER, HOLDER, hold.operationCount());
      RunResult result =
          executeSegments(
              context.withPlan(planNewcomer(candidate, pair)),
              List.of(
                  hold,
                  Segment.ofStart(WAITER),
                  new Segment(WAITER, waitIndex),
                  new Segment(HOLDER, Integer.MAX_VALUE)),
              List.of(NEWCOMER, WAITER, HOLDER));
      return isOvertaken(result, waitIndex)
          ? Optional.of(
              new Verdict.Inconclusive(
                  "A request waits for a lock in memory, but once it holds that lock, a third request enters the same code",
                  "keep the lock's object while any request holds it or waits for it"))
          : Optional.empty();
    } catch (SandboxException | LiveSetGrewException unrecordedState) {
      // A sampled rerun has cleared a build that does not run on the recorded state.
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Whether the newcomer performs the waiter's first operation under the lock before it does. */
  private static boolean isOvertaken(RunResult result, int waitIndex) {
    List<Site> waiterSites = listSites(result, WAITER);
    return waiterSites.size() > waitIndex
        && countOperationsBefore(result, NEWCOMER, WAITER, waitIndex) > waitIndex
        && listSites(result, NEWCOMER).get(waitIndex).equals(waiterSites.get(waitIndex));
  }

  /** Counts those of {@code actor} before the operation of {@code other} at {@code otherIndex}. */
  private static int countOperationsBefore(RunResult result, int actor, int other, int otherIndex) {
    List<RunStep> operations = result.operations();
    int end =
        IntStream.range(0, operations.size())
            .filter(index -> operations.get(index).actorIndex() == other)
            .skip(otherIndex)
            .findFirst()
            .orElse(operations.size());
    return (int) operations.stream().limit(end).filter(step -> step.actorIndex() == actor).count();
  }

  private static List<Site> listSites(RunResult result, int actor) {
    return result.operations().stream()
        .filter(step -> step.actorIndex() == actor)
        .map(step -> step.event().site())
        .toList();
  }

  private ReplayPlan planNewcomer(Candidate candidate, ReplayPlan pair) {
    List<Event> roots = pair.actors().roots();
    List<Event> copies =
        pair.recording().getTrace(roots.get(WAITER).position().traceId()).events().stream()
            .map(MemoryLocks::copyToNewTrace)
            .toList();
    return new Planner(candidate.withEvents(copies), pair.declarations(), testbed::canStartService)
        .planTracesOf(List.of(roots.get(HOLDER), roots.get(WAITER), copies.get(0)))
        .withAllServices();
  }

  private static Event copyToNewTrace(Event event) {
    Position position = event.position();
    return event.withPosition(
        new Position(
            ~position.traceId(),
            position.label(),
            position.traceStartMicros(),
            position.startMicros(),
            position.endMicros()));
  }

  private static RunResult executeSegments(
      RunContext context, List<Segment> segments, List<Integer> actorOrder) throws IOException {
    return new Runner(context, ProcessReuse.WARM)
        .execute(
            new Schedule(Schedule.Mode.REFERENCE, segments, actorOrder)
                .withPerturbation(Perturbation.NONE));
  }
}
