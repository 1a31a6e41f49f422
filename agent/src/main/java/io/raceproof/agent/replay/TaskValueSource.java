package io.raceproof.agent.replay;

import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.ConsumedValue;
import io.raceproof.protocol.event.ConsumedValue.Source;
import io.raceproof.protocol.gate.RandomDraw;
import io.raceproof.protocol.gate.TaskValues;
import io.raceproof.protocol.run.Perturbation;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * The clock and random values of one replayed task. Each caller gets its recorded values in order.
 * After them, random values depend only on the seed, the caller and their index, and clocks run on
 * from their last reading by the task's virtual waits. Thread-safe.
 */
final class TaskValueSource {
  /** Each derived reading advances the clocks, so that a loop which polls one ends. */
  private static final long TICK_NANOS = 1000;

  private static final long UUID_VERSION_MASK = 0xf000;
  private static final long UUID_VERSION_4 = 0x4000;

  /** A perturbed clock is this far ahead, which changes every digit from the seconds on. */
  private static final long PERTURBED_OFFSET_NANOS = 1_111_111_111;

  /** It gains this much more with each reading, which changes measured durations. */
  private static final long PERTURBED_TICK_NANOS = 1_111_111;

  private final long seed;
  private final Perturbation perturbation;
  private final RandomDraw randomDraw;
  private final Map<Caller, Deque<Long>> recordedValues = new HashMap<>();
  private final Map<Caller, Long> derivedCounts = new HashMap<>();
  private long epochNanos;
  private long monotonicNanos;
  private long readingCount;

  private record Caller(Source source, int hash) {}

  TaskValueSource(long seed, TaskValues values) {
    this.seed = seed;
    perturbation = values.perturbation();
    randomDraw = values.randomDraw();
    epochNanos = values.epochNanos();
    monotonicNanos = values.monotonicNanos();
    for (ConsumedValue value : values.recorded()) {
      recordedValues
          .computeIfAbsent(
              new Caller(value.source(), value.callerHash()), caller -> new ArrayDeque<>())
          .add(value.value());
    }
  }

  boolean isPerturbed() {
    return perturbation == Perturbation.ALL;
  }

  synchronized long supplyValue(Source source, int callerHash) {
    long value = takeValue(source, callerHash);
    if (perturbation == Perturbation.NONE) {
      return value;
    }
    return switch (source) {
      case EPOCH_NANOS, MONOTONIC_NANOS ->
          value + PERTURBED_OFFSET_NANOS + PERTURBED_TICK_NANOS * readingCount++;
      case RANDOM_BITS -> perturbation == Perturbation.ALL ? ~value : value;
      case UUID_BITS ->
          perturbation == Perturbation.ALL ? value ^ ConsumedValue.UUID_RANDOM_BITS : value;
    };
  }

  private long takeValue(Source source, int callerHash) {
    Caller caller = new Caller(source, callerHash);
    Deque<Long> remaining = recordedValues.get(caller);
    Long recorded = remaining == null ? null : remaining.poll();
    return switch (source) {
      case EPOCH_NANOS -> {
        epochNanos = recorded == null ? epochNanos + TICK_NANOS : recorded;
        yield epochNanos;
      }
      case MONOTONIC_NANOS -> {
        monotonicNanos = recorded == null ? monotonicNanos + TICK_NANOS : recorded;
        yield monotonicNanos;
      }
      case RANDOM_BITS, UUID_BITS -> recorded == null ? deriveRandomBits(caller) : recorded;
    };
  }

  synchronized void advanceClocks(long nanos) {
    epochNanos += nanos;
    monotonicNanos += nanos;
  }

  private long deriveRandomBits(Caller caller) {
    long callerSeed =
        Hashing.combineHashes(Hashing.hashText(caller.source().name()), caller.hash());
    long count = derivedCounts.merge(caller, 1L, Long::sum);
    long bits = Hashing.combineHashes(Hashing.combineHashes(seed, callerSeed), count);
    if (caller.source() != Source.UUID_BITS) {
      // Later draws differ, so that a loop which rejects a value ends.
      return count > 1 || randomDraw == RandomDraw.DERIVED
          ? bits
          : randomDraw == RandomDraw.MINIMUM ? 0 : -1;
    }
    // The first half of a UUID holds the version, and the second the variant.
    return count % 2 == 1
        ? (bits & ~UUID_VERSION_MASK) | UUID_VERSION_4
        : (bits & (-1L >>> 2)) | Long.MIN_VALUE;
  }
}
