package io.raceproof.analysis.shard;

import io.raceproof.protocol.batch.AccessRecord;
import io.raceproof.protocol.batch.AccessSite;
import io.raceproof.protocol.batch.AccessView;
import io.raceproof.protocol.clock.TaskClock;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.protocol.witness.Witness;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.ToLongFunction;

/** Builds accesses with times in milliseconds, and runs a shard over them. */
final class AccessHistory {
  static final long START_MICROS = 1_800_000_000_000_000L;
  static final long HORIZON_MICROS = 60_000_000;
  static final long RETENTION_MICROS = 105_000_000;
  static final long LATENESS_MICROS = 21_000_000;
  static final long READ_SITE = 1;
  static final long WRITE_SITE = 2;

  final List<AccessRecord> accesses = new ArrayList<>();
  final List<Witness> witnesses = new ArrayList<>();
  final List<Witness> countedWitnesses = new ArrayList<>();
  final ResourceShard shard;
  long occurrenceCount;
  private long traceCount;

  AccessHistory(long memoryBytes) {
    shard =
        new ResourceShard(
            new ShardLimits(HORIZON_MICROS, RETENTION_MICROS, LATENESS_MICROS, memoryBytes),
            (witness, count) -> {
              witnesses.add(witness);
              occurrenceCount += count;
              if (count > 0) {
                countedWitnesses.add(witness);
              }
            });
  }

  Request startRequest(long keyHash, long startMillis) {
    return new Request(++traceCount, keyHash, startMillis, TaskClock.startRoot());
  }

  /** Delivers the accesses in a shuffled order, then advances the watermark in steps of 250 ms. */
  List<Witness> runShard(long throughMillis) {
    List<AccessRecord> shuffled = new ArrayList<>(accesses);
    accesses.clear();
    Collections.shuffle(shuffled, new Random(1));
    shuffled.stream().map(AccessView::of).forEach(shard::addAccess);
    for (long millis = 0; millis <= throughMillis; millis += 250) {
      shard.advanceTo(toMicros(millis));
    }
    return witnesses;
  }

  List<Witness> runShard() {
    return runShard(200_000);
  }

  /** Delivers each access when the watermark is {@code getDelayMillis} past its end. */
  List<Witness> runShardWithDelays(ToLongFunction<AccessRecord> getDelayMillis) {
    Map<Long, List<AccessRecord>> accessesByStep = new HashMap<>();
    for (AccessRecord access : accesses) {
      long endMillis = (access.position().endMicros() - START_MICROS) / 1000;
      accessesByStep
          .computeIfAbsent(
              (endMillis + getDelayMillis.applyAsLong(access)) / 250, unused -> new ArrayList<>())
          .add(access);
    }
    accesses.clear();
    for (long step = 0; step <= 800; step++) {
      shard.advanceTo(toMicros(step * 250));
      accessesByStep.getOrDefault(step, List.of()).stream()
          .map(AccessView::of)
          .forEach(shard::addAccess);
    }
    return witnesses;
  }

  static long toMicros(long millis) {
    return START_MICROS + millis * 1000;
  }

  final class Request {
    final long traceId;
    long patternId = 7;
    boolean derivedValues;
    long endpointId;
    int fieldHash;
    int lockDigest;
    boolean detached;
    private final long keyHash;
    private final long startMillis;
    private final TaskClock clock;

    private Request(long traceId, long keyHash, long startMillis, TaskClock clock) {
      this.traceId = traceId;
      this.keyHash = keyHash;
      this.startMillis = startMillis;
      this.clock = clock;
      clock.nextLabel();
    }

    Request forkBranch() {
      return new Request(traceId, keyHash, startMillis, TaskClock.startBranch(clock.forkBranch()));
    }

    void addRead(long millis, long value) {
      addAccess(
          READ_SITE,
          AccessType.READ,
          millis,
          ValueSummary.ofNumber(value),
          ValueSummary.ofNumber(value));
    }

    void addWrite(long millis, long value) {
      addAccess(
          WRITE_SITE, AccessType.WRITE, millis, ValueSummary.UNKNOWN, ValueSummary.ofNumber(value));
    }

    void addIncrement(long millis, long before, long after) {
      addAccess(
          WRITE_SITE,
          AccessType.INCREMENT,
          millis,
          ValueSummary.ofNumber(before),
          ValueSummary.ofNumber(after));
    }

    /** A write with an unknown result received no reply. */
    void addAccess(
        long siteId, AccessType type, long millis, ValueSummary before, ValueSummary after) {
      accesses.add(
          new AccessRecord(
              keyHash,
              fieldHash,
              new AccessSite(
                  siteId + (endpointId << 32),
                  (int) siteId,
                  patternId,
                  lockDigest,
                  detached,
                  derivedValues),
              type,
              new Position(
                  traceId,
                  clock.nextLabel(),
                  toMicros(startMillis),
                  toMicros(millis),
                  toMicros(millis) + 200),
              before,
              after,
              type.isWrite() && after.equals(ValueSummary.UNKNOWN)));
    }
  }
}
