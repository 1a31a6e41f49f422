package io.raceproof.collector.simulation;

import io.raceproof.emitter.EventBuffer;
import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.EventKind;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lost updates that each occur once, with their own key and signature, so that every access of
 * theirs is needed to find them. Each of the two requests crosses two services.
 */
final class Workload {
  private static final long STEP_MICROS = 200_000;

  record Race(long keyHash, long startMicros, List<Long> traceIds) {}

  final List<Race> races = new ArrayList<>();

  /** An emitter that takes part in no race. */
  @Nullable SimulatedEmitter excludedEmitter;

  String keyPrefix = "stock:";

  /** Whether all races have one signature. */
  boolean recurring;

  /** Whether the requests omit their read, so that their conflict is no anomaly. */
  boolean writesBlindly;

  /** How long a race's requests continue after their writes. */
  long responseDelayMicros;

  /** The request body of each race's requests. */
  Bytes requestBody = Bytes.EMPTY;

  /** Races use only this many of the running emitters, the oldest ones. */
  int racingEmitterCount = Integer.MAX_VALUE;

  private final SimulatedCluster cluster;

  Workload(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  void startRace() {
    String key = keyPrefix + races.size();
    String endpoint = "POST /race" + (recurring ? 0 : races.size());
    races.add(
        new Race(
            TraceBuilder.getResource(key).hashKey(),
            cluster.queue.getNowMicros(),
            List.of(startRequest(key, endpoint), startRequest(key, endpoint))));
  }

  /** Emits a request that only reads a key of the races' pattern. */
  void emitRead(SimulatedEmitter emitter, Bytes body) {
    emitRead(emitter, "stock:", body);
  }

  void emitRead(SimulatedEmitter emitter, String readKeyPrefix, Bytes body) {
    long startMicros = emitter.readMicros();
    TraceBuilder trace =
        new TraceBuilder(cluster.queue.random.nextLong(), startMicros, "GET /stock");

    emitter.emitEvent(
        trace.createCommand(
            endStep(emitter, startMicros, 1),
            readKeyPrefix + cluster.queue.random.nextInt(100_000, 900_000),
            AccessType.READ));
    emitter.emitEvent(
        trace.createEvent(
            EventKind.ENTRY, endStep(emitter, startMicros, 0), body, List.of(), List.of()));
  }

  /** Emits a request that accesses no store. */
  void emitStatelessRequest(SimulatedEmitter emitter) {
    long startMicros = emitter.readMicros();
    emitter.emitEvent(
        new TraceBuilder(cluster.queue.random.nextLong(), startMicros, "GET /page")
            .createMessage(EventKind.ENTRY, endStep(emitter, startMicros, 0)));
  }

  private long startRequest(String key, String endpoint) {
    List<SimulatedEmitter> emitters =
        cluster.listRunningEmitters().stream()
            .filter(emitter -> emitter != excludedEmitter)
            .limit(racingEmitterCount)
            .toList();
    SimulatedEmitter caller = cluster.drawElement(emitters);
    SimulatedEmitter callee = cluster.drawElement(emitters);
    long callMicros = caller.readMicros();
    callee.session.getBuffer().getClock().observePeer(callMicros);
    long entryMicros = callee.readMicros();
    TraceBuilder trace = new TraceBuilder(cluster.queue.random.nextLong(), callMicros, endpoint);
    if (!writesBlindly) {
      callee.emitEvent(
          trace.createCommand(endStep(callee, entryMicros, 1, 1), key, AccessType.READ));
    }
    cluster.queue.scheduleTask(
        STEP_MICROS,
        () -> {
          EventBuffer.PendingCommand pending =
              callee.session.getBuffer().beginCommand(TraceBuilder.getResource(key).hashKey());
          long writeMicros = callee.readMicros();
          cluster.queue.scheduleTask(
              cluster.queue.random.nextLong(2 * STEP_MICROS),
              () -> {
                callee.emitEvent(
                    trace.createCommand(endStep(callee, writeMicros, 1, 2), key, AccessType.WRITE));
                pending.end();
                callee.emitEvent(
                    trace.createMessage(EventKind.ENTRY, endStep(callee, entryMicros, 1, 0)));
                caller.emitEvent(
                    trace.createMessage(EventKind.CALL, endStep(caller, callMicros, 1)));
                cluster.queue.scheduleTask(
                    responseDelayMicros,
                    () ->
                        caller.emitEvent(
                            trace.createEvent(
                                EventKind.ENTRY,
                                endStep(caller, callMicros, 0),
                                requestBody,
                                List.of(),
                                List.of())));
              });
        });
    return trace.traceId();
  }

  static TraceBuilder.Step endStep(SimulatedEmitter emitter, long startMicros, int... path) {
    return new TraceBuilder.Step(emitter.origin, Label.of(path), startMicros, emitter.readMicros());
  }
}
