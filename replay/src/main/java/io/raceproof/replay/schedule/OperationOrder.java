package io.raceproof.replay.schedule;

import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.replay.plan.Events;
import io.raceproof.replay.plan.ReplayPlan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Converts orders of operations to schedules. */
final class OperationOrder {
  private record TimedStep(RunStep step, long time) {}

  private record Write(Event event, Access access) {
    /**
     * Whether {@code use} found the new value of this write, and may have ended after that began.
     */
    boolean isSourceOf(Event command, Access use) {
      return !command.getId().equals(event.getId())
          && !Events.isCertainlyBefore(
              command.position().endMicros(), command, event.position().startMicros(), event)
          && use.before().isKnownEqual(access.after())
          && !access.before().isKnownEqual(access.after());
    }
  }

  private OperationOrder() {}

  /**
   * Merges the actors' {@code operations} by time, and omits those of no actor. Each actor keeps
   * its own order, and an operation without a time stays with its predecessor.
   */
  static List<RunStep> sortByTime(
      List<RunStep> operations, Function<RunStep, Optional<Long>> times) {
    Map<Integer, Long> latestTimes = new HashMap<>();
    List<TimedStep> steps = new ArrayList<>();
    for (RunStep step : operations) {
      if (step.actorIndex() != RunStep.SHARED_ACTOR) {
        long time = times.apply(step).orElse(Long.MIN_VALUE);
        steps.add(new TimedStep(step, latestTimes.merge(step.actorIndex(), time, Math::max)));
      }
    }
    return steps.stream()
        .sorted(Comparator.comparingLong(TimedStep::time))
        .map(TimedStep::step)
        .toList();
  }

  /**
   * Returns the actor of each of {@code operations}, in the order of their recorded counterparts. A
   * run takes an actor's parallel branches one at a time, so a slow one can precede an access of
   * the race that it followed in production. That branch moves forward, and the access keeps its
   * time.
   */
  static List<Integer> listProductionTurns(
      ReplayPlan plan, List<RunStep> operations, Counterparts counterparts) {
    Map<Resource, List<Write>> writes =
        operations.stream()
            .flatMap(step -> counterparts.findRecorded(step.stepKey()).stream())
            .flatMap(event -> event.accesses().stream().map(access -> new Write(event, access)))
            .filter(write -> write.access.type().isWrite())
            .collect(Collectors.groupingBy(write -> write.access.resource()));
    Set<EventId> anchorIds =
        plan.liveSet().listAnchors(plan.contested(), /* withCoupled= */ true).stream()
            .map(Event::getId)
            .collect(Collectors.toSet());
    Map<Integer, Long> nextAnchorMicrosByActor = new HashMap<>();
    Map<String, Long> microsByStepKey = new HashMap<>();
    for (int index = operations.size() - 1; index >= 0; index--) {
      RunStep step = operations.get(index);
      Event recorded = counterparts.findRecorded(step.stepKey()).orElse(null);
      if (recorded == null) {
        continue;
      }
      long micros =
          Math.min(
              estimateMicros(recorded, writes),
              nextAnchorMicrosByActor.getOrDefault(step.actorIndex(), Long.MAX_VALUE));
      microsByStepKey.put(step.stepKey(), micros);
      if (anchorIds.contains(recorded.getId())) {
        nextAnchorMicrosByActor.put(step.actorIndex(), micros);
      }
    }
    return sortByTime(operations, step -> Optional.ofNullable(microsByStepKey.get(step.stepKey())))
        .stream()
        .map(RunStep::actorIndex)
        .toList();
  }

  /**
   * Of two commands in flight together, a read is taken to miss the write, unless it found the
   * written value. A wrong guess can change a cache hit into a miss, which shifts all later turns.
   */
  private static long estimateMicros(Event recorded, Map<Resource, List<Write>> writes) {
    long micros =
        Events.isWrite(recorded)
            ? recorded.position().endMicros()
            : recorded.position().startMicros();
    for (Access access : recorded.accesses()) {
      for (Write write : writes.getOrDefault(access.resource(), List.of())) {
        if (write.isSourceOf(recorded, access)) {
          micros = Math.max(micros, write.event.position().endMicros() + 1);
        }
      }
    }
    return micros;
  }

  /**
   * Returns the schedule whose first operations belong to the actors in {@code turns}. The last of
   * them then continues.
   */
  static Schedule createSchedule(List<Integer> turns, int actorCount) {
    List<Schedule.Segment> segments = new ArrayList<>();
    int[] counts = new int[actorCount];
    int lastActor = turns.isEmpty() ? 0 : turns.get(0);
    for (int actor : turns) {
      if (actor != lastActor) {
        segments.add(new Schedule.Segment(lastActor, counts[lastActor]));
      }
      counts[actor]++;
      lastActor = actor;
    }
    return new Schedule(
        Schedule.Mode.SUSPECT,
        List.copyOf(segments),
        IntStream.concat(IntStream.of(lastActor), IntStream.range(0, actorCount))
            .distinct()
            .boxed()
            .toList());
  }
}
