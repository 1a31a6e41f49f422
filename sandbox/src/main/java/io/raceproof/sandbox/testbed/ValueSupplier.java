package io.raceproof.sandbox.testbed;

import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.event.ConsumedValue;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.gate.AgentMessage;
import io.raceproof.protocol.gate.RandomDraw;
import io.raceproof.protocol.gate.TaskValues;
import io.raceproof.protocol.run.Perturbation;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Finds the recorded clock and random values of each task of one run. A recorded task's values are
 * supplied once, so that a retried entry never repeats a random id. Thread-safe.
 */
final class ValueSupplier {
  private final List<Event> recordedEvents;
  private final Perturbation perturbation;

  /** By the id of the task's path. */
  private final Map<EventId, List<ConsumedValue>> unusedValues = new HashMap<>();

  /** By the id of the live entry's task path. */
  private final Map<EventId, Event> recordedEntries = new HashMap<>();

  private final Map<Long, Long> sleptNanosByTrace = new HashMap<>();
  private Map<Long, Duration> clockOffsets = Map.of();
  private Map<Long, RandomDraw> randomDraws = Map.of();

  ValueSupplier(List<Trace> recordedTraces, Perturbation perturbation) {
    this.perturbation = perturbation;
    recordedEvents =
        recordedTraces.stream()
            .flatMap(trace -> trace.events().stream())
            .filter(event -> event.kind() == EventKind.VALUES)
            .toList();
    for (Event event : recordedEvents) {
      unusedValues
          .computeIfAbsent(getTaskId(event), id -> new ArrayList<>())
          .addAll(ConsumedValue.decodeAll(event.operation().request()));
    }
  }

  static EventId getTaskId(Event event) {
    StepPath path = event.getPath();
    return new EventId(event.position().traceId(), path.getPrefix(path.depth() - 1));
  }

  /**
   * Makes the live task {@code taskId} and its forks consume the values of {@code recordedEntry}.
   */
  synchronized void addEntry(EventId taskId, Event recordedEntry) {
    recordedEntries.put(taskId, recordedEntry);
  }

  /** See {@link Testbed#setClockOffsets}. */
  synchronized void setClockOffsets(Map<Long, Duration> offsetsByTrace) {
    clockOffsets = offsetsByTrace;
  }

  /** See {@link Testbed#setRandomDraws}. */
  synchronized void setRandomDraws(Map<Long, RandomDraw> drawsByTrace) {
    randomDraws = drawsByTrace;
  }

  /** Returns the time at which the live trace {@code traceId} starts, if it has a clock offset. */
  synchronized Optional<Instant> findShiftedStart(long traceId) {
    return recordedEntries.entrySet().stream()
        .filter(entry -> entry.getKey().traceId() == traceId)
        .map(Map.Entry::getValue)
        .flatMap(
            entry ->
                Stream.ofNullable(clockOffsets.get(entry.position().traceId()))
                    .map(Instant.EPOCH.plusNanos(getStartNanos(entry))::plus))
        .min(Comparator.naturalOrder());
  }

  /** Advances the clocks of the tasks that start later in the trace. */
  synchronized void addSleep(long traceId, Duration duration) {
    sleptNanosByTrace.merge(traceId, duration.toNanos(), Long::sum);
  }

  /** Returns empty for a task that belongs to no entry of this run. */
  synchronized Optional<TaskValues> takeValues(AgentMessage.ValuesQuery query) {
    StepPath livePath = query.taskPath();
    for (int depth = livePath.depth(); depth >= 0; depth--) {
      Event entry = recordedEntries.get(new EventId(query.traceId(), livePath.getPrefix(depth)));
      if (entry != null) {
        StepPath recordedPath = getTaskId(entry).path();
        for (int index = depth; index < livePath.depth(); index++) {
          recordedPath = recordedPath.appendStep(livePath.getStep(index));
        }
        List<ConsumedValue> values =
            unusedValues.remove(new EventId(entry.position().traceId(), recordedPath));
        long epochNanos =
            getStartNanos(entry) + sleptNanosByTrace.getOrDefault(query.traceId(), 0L);
        Duration offset = clockOffsets.get(entry.position().traceId());
        long monotonicBase = estimateMonotonicOffset(entry.origin());
        long offsetNanos = offset == null ? 0 : offset.toNanos();
        long monotonicOffsetNanos =
            offset == null
                ? 0
                : offsetNanos + Math.floorMod(-monotonicBase, TimeUnit.MINUTES.toNanos(1));
        return Optional.of(
            new TaskValues(
                epochNanos + offsetNanos,
                epochNanos + monotonicBase + monotonicOffsetNanos,
                values == null
                    ? List.of()
                    : shiftReadings(values, offsetNanos, monotonicOffsetNanos),
                perturbation,
                randomDraws.getOrDefault(entry.position().traceId(), RandomDraw.DERIVED)));
      }
    }
    return Optional.empty();
  }

  private static List<ConsumedValue> shiftReadings(
      List<ConsumedValue> values, long epochOffsetNanos, long monotonicOffsetNanos) {
    return values.stream()
        .map(
            value ->
                new ConsumedValue(
                    value.source(),
                    value.callerHash(),
                    value.value()
                        + switch (value.source()) {
                          case EPOCH_NANOS -> epochOffsetNanos;
                          case MONOTONIC_NANOS -> monotonicOffsetNanos;
                          case RANDOM_BITS, UUID_BITS -> 0;
                        }))
        .toList();
  }

  /** Keeps derived monotonic readings comparable with those that {@code origin} recorded. */
  private long estimateMonotonicOffset(Origin origin) {
    for (Event event : recordedEvents) {
      if (event.origin().equals(origin)) {
        for (ConsumedValue value : ConsumedValue.decodeAll(event.operation().request())) {
          if (value.source() == ConsumedValue.Source.MONOTONIC_NANOS) {
            return value.value() - getStartNanos(event);
          }
        }
      }
    }
    return 0;
  }

  private static long getStartNanos(Event event) {
    return TimeUnit.MICROSECONDS.toNanos(event.position().startMicros());
  }
}
