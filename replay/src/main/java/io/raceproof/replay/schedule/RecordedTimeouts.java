package io.raceproof.replay.schedule;

import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.replay.plan.ActorSet;
import io.raceproof.replay.plan.Events;
import io.raceproof.replay.plan.Recording;
import io.raceproof.sandbox.testbed.Gate;
import io.raceproof.stores.api.Expiry;
import io.raceproof.stores.api.StoreSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/** Lets keys and waits expire in one run only where they did in production. Not thread-safe. */
final class RecordedTimeouts {
  private final RunContext context;
  private final Recording recording;
  private final RunLog log;
  private final List<Expiry> unfiredExpiries;
  private final List<Event> abandonedLockAttempts;

  RecordedTimeouts(RunContext context, RunLog log) {
    this.context = context;
    this.log = log;
    recording = context.plan().recording();
    unfiredExpiries = new ArrayList<>(StoreSet.findExpiries(recording.listTraces()));
    abandonedLockAttempts = StoreSet.findAbandonedLockAttempts(recording.listTraces());
  }

  /** Whether {@code command} tries a lock that its task stopped waiting for in production. */
  boolean isAbandonedLockAttempt(Event command) {
    return abandonedLockAttempts.stream()
        .anyMatch(
            recorded ->
                haveSameTraceAndSite(recorded, command)
                    && listKeys(recorded).equals(listKeys(command)));
  }

  private static List<Resource> listKeys(Event event) {
    return event.accesses().stream().map(access -> access.resource().withoutField()).toList();
  }

  /**
   * Finds a timed wait of an unanswered request. If nothing else can move, it can only end by
   * expiring.
   */
  Optional<Gate.Timer> findStalledWait(List<Gate> gates, Predicate<Gate.Timer> isStalled) {
    if (!(context.plan().actors() instanceof ActorSet.Traces actors)) {
      return Optional.empty();
    }
    List<Long> unansweredTraceIds =
        actors.listEntries().stream()
            .filter(log::isUnanswered)
            .map(root -> root.position().traceId())
            .toList();
    return gates.stream()
        .filter(Gate.Timer.class::isInstance)
        .map(Gate.Timer.class::cast)
        .filter(timer -> unansweredTraceIds.contains(timer.traceId()))
        .filter(isStalled)
        .min(Comparator.comparing(Gate.Timer::duration));
  }

  /** Expires the keys that the waiting {@code command} found expired in production. */
  void fireExpiriesBefore(Event command) throws IOException {
    for (Expiry expiry : List.copyOf(unfiredExpiries)) {
      boolean observer =
          recording
              .findEvent(expiry.observedBy())
              .filter(event -> haveSameTraceAndSite(event, command))
              .isPresent();
      if (observer && hasHolderReached(expiry)) {
        context.stores().fireExpiry(expiry.key());
        unfiredExpiries.remove(expiry);
      }
    }
  }

  boolean expiredInProduction(Gate.Timer timer) {
    return followsAbandonedLockAttempt(timer)
        || hasAbandonedChild(timer)
        || precedesTimedOutCall(timer);
  }

  /**
   * Whether the timer's task went on to a call that outlasted half of it, and has now timed out.
   */
  private boolean precedesTimedOutCall(Gate.Timer timer) {
    return recording
        .findEvent(new EventId(timer.traceId(), timer.path()))
        .filter(call -> call.operation().completion() == Completion.TIMED_OUT)
        .filter(
            call ->
                call.position().endMicros() - call.position().startMicros()
                    >= TimeUnit.MICROSECONDS.convert(timer.duration()) / 2)
        .filter(this::hasCompleted)
        .isPresent();
  }

  private boolean followsAbandonedLockAttempt(Gate.Timer timer) {
    return RunLog.findEventBefore(timer, log.getCompletedSteps())
        .filter(event -> !Events.isWrite(event) && isAbandonedLockAttempt(event))
        .isPresent();
  }

  /**
   * Whether the recorded task went on without a child that had run for at least half the timer's
   * duration.
   */
  private boolean hasAbandonedChild(Gate.Timer timer) {
    List<Event> events = recording.getTrace(timer.traceId()).events();
    StepPath task = timer.path().getPrefix(Math.max(0, timer.path().depth() - 1));
    long minimumMicros = TimeUnit.MICROSECONDS.convert(timer.duration()) / 2;
    return events.stream()
        .filter(
            event ->
                event.kind() != EventKind.VALUES
                    && event.getPath().isInside(task)
                    && event.getPath().compareTo(timer.path()) >= 0)
        .findFirst()
        .filter(
            next ->
                next.position().label().unjoined().stream()
                    .filter(branch -> branch.isInside(task))
                    .anyMatch(branch -> hasRunFor(minimumMicros, events, branch, next)))
        .isPresent();
  }

  /**
   * Whether the {@code events} of {@code branch} span {@code minimumMicros} before {@code next}
   * starts.
   */
  private static boolean hasRunFor(
      long minimumMicros, List<Event> events, StepPath branch, Event next) {
    LongSummaryStatistics times =
        events.stream()
            .filter(event -> event.getPath().equals(branch) || event.getPath().isInside(branch))
            .map(Event::position)
            .flatMapToLong(position -> LongStream.of(position.startMicros(), position.endMicros()))
            .summaryStatistics();
    return times.getCount() > 0
        && Math.min(times.getMax(), next.position().startMicros()) - times.getMin()
            >= minimumMicros;
  }

  /**
   * Whether the task that set the key has done all that it did before the key expired in
   * production.
   */
  private boolean hasHolderReached(Expiry expiry) {
    List<Event> commands =
        recording.getTrace(expiry.setBy().traceId()).events().stream()
            .filter(
                event ->
                    event.getId().equals(expiry.setBy())
                        || (event.kind() == EventKind.COMMAND
                            && event.getPath().compareTo(expiry.setBy().path()) > 0
                            && event.position().endMicros() < expiry.atMicros()
                            && context.plan().liveSet().contains(event)))
            .toList();
    // The number of attempts to take a lock differs between runs, so occurrences are not compared.
    return commands.stream().allMatch(this::hasCompleted);
  }

  private boolean hasCompleted(Event recorded) {
    return log.getCompletedSteps().stream()
        .map(RunStep::event)
        .anyMatch(event -> haveSameTraceAndSite(event, recorded));
  }

  private static boolean haveSameTraceAndSite(Event first, Event second) {
    return first.position().traceId() == second.position().traceId()
        && StepKeys.describeSite(0, first).equals(StepKeys.describeSite(0, second));
  }
}
