package io.raceproof.benchmarks.traffic;

import io.raceproof.protocol.batch.Batch;
import io.raceproof.protocol.batch.BatchHeader;
import io.raceproof.protocol.batch.BatchId;
import io.raceproof.protocol.batch.BatchWriter;
import io.raceproof.protocol.batch.EmitterLedger;
import io.raceproof.protocol.batch.Seal;
import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.event.Origin;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One second of checkouts across up to 400 services, encoded once by the real batch writer. Each
 * later cycle repeats it with new times, trace ids and keys.
 */
public final class Traffic {
  public static final long CYCLE_MICROS = 1_000_000;
  public static final int BATCHES_PER_CYCLE = 4;
  public static final long BATCH_MICROS = CYCLE_MICROS / BATCHES_PER_CYCLE;
  private static final int FLOW_COUNT = 32;
  private static final int MAX_CALL_DEPTH = 5;
  private static final int EVENTS_PER_HOP = 6;

  private static final int MAX_SERVICE_COUNT = 400;
  private static final int MAX_LATE_CYCLE_COUNT = 10;

  private record CallTree(int serviceIndex, int depth, List<CallTree> callees) {}

  /** A hop as one of its two emitters records it. */
  private record Recording(Hop hop, boolean caller) {
    long getMicros() {
      return caller ? hop.endMicros() : hop.startMicros() + 2 * Hop.ACCESS_MICROS;
    }
  }

  private final SplittableRandom random;
  private final int serviceCount;
  private final int latePercent;
  private final List<List<Recording>> recordings;
  private int nextServiceIndex;
  private long eventCount;

  private Traffic(long seed, int emitterCount, int latePercent) {
    this.latePercent = latePercent;
    random = new SplittableRandom(seed);
    serviceCount = Math.min(MAX_SERVICE_COUNT, emitterCount);
    recordings = Stream.<List<Recording>>generate(ArrayList::new).limit(emitterCount).toList();
  }

  /** Returns the batches of each emitter, which together hold {@code eventsPerSecond}. */
  public static List<BatchCycle> createCycles(long seed, int emitterCount, long eventsPerSecond) {
    return createCycles(seed, emitterCount, eventsPerSecond, 0);
  }

  /**
   * As {@link #createCycles(long, int, long)}, but the services' events of {@code latePercent} of
   * the hops are sent 1 to {@value #MAX_LATE_CYCLE_COUNT} s late, while the seals advance.
   */
  public static List<BatchCycle> createCycles(
      long seed, int emitterCount, long eventsPerSecond, int latePercent) {
    Traffic traffic = new Traffic(seed, emitterCount, latePercent);
    // A smaller fleet has fewer flows, so that each service keeps its number of call sites.
    int flowCount = Math.max(1, FLOW_COUNT * traffic.serviceCount / MAX_SERVICE_COUNT);
    List<CallTree> flows = Stream.generate(traffic::createFlow).limit(flowCount).toList();
    while (traffic.eventCount < eventsPerSecond) {
      Hop.Checkout checkout =
          new Hop.Checkout(
              traffic.random.nextLong(),
              traffic.random.nextInt(flows.size()),
              traffic.random.nextLong(CYCLE_MICROS));
      traffic.addHops(
          checkout, flows.get(checkout.flowIndex()), StepPath.ROOT, checkout.startMicros());
    }
    return IntStream.range(0, emitterCount)
        .parallel()
        .mapToObj(
            index ->
                traffic.encodeCycle(
                    index, new SplittableRandom(Hashing.combineHashes(seed, index))))
        .toList();
  }

  private CallTree createFlow() {
    List<CallTree> nodes =
        new ArrayList<>(
            List.of(new CallTree(nextServiceIndex++ % serviceCount, 0, new ArrayList<>())));
    for (int size = random.nextInt(15, 41); nodes.size() < size; ) {
      CallTree caller = nodes.get(random.nextInt(nodes.size()));
      if (caller.depth < MAX_CALL_DEPTH) {
        CallTree callee =
            new CallTree(nextServiceIndex++ % serviceCount, caller.depth + 1, new ArrayList<>());
        caller.callees.add(callee);
        nodes.add(callee);
      }
    }
    return nodes.get(0);
  }

  private Hop addHops(Hop.Checkout checkout, CallTree tree, StepPath branch, long startMicros) {
    int instanceCount = (recordings.size() - tree.serviceIndex + serviceCount - 1) / serviceCount;
    List<Recording> emitter =
        recordings.get(tree.serviceIndex + serviceCount * random.nextInt(instanceCount));
    long micros = startMicros + 2 * Hop.ACCESS_MICROS + random.nextInt(200, 2000);
    int step = 3;
    for (CallTree callee : tree.callees) {
      Hop call = addHops(checkout, callee, branch.appendStep(step++), micros);
      emitter.add(new Recording(call, true));
      micros = call.endMicros() + random.nextInt(200);
    }
    Hop hop = new Hop(checkout, tree.serviceIndex, branch, startMicros, micros);
    emitter.add(new Recording(hop, false));
    eventCount += EVENTS_PER_HOP - (tree.depth == 0 ? EventKind.CALL.eventCount() : 0);
    return hop;
  }

  /** Returns {@code hop}, or its occurrence in an earlier cycle if it is drawn as late. */
  private Hop delayHop(Hop hop, SplittableRandom emitterRandom) {
    return latePercent > 0 && emitterRandom.nextInt(100) < latePercent
        ? hop.shiftCycles(-emitterRandom.nextInt(1, MAX_LATE_CYCLE_COUNT + 1))
        : hop;
  }

  private BatchCycle encodeCycle(int emitterIndex, SplittableRandom emitterRandom) {
    String service = Hop.getServiceName(emitterIndex % serviceCount);
    long emitterId = emitterRandom.nextLong();
    Origin origin =
        new Origin(
            emitterId, service, service + "-" + Long.toHexString(emitterId), "5f1c9a7e03b2d846");
    long phaseMicros = emitterRandom.nextLong(BATCH_MICROS);
    Map<Long, List<Recording>> recordingsByBatch =
        recordings.get(emitterIndex).stream()
            .map(
                recording ->
                    new Recording(
                        recording.hop.shiftCycles(
                            -Math.floorDiv(recording.getMicros() - phaseMicros, CYCLE_MICROS)),
                        recording.caller))
            .sorted(Comparator.comparingLong(Recording::getMicros))
            .collect(
                Collectors.groupingBy(
                    recording -> (recording.getMicros() - phaseMicros) / BATCH_MICROS));
    BatchWriter writer = new BatchWriter();
    List<Batch> batches = new ArrayList<>();
    for (long index = 0; index < BATCHES_PER_CYCLE; index++) {
      for (Recording recording : recordingsByBatch.getOrDefault(index, List.of())) {
        (recording.caller
                ? List.of(recording.hop.createCall(origin))
                : delayHop(recording.hop, emitterRandom).createServiceEvents(origin, emitterRandom))
            .forEach(writer::addEvent);
      }
      batches.add(
          Batch.decode(
              writer.finishBatch(
                  new BatchHeader(
                      new BatchId(emitterId, index),
                      writer.getEventCount(),
                      0,
                      0,
                      new Seal(0, List.of(), false),
                      List.of(),
                      new EmitterLedger(0, 0, 0, 0, 0, 0),
                      List.of()))));
    }
    return new BatchCycle(
        origin,
        phaseMicros,
        KeyPattern.hashPattern(Hop.getSharedPrefix(emitterIndex % serviceCount) + 1),
        batches);
  }
}
