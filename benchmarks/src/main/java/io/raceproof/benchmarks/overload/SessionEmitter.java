package io.raceproof.benchmarks.overload;

import io.netty.channel.EventLoop;
import io.raceproof.benchmarks.ingest.RaceproofCluster;
import io.raceproof.benchmarks.traffic.BatchSource;
import io.raceproof.benchmarks.traffic.Traffic;
import io.raceproof.emitter.EmitterSession;
import io.raceproof.emitter.EmitterSettings;
import io.raceproof.protocol.batch.BatchHeader;
import io.raceproof.protocol.batch.BatchId;
import io.raceproof.protocol.batch.BatchWriter;
import io.raceproof.protocol.batch.EmitterLedger;
import io.raceproof.protocol.batch.Gap;
import io.raceproof.protocol.batch.Seal;
import io.raceproof.protocol.clock.HybridClock;
import io.raceproof.protocol.codec.ByteWriter;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.wire.Frame;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Sends generated batches through the product's {@link EmitterSession}, with its credits, timeouts,
 * sampling and buffer limit. It keeps or samples out 250 ms of traffic at a time, so a slice holds
 * 250 ms more than an agent's. Confined to its event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class SessionEmitter {
  private static final ThreadLocal<ByteWriter> SCRATCH =
      ThreadLocal.withInitial(() -> new ByteWriter(1 << 16));
  private static final ThreadLocal<BatchWriter> EMPTY_WRITER =
      ThreadLocal.withInitial(BatchWriter::new);

  private final SessionFleet fleet;
  private final EventLoop loop;
  private final SessionTraffic traffic;
  private final long emitterId;
  private final HybridClock clock = HybridClock.createSystemClock();
  private final EmitterSession session;
  private final Map<Long, BatchHeader> unacknowledged = new HashMap<>();
  private Seal seal;
  private long nextSequence;
  private long batchedCount;
  private long acknowledgedCount;
  private long refusedCount;
  private long sampledOutCount;
  private long droppedCount;

  SessionEmitter(
      SessionFleet fleet,
      RaceproofCluster cluster,
      EventLoop loop,
      SessionTraffic traffic,
      int index) {
    this.fleet = fleet;
    this.loop = loop;
    this.traffic = traffic;
    Origin template = traffic.getSource().getOrigin();
    emitterId = fleet.getEmitterId(index);
    EmitterSettings settings =
        cluster.createEmitterSettings(
            new Origin(
                emitterId, template.service(), template.instanceId(), template.buildDigest()));
    session =
        EmitterSession.createForEncodedBatches(
            settings,
            cluster.getEmitterToken(),
            clock,
            new NettyTransport(
                loop,
                cluster.findTlsContext(),
                fleet.localAddress,
                address -> fleet.isCutOff(index, address),
                this::handleFrame,
                this::handleDisconnect));
    seal = new Seal(fleet.startMicros, List.of(), false);
  }

  void startSending() {
    scheduleTask(0, this::runTick);
    scheduleInterval(0);
  }

  private void runTick() {
    session.runTick();
    scheduleTask(Traffic.BATCH_MICROS, this::runTick);
  }

  private void scheduleInterval(long index) {
    scheduleTask(
        fleet.startMicros + traffic.getSource().getDelayMicros(index) - clock.readLocalMicros(),
        () -> {
          boolean last = fleet.isStopping();
          addInterval(index, last);
          if (last) {
            fleet.runningEmitterCount.decrementAndGet();
          } else {
            scheduleInterval(index + 1);
          }
        });
  }

  /** Adds one batch for each copy of the interval's traffic, or one gap record for all. */
  private void addInterval(long index, boolean last) {
    long endMicros = fleet.startMicros + traffic.getSource().getDelayMicros(index);
    long startMicros = endMicros - Traffic.BATCH_MICROS;
    int copyCount = fleet.getCopyCount(index / Traffic.BATCHES_PER_CYCLE);
    SessionTraffic.Interval interval =
        traffic.createInterval(
            new BatchSource.Stamp(new BatchId(emitterId, index), fleet.startMicros, 0, last),
            copyCount);
    long totalCount = interval.parts().stream().mapToLong(SessionTraffic.Part::eventCount).sum();
    Seal next = interval.seal();
    fleet.recordSeal(next, endMicros);
    boolean sampledOut = session.getBuffer().isSampledOut(startMicros, endMicros);
    if (sampledOut || session.isOutboxFull()) {
      sampledOutCount += sampledOut ? totalCount : 0;
      droppedCount += sampledOut ? 0 : totalCount;
      fleet.recordGap(sampledOut, totalCount, endMicros);
      Gap.Cause cause = sampledOut ? Gap.Cause.SAMPLED_OUT : Gap.Cause.BUFFER_FULL;
      seal = next;
      BatchHeader header =
          createHeader(
              0,
              endMicros,
              List.of(new Gap(cause, startMicros, endMicros, totalCount, Set.of(), true)));
      session.addEncodedBatch(header, EMPTY_WRITER.get().finishBatch(header));
      return;
    }
    for (int copyIndex = 0; copyIndex < copyCount; copyIndex++) {
      seal = copyIndex == copyCount - 1 ? next : seal;
      SessionTraffic.Part part = interval.parts().get(copyIndex);
      BatchHeader header = createHeader(part.eventCount(), endMicros, List.of());
      session.addEncodedBatch(header, part.sections().get().encodeBatch(header, SCRATCH.get()));
    }
  }

  private BatchHeader createHeader(int eventCount, long createdMicros, List<Gap> gaps) {
    batchedCount += eventCount;
    BatchHeader header =
        new BatchHeader(
            new BatchId(emitterId, nextSequence++),
            eventCount,
            batchedCount - eventCount,
            createdMicros,
            seal,
            gaps,
            new EmitterLedger(
                batchedCount + sampledOutCount + droppedCount,
                acknowledgedCount,
                batchedCount - acknowledgedCount,
                sampledOutCount,
                droppedCount,
                refusedCount),
            List.of());
    unacknowledged.put(header.id().sequence(), header);
    fleet.recordBatch(eventCount);
    return header;
  }

  private void handleFrame(Frame frame) {
    if (frame instanceof Frame.Ack ack && unacknowledged.containsKey(ack.sequence())) {
      BatchHeader header = unacknowledged.remove(ack.sequence());
      acknowledgedCount += header.eventCount();
      fleet.recordAcknowledgement(header);
    } else if (frame instanceof Frame.Refused refused
        && unacknowledged.containsKey(refused.sequence())) {
      int eventCount = unacknowledged.get(refused.sequence()).eventCount();
      refusedCount += eventCount;
      fleet.recordRefusal(eventCount);
    } else if (frame instanceof Frame.Rejected rejected) {
      fleet.recordFailure(new IllegalStateException(rejected.reason()));
    }
    session.handleFrame(frame, clock.readLocalMicros());
  }

  private void handleDisconnect() {
    scheduleTask(
        0,
        () -> {
          session.handleDisconnect();
          session.runTick();
        });
  }

  private void scheduleTask(long delayMicros, Runnable task) {
    loop.schedule(task, delayMicros, TimeUnit.MICROSECONDS)
        .addListener(
            future -> {
              if (future.cause() != null && !loop.isShuttingDown()) {
                fleet.recordFailure(future.cause());
              }
            });
  }
}
