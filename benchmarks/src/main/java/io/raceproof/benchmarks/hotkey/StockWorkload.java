package io.raceproof.benchmarks.hotkey;

import io.raceproof.protocol.batch.AccessRecord;
import io.raceproof.protocol.batch.AccessSite;
import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.event.ValueSummary;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Simulates a store under check-then-decrement requests, which overlap harmlessly, and plants harms
 * that each occur once: write-backs of a read up to 55 s old, and one double sale of a last unit.
 */
final class StockWorkload {
  static final long START_MICROS = 1_800_000_000_000_000L;
  static final int ACCESSES_PER_SECOND = 50_000;

  private static final int WRITE_BACK_COUNT = 20;
  private static final long INITIAL_STOCK = 1_000_000_000;
  private static final long HOT_KEY = 1;
  private static final long LAST_UNIT_KEY = -1;
  private static final long FIRST_PLANTED_SITE = 1_000_000;

  enum KeyDistribution {
    /** One key. */
    HOT,
    /** Zipf 0.99 over 10 million keys. */
    ZIPF,
    /** A new key for each request. */
    UNIQUE
  }

  private record Request(
      long traceId, long key, long readSiteId, long startMicros, long durationMicros) {}

  private record Step(Request request, long micros, AccessType type, long readValue) {}

  private final SplittableRandom random;
  private final KeyDistribution distribution;
  private final int endpointCount;
  private final PriorityQueue<Step> steps =
      new PriorityQueue<>(Comparator.comparingLong(Step::micros));
  private final Map<Long, Long> store = new HashMap<>();
  private final Set<Long> writeBackTraceIds = new HashSet<>();
  private final long lastUnitTraceId;
  private long nextRequestMicros = START_MICROS;

  StockWorkload(long seed, KeyDistribution distribution, int endpointCount, long durationMicros) {
    this.random = new SplittableRandom(seed);
    this.distribution = distribution;
    this.endpointCount = endpointCount;
    for (int index = 0; index < WRITE_BACK_COUNT; index++) {
      long delayMicros =
          (long) Math.pow(Math.min(55e6, durationMicros * 0.9), random.nextDouble(0.55, 1));
      long startMicros = START_MICROS + random.nextLong(durationMicros - delayMicros);
      writeBackTraceIds.add(
          startRequest(HOT_KEY, FIRST_PLANTED_SITE + 2L * index, startMicros, delayMicros));
      startRequest(HOT_KEY, 0, startMicros, delayMicros / 2);
    }
    store.put(LAST_UNIT_KEY, 1L);
    long saleMicros = START_MICROS + random.nextLong(durationMicros / 2, durationMicros - 10_000);
    startRequest(LAST_UNIT_KEY, 0, saleMicros, 2000);
    lastUnitTraceId = startRequest(LAST_UNIT_KEY, 0, saleMicros + 500, 2000);
  }

  Set<Long> getWriteBackTraceIds() {
    return writeBackTraceIds;
  }

  long getLastUnitTraceId() {
    return lastUnitTraceId;
  }

  /** Returns the accesses since the previous call, in random order. */
  List<AccessRecord> generateAccesses(long throughMicros) {
    List<AccessRecord> accesses = new ArrayList<>();
    for (;
        nextRequestMicros < throughMicros;
        nextRequestMicros += 2_000_000 / ACCESSES_PER_SECOND) {
      startRequest(
          sampleKey(),
          2L * random.nextInt(endpointCount),
          nextRequestMicros,
          500 + (long) (2000 * random.nextExponential()));
    }
    while (!steps.isEmpty() && steps.element().micros < throughMicros) {
      accesses.add(executeStep(steps.remove()));
    }
    Collections.shuffle(accesses, new Random(random.nextLong()));
    return accesses;
  }

  private long sampleKey() {
    return switch (distribution) {
      case HOT -> HOT_KEY;
      // The inverse of the continuous approximation's distribution function.
      case ZIPF -> (long) Math.pow(1 + random.nextDouble() * (Math.pow(1e7, 0.01) - 1), 100);
      case UNIQUE -> nextRequestMicros;
    };
  }

  private long startRequest(long key, long readSiteId, long startMicros, long durationMicros) {
    Request request = new Request(random.nextLong(), key, readSiteId, startMicros, durationMicros);
    steps.add(new Step(request, startMicros + 300, AccessType.READ, 0));
    return request.traceId;
  }

  private AccessRecord executeStep(Step step) {
    Request request = step.request;
    long before = store.getOrDefault(request.key, INITIAL_STOCK);
    long after = before;
    if (step.type == AccessType.READ) {
      steps.add(
          new Step(
              request,
              step.micros + request.durationMicros,
              request.readSiteId >= FIRST_PLANTED_SITE ? AccessType.WRITE : AccessType.INCREMENT,
              before));
    } else {
      after = step.type == AccessType.WRITE ? step.readValue : before - 1;
      if (distribution != KeyDistribution.UNIQUE || request.key <= HOT_KEY) {
        store.put(request.key, after);
      }
    }
    int stepIndex = step.type == AccessType.READ ? 0 : 1;
    return new AccessRecord(
        Hashing.mixBits(request.key),
        0,
        new AccessSite(
            request.readSiteId + stepIndex,
            (int) request.readSiteId + stepIndex,
            1,
            0,
            false,
            false),
        step.type,
        new Position(
            request.traceId,
            Label.of(3, 2, 1 + stepIndex),
            request.startMicros,
            step.micros - random.nextInt(20, 150),
            step.micros + random.nextInt(20, 150)),
        step.type == AccessType.WRITE ? ValueSummary.UNKNOWN : ValueSummary.ofNumber(before),
        ValueSummary.ofNumber(after),
        false);
  }
}
