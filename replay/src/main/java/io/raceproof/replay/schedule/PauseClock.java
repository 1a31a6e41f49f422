package io.raceproof.replay.schedule;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.sandbox.testbed.Gate;
import io.raceproof.stores.api.StoreSet;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Lets a schedule's {@link Schedule#pause pause} elapse for the actors that are not paused: their
 * retries and timed waits run out, and the paused actor's shorter leases expire. Not thread-safe.
 */
final class PauseClock {
  /** Bounds a retry loop that does not sleep. */
  private static final int MAX_MOVE_COUNT = 300;

  private static final long MAX_REAL_WAIT_MILLIS = 5000;

  /** A request waits this long behind a queue of holders, none of which outlasts its lease. */
  private static final Duration QUEUE_WAIT = Duration.ofSeconds(5);

  private final Schedule schedule;
  private final RunLog log;
  private final StoreSet stores;

  /** By timer id, the elapsed time of the pause at which that timer ends. */
  private final Map<Long, Duration> deadlines = new HashMap<>();

  private Duration elapsedTime = Duration.ZERO;
  private int moveCount;
  private boolean realTimeElapsed;

  PauseClock(Schedule schedule, RunLog log, StoreSet stores) {
    this.schedule = schedule;
    this.log = log;
    this.stores = stores;
  }

  /** Whether {@code actor} retries although no other actor has moved since its last attempt. */
  boolean allowsRetry(int actor) {
    return runsDuringPause(actor)
        && elapsedTime.compareTo(getMaxWait()) <= 0
        && moveCount < MAX_MOVE_COUNT;
  }

  /**
   * Finds a timed wait that its actor's sleeps have outlasted, as around a polling loop, or one
   * that ends within the pause and whose actor has none of {@code moves}.
   */
  Optional<Gate.Timer> findElapsedWait(List<Gate> gates, List<Move> moves) {
    List<Gate.Timer> timers =
        gates.stream()
            .filter(Gate.Timer.class::isInstance)
            .map(Gate.Timer.class::cast)
            .filter(timer -> runsDuringPause(log.findActor(timer)))
            .toList();
    timers.forEach(timer -> deadlines.putIfAbsent(timer.id(), elapsedTime.plus(timer.duration())));
    return timers.stream()
        .filter(timer -> getDeadline(timer).compareTo(getMaxWait()) <= 0)
        .filter(
            timer ->
                (timer.kind() != Gate.Timer.Kind.SLEEP
                        && getDeadline(timer).compareTo(elapsedTime) <= 0)
                    || (allowsRetry(log.findActor(timer))
                        && moves.stream().noneMatch(move -> move.actor() == log.findActor(timer))))
        .min(Comparator.comparing(this::getDeadline));
  }

  private Duration getMaxWait() {
    return schedule.pause().plus(QUEUE_WAIT);
  }

  private Duration getDeadline(Gate.Timer timer) {
    return deadlines.getOrDefault(timer.id(), elapsedTime.plus(timer.duration()));
  }

  /**
   * Lets the pause pass in real time, once, while another actor's command waits in a store, whose
   * lock timeout runs on the real clock. Returns whether it waited.
   */
  boolean awaitStoreTimeout() {
    if (realTimeElapsed
        || schedule.actorOrder().stream().noneMatch(this::runsDuringPause)
        || !log.hasBlockedCommandOfOthers(schedule.segments().get(0).actor())) {
      return false;
    }
    realTimeElapsed = true;
    try {
      Thread.sleep(Math.min(schedule.pause().toMillis(), MAX_REAL_WAIT_MILLIS));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return true;
  }

  void addReleasedTimer(Gate.Timer timer) {
    if (runsDuringPause(log.findActor(timer))) {
      elapsedTime = Collections.max(List.of(elapsedTime, getDeadline(timer)));
      moveCount++;
    }
  }

  /**
   * Advances the stores' clocks by the pause, and expires the keys of {@code command} that the
   * paused actor has set for less.
   */
  void prepareCommand(Event command) throws IOException {
    if (!runsDuringPause(log.findActor(command))) {
      return;
    }
    moveCount++;
    stores.setClockOffsets(schedule.pause());
    List<Resource> keys =
        command.accesses().stream()
            .map(access -> access.resource().withoutField())
            .filter(this::isLastWrittenByPausedActor)
            .toList();
    if (keys.isEmpty()) {
      return;
    }
    for (StoreState.Entry entry : stores.snapshotState().entries()) {
      if (entry.expiring()
          && entry.ttlMillis() <= schedule.pause().toMillis()
          && keys.contains(entry.key())) {
        stores.fireExpiry(entry.key());
      }
    }
  }

  private boolean isLastWrittenByPausedActor(Resource key) {
    return log.getCompletedSteps().stream()
        .filter(
            step ->
                step.event().accesses().stream()
                    .anyMatch(access -> access.type().isWrite() && access.resource().overlaps(key)))
        .reduce((earlier, later) -> later)
        .filter(step -> step.actorIndex() == schedule.segments().get(0).actor())
        .isPresent();
  }

  private boolean runsDuringPause(int actor) {
    if (schedule.pause().isZero() || actor == RunStep.SHARED_ACTOR) {
      return false;
    }
    Schedule.Segment paused = schedule.segments().get(0);
    return actor != paused.actor()
        && log.countOperations(paused.actor()) == paused.operationCount();
  }
}
