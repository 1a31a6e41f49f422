package io.raceproof.benchmarks.overload;

import io.raceproof.benchmarks.ingest.RaceproofCluster;
import io.raceproof.emitter.Emitter;
import io.raceproof.protocol.batch.EmitterLedger;
import io.raceproof.protocol.clock.HybridClock;
import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.concurrent.PeriodicTask;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.CodeFrame;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.event.TaskState;
import io.raceproof.protocol.event.ValueSummary;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Emits overlapping blind writes, in many classes that each recur. Thread-safe. */
final class HarmlessConflicts implements AutoCloseable {
  /** Below the number of patterns from which a service may access any. */
  private static final int PATTERN_COUNT = 240;

  private static final Duration INTERVAL = Duration.ofMillis(50);
  private static final Duration RECURRENCE = Duration.ofSeconds(8);

  private final Origin origin;
  private final Emitter emitter;
  private final List<Site> sites;
  private final PeriodicTask task;
  private long conflictCount;

  HarmlessConflicts(RaceproofCluster cluster, int classCount) throws IOException {
    origin = new Origin(new SplittableRandom().nextLong(), "harmless", "harmless", "");
    emitter = Emitter.start(cluster.createEmitterSettings(origin));
    sites =
        IntStream.range(0, classCount)
            .mapToObj(
                index ->
                    Site.of(
                        origin.service(),
                        "POST /touch",
                        List.of(new CodeFrame("Harmless" + index, "saveValue", "", 1))))
            .toList();
    long countPerInterval = 1 + classCount / RECURRENCE.dividedBy(INTERVAL);
    task =
        PeriodicTask.start(
            "bench-harmless",
            INTERVAL,
            () -> LongStream.range(0, countPerInterval).forEach(unused -> emitConflict()));
  }

  EmitterLedger getLedger() {
    return emitter.getLedger();
  }

  /** Emits no further conflict. The emitter still delivers the earlier ones. */
  void stopConflicts() {
    task.close();
  }

  @Override
  public void close() {
    task.close();
    emitter.close();
  }

  private static String getKeyPrefix(int patternIndex) {
    return "seen" + (char) ('g' + patternIndex / 20) + (char) ('g' + patternIndex % 20) + ":";
  }

  private void emitConflict() {
    int classIndex = (int) (conflictCount++ % sites.size());
    HybridClock clock = emitter.getBuffer().getClock();
    long startMicros = clock.readMicros();
    Resource resource =
        new Resource(
            "redis://harmless:6379/0",
            getKeyPrefix(classIndex % PATTERN_COUNT) + conflictCount,
            "");
    Access write =
        new Access(resource, AccessType.WRITE, ValueSummary.UNKNOWN, ValueSummary.ofNumber(1));
    for (int step : new int[] {1, 0}) {
      for (int request = 0; request < 2; request++) {
        emitter
            .getBuffer()
            .emitEvent(
                new Event(
                    step == 0 ? EventKind.ENTRY : EventKind.COMMAND,
                    origin,
                    sites.get(classIndex),
                    new Position(
                        Hashing.combineHashes(origin.emitterId() + conflictCount, request),
                        Label.of(step),
                        startMicros,
                        step == 0 ? startMicros : clock.readMicros(),
                        clock.readMicros()),
                    new TaskState(0, false, 0, 0),
                    new Operation(
                        step == 0 ? Protocol.HTTP : Protocol.REDIS,
                        resource.store(),
                        Bytes.EMPTY,
                        Bytes.EMPTY,
                        Completion.REPLIED),
                    step == 0 ? List.of() : List.of(write),
                    List.of()));
      }
    }
  }
}
