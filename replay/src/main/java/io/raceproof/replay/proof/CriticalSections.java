package io.raceproof.replay.proof;

import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.replay.plan.Events;
import io.raceproof.replay.schedule.Schedule;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Tests the lock that a new build puts around an actor's work on the harm's data. The search alone
 * accepts a lock that fails as time passes or at a third request, because it has neither.
 */
record CriticalSections(PathCoverage coverage) {
  /**
   * Lists the schedules that pause {@code actor} at the start and at the end of that work, for as
   * long as it took in production. {@code operations} are those of the actor's solo run.
   */
  List<Schedule> listPausedSchedules(int actor, List<RunStep> operations) {
    List<RunStep> own = operations.stream().filter(step -> step.actorIndex() == actor).toList();
    List<Integer> indexes =
        IntStream.range(0, own.size())
            .filter(index -> coverage.isGuardedOperation(own.get(index).event()))
            .boxed()
            .toList();
    Duration duration = measureRecordedDuration(actor);
    return indexes.size() < 2 || duration.isZero()
        ? List.of()
        : Stream.of(indexes.get(0) + 1, indexes.get(indexes.size() - 1))
            .distinct()
            .map(count -> new Schedule.Segment(actor, count))
            .map(segment -> Schedule.ofPause(segment, duration, coverage.plan().listActors()))
            .toList();
  }

  private Duration measureRecordedDuration(int actor) {
    LongSummaryStatistics times =
        coverage.plan().eventsByActor().get(actor).stream()
            .filter(coverage::isGuardedOperation)
            .map(Event::position)
            .flatMapToLong(position -> LongStream.of(position.startMicros(), position.endMicros()))
            .summaryStatistics();
    return times.getCount() == 0
        ? Duration.ZERO
        : Duration.of(times.getMax() - times.getMin(), ChronoUnit.MICROS);
  }

  /** Finds an actor that fails to take a lock, and then does its work without taking it. */
  Optional<Verdict.Inconclusive> findWorkWithoutLock(Run run) {
    return streamContendedLocks(run)
        .filter(lock -> hasWorkWithoutLock(run, lock))
        .findFirst()
        .map(
            lock ->
                new Verdict.Inconclusive(
                    "A request that fails to take "
                        + lock.key()
                        + " later does its work without taking it, so two waiting requests could overlap",
                    "take the lock atomically after the wait, or refuse the request"));
  }

  /**
   * A waiter may rightly read the holder's result, or record its refusal. So its work is an
   * operation that the holder performed under the lock, or a read of the harm's data and then a
   * change.
   */
  private boolean hasWorkWithoutLock(Run run, Resource lock) {
    OptionalInt holder = OptionalInt.empty();
    Set<Integer> waiters = new HashSet<>();
    Set<Integer> readers = new HashSet<>();
    Set<Site> lockedSites = new HashSet<>();
    boolean released = false;
    boolean worked = false;
    for (RunStep step : run.steps()) {
      int actor = step.actorIndex();
      Event event = step.event();
      List<Access> lockAccesses =
          event.accesses().stream().filter(access -> access.resource().overlaps(lock)).toList();
      for (Access access : lockAccesses) {
        if (isAcquisition(access) && (holder.isEmpty() || access.type() == AccessType.CLAIM)) {
          holder = OptionalInt.of(actor);
          waiters.remove(actor);
        } else if (holder.equals(OptionalInt.of(actor))) {
          released |= releasesLock(access);
          holder = releasesLock(access) ? OptionalInt.empty() : holder;
        } else if (isAcquisition(access) || access.type() == AccessType.FAILED_CLAIM) {
          waiters.add(actor);
        }
      }
      if (!lockAccesses.isEmpty() || !coverage.isGuardedOperation(event)) {
        continue;
      }
      if (holder.equals(OptionalInt.of(actor))) {
        lockedSites.add(event.site());
      } else if (waiters.contains(actor)) {
        boolean reads = event.kind() == EventKind.COMMAND && !Events.isWrite(event);
        worked |= lockedSites.contains(event.site()) || (!reads && readers.contains(actor));
        if (reads) {
          readers.add(actor);
        }
      }
    }
    return released && worked;
  }

  private static Stream<Resource> streamContendedLocks(Run run) {
    return run.streamEvents()
        .flatMap(event -> event.accesses().stream())
        .filter(
            access ->
                access.type() == AccessType.FAILED_CLAIM
                    || (isAcquisition(access) && isTakenAndDeletedTwice(run, access.resource())))
        .map(Access::resource)
        .distinct();
  }

  /** Finds an actor that fails to take a lock, and deletes it before its holder releases it. */
  static Optional<Verdict.Inconclusive> findForeignRelease(Run run) {
    return streamContendedLocks(run)
        .filter(lock -> hasForeignRelease(run, lock))
        .findFirst()
        .map(
            lock ->
                new Verdict.Inconclusive(
                    "A request that fails to take "
                        + lock.key()
                        + " deletes it while another holds it, so a third request could take it too",
                    "release the lock only after taking it"));
  }

  /** A script, a swap or an increment does not show whether it took the lock. */
  private static boolean isTakenAndDeletedTwice(Run run, Resource lock) {
    return countActors(run, lock, CriticalSections::isAcquisition) > 1
        && countActors(run, lock, CriticalSections::removesValue) > 1;
  }

  private static long countActors(Run run, Resource lock, Predicate<Access> condition) {
    return run.steps().stream()
        .filter(
            step ->
                step.event().accesses().stream()
                    .anyMatch(access -> access.resource().overlaps(lock) && condition.test(access)))
        .map(RunStep::actorIndex)
        .distinct()
        .count();
  }

  private static boolean isAcquisition(Access access) {
    return access.type().isRead() && access.type().isWrite() && !removesValue(access);
  }

  private static boolean hasForeignRelease(Run run, Resource lock) {
    OptionalInt holder = OptionalInt.empty();
    boolean deleted = false;
    for (RunStep step : run.steps()) {
      for (Access access : step.event().accesses()) {
        if (!access.resource().overlaps(lock)) {
          continue;
        }
        if (isAcquisition(access) && (holder.isEmpty() || access.type() == AccessType.CLAIM)) {
          holder = OptionalInt.of(step.actorIndex());
          deleted = false;
        } else if (!holder.equals(OptionalInt.of(step.actorIndex()))) {
          deleted |= removesValue(access);
        } else if (deleted) {
          return true;
        } else if (releasesLock(access)) {
          holder = OptionalInt.empty();
        }
      }
    }
    return false;
  }

  private static boolean releasesLock(Access holderAccess) {
    return removesValue(holderAccess) || holderAccess.type() == AccessType.UPDATE;
  }

  private static boolean removesValue(Access access) {
    return access.type() == AccessType.DELETE
        || (access.type().isWrite() && access.after().kind() == ValueSummary.Kind.ABSENT);
  }
}
