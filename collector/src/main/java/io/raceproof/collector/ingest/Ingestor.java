package io.raceproof.collector.ingest;

import io.raceproof.collector.peer.ClusterClock;
import io.raceproof.collector.peer.Peers;
import io.raceproof.collector.platform.Scheduler;
import io.raceproof.collector.replication.StorageQueue;
import io.raceproof.protocol.batch.Batch;
import io.raceproof.protocol.batch.BatchHeader;
import io.raceproof.protocol.cluster.EmitterRegistration;
import io.raceproof.protocol.cluster.StoreUsage;
import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.io.Timeline;
import io.raceproof.protocol.wire.Frame;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * The collector's side of the emitter protocol. Each batch is acknowledged after all its copies are
 * fsynced, or is refused. Confined to the collector's thread.
 */
public final class Ingestor {
  private static final int MIN_RETRY_MILLIS = 50;

  /** Spreads the retries so that their total rate does not depend on the number of emitters. */
  private static final int RETRY_MILLIS_PER_EMITTER = 2;

  /** Reading a batch only to refuse it costs CPU, so a saturated thread asks for fewer retries. */
  private static final int RETRY_THREAD_DELAY_FACTOR = 3;

  private static final int TIMELINE_SAMPLE_INTERVAL = 16;

  private static final int MAX_PORT = 65_535;

  /** After this silence an emitter may have been retired, so its next batch registers it again. */
  private static final long SILENCE_MICROS = 2_000_000;

  /** How long a connection that is being moved may wait for its acknowledgements. */
  private static final long CLOSE_TIMEOUT_MICROS = 2_000_000;

  private final Peers peers;
  private final Admission admission;
  private final FlowController flow;
  private final StorageQueue storage;
  private final Scheduler scheduler;
  private final Consumer<EmitterRegistration> onRegistration;
  private final Map<EmitterLink, EmitterConnection> connections = new LinkedHashMap<>();
  private final StoreUsageSampler storeUsages = new StoreUsageSampler();
  private Frame.Welcome welcome = new Frame.Welcome(List.of());
  private long nextConnectionId;
  private long acknowledgedEventCount;

  public Ingestor(
      Peers peers,
      Admission admission,
      FlowController flow,
      StorageQueue storage,
      Consumer<EmitterRegistration> onRegistration) {
    this.peers = peers;
    this.admission = admission;
    this.storage = storage;
    this.flow = flow;
    this.scheduler = peers.getClock();
    this.onRegistration = onRegistration;
    flow.setConnections(connections.values());
  }

  /**
   * Handles {@code frame}, or throws {@link FormatException} if it violates the protocol. The
   * transport has checked a hello's token.
   */
  public void handleFrame(EmitterLink link, Frame frame) {
    EmitterConnection connection = connections.get(link);
    if (frame instanceof Frame.BatchData data && connection != null) {
      handleBatch(connection, Batch.decode(data.batch()));
    } else if (frame instanceof Frame.CreditRequest request && connection != null) {
      if (request.requestedBytes() > Batch.MAX_BYTES) {
        throw new FormatException(
            "requestedBytes " + request.requestedBytes() + " exceeds " + Batch.MAX_BYTES);
      }
      flow.handleRequest(connection, request);
    } else if (frame instanceof Frame.ClockProbe probe) {
      ClusterClock clock = peers.getClock();
      if (clock.isSynchronized()) {
        link.sendFrame(
            new Frame.ClockReply(
                probe.sentLocalMicros(), clock.getWallMicros(), clock.getSpreadMicros()));
      } else if (!peers.isSelfMember()) {
        closeLink(link);
      }
    } else if (frame instanceof Frame.Hello hello && connection == null) {
      handleHello(link, hello);
    } else {
      throw new FormatException(
          "unexpected "
              + frame.getClass().getSimpleName()
              + " frame "
              + (connection == null ? "before" : "after")
              + " the hello");
    }
  }

  public void handleDisconnect(EmitterLink link) {
    EmitterConnection connection = connections.remove(link);
    if (connection != null) {
      flow.removeConnection(connection);
    }
  }

  /**
   * Tells the emitters of the new map's collectors, and disconnects them if this one is ejected.
   */
  public void startEpoch() {
    welcome =
        new Frame.Welcome(
            FailoverOrder.listAddresses(
                peers.getMap().collectors().stream()
                    .filter(member -> peers.isActive(member.incarnation()))
                    .toList(),
                peers.getSelf().incarnation()));
    connections.keySet().forEach(link -> link.sendFrame(welcome));
    if (!peers.isSelfMember()) {
      List.copyOf(connections.keySet()).forEach(this::closeLink);
    }
  }

  /**
   * Closes a part of the excess connections, so that a new or restarted collector gets its share,
   * and an overloaded one no more than its share. Call it once per second.
   */
  public void rebalanceConnections() {
    long now = scheduler.getMonotonicMicros();
    List<EmitterConnection> excess = new ArrayList<>(flow.selectExcessConnections());
    int excessCount = countExcessConnections();
    if (excessCount > 0) {
      connections.values().stream().limit(1 + excessCount / 8).forEach(excess::add);
    }
    for (EmitterConnection connection : excess) {
      if (connection.closeDeadlineMicros == 0) {
        connection.closeDeadlineMicros = now + CLOSE_TIMEOUT_MICROS;
        flow.removeConnection(connection);
      }
    }
    List.copyOf(connections.values()).forEach(this::closeIfDue);
  }

  /** Returns the acknowledged events that each connected emitter has last reported. */
  public Map<Long, Long> listAcknowledgedByEmitter() {
    return connections.values().stream()
        .filter(connection -> connection.batchCreatedMicros != 0)
        .collect(
            Collectors.toMap(
                connection -> connection.registration.origin().emitterId(),
                connection -> connection.acknowledgedEventCount,
                Math::max));
  }

  /** Returns the samples since the last call. */
  public List<StoreUsage> takeStoreUsages() {
    return storeUsages.takeUsages(scheduler.getMonotonicMicros());
  }

  public Collection<EmitterRegistration> listEmitters() {
    return connections.values().stream().map(connection -> connection.registration).toList();
  }

  public int getConnectionCount() {
    return connections.size();
  }

  public long getAcknowledgedEventCount() {
    return acknowledgedEventCount;
  }

  private void handleHello(EmitterLink link, Frame.Hello hello) {
    if (hello.probePort() > MAX_PORT) {
      throw new FormatException("probePort " + hello.probePort() + " exceeds " + MAX_PORT);
    }
    EmitterRegistration emitter =
        new EmitterRegistration(
            hello.origin(),
            hello.startMicros(),
            hello.probePort() == 0
                ? ""
                : link.selectProbeHost(hello.probeHost()) + ":" + hello.probePort());
    // Windows must wait for the emitter even if no collector accepts its batches.
    onRegistration.accept(emitter);
    if (admission.findOutage() != null) {
      link.closeLink();
      return;
    }
    EmitterConnection connection =
        new EmitterConnection(nextConnectionId++, link, emitter, hello.supportsCredits());
    connections.put(link, connection);
    flow.addConnection(connection);
    link.sendFrame(welcome);
  }

  private void handleBatch(EmitterConnection connection, Batch batch) {
    EmitterRegistration emitter = connection.registration;
    long emitterId = emitter.origin().emitterId();
    BatchHeader header = batch.header();
    long sequence = header.id().sequence();
    if (header.id().emitterId() != emitterId || sequence < 0) {
      throw new FormatException(header.id() + " is not a batch of emitter " + emitterId);
    }
    EmitterRegistration current = emitter.withAliveMicros(header.createdMicros());
    connection.registration = current;
    if (current.aliveMicros() > emitter.aliveMicros() + SILENCE_MICROS) {
      onRegistration.accept(current);
    }
    connection.acknowledgedEventCount =
        Math.max(connection.acknowledgedEventCount, header.ledger().acknowledged());
    Refusal refusal = storage.hasBatch(header.id()) ? null : admission.findOutage();
    if (!flow.admitBatch(connection, batch) || refusal != null) {
      refuseBatch(connection.link, sequence, refusal == null ? Refusal.OVERLOADED : refusal);
      return;
    }
    storeUsages.observeBatch(batch);
    connection.storingBatchCount++;
    long arrivalMicros = scheduler.getWallMicros();
    storage.addBatch(
        batch,
        durable -> {
          connection.storingBatchCount--;
          if (durable) {
            acknowledgedEventCount += header.eventCount();
            connection.link.sendFrame(new Frame.Ack(sequence, scheduler.getWallMicros()));
            logAcknowledgement(header, arrivalMicros);
            flow.recordStoredBatch(batch);
            closeIfDue(connection);
          } else {
            refuseBatch(connection.link, sequence, Refusal.LOG_FULL);
          }
        });
  }

  private void logAcknowledgement(BatchHeader header, long arrivalMicros) {
    if (Timeline.ENABLED && header.id().sequence() % TIMELINE_SAMPLE_INTERVAL == 0) {
      long now = scheduler.getWallMicros();
      Timeline.logStage(
          Timeline.Stage.ACKNOWLEDGED, now - header.createdMicros(), now - arrivalMicros);
    }
  }

  /**
   * Also closes the connection, which makes the emitter fail over, unless no collector is better
   * off.
   */
  private void refuseBatch(EmitterLink link, long sequence, Refusal refusal) {
    int retryMillis =
        MIN_RETRY_MILLIS
            + Math.floorMod(
                Hashing.combineHashes(sequence, scheduler.getMonotonicMicros()),
                1
                    + RETRY_MILLIS_PER_EMITTER * connections.size()
                    + RETRY_THREAD_DELAY_FACTOR
                        * (int) TimeUnit.MICROSECONDS.toMillis(admission.getThreadDelayMicros()));
    link.sendFrame(new Frame.Refused(sequence, retryMillis, refusal.getDescription()));
    if (refusal != Refusal.OVERLOADED || flow.isOverloadedAlone()) {
      closeLink(link);
    }
  }

  /** Returns by how many the connections exceed a fair share with some slack. */
  private int countExcessConnections() {
    double mean =
        peers
            .streamProgress()
            .mapToInt(progress -> progress.load().connectionCount())
            .average()
            .orElse(connections.size());
    return connections.size() - (int) (1.2 * Math.ceil(mean)) - (flow.isOverloaded() ? 0 : 8);
  }

  /** Waiting for the acknowledgements keeps the emitter from sending those batches again. */
  private void closeIfDue(EmitterConnection connection) {
    if (connection.closeDeadlineMicros != 0
        && (connection.storingBatchCount == 0
            || scheduler.getMonotonicMicros() >= connection.closeDeadlineMicros)
        && connections.containsKey(connection.link)) {
      closeLink(connection.link);
    }
  }

  private void closeLink(EmitterLink link) {
    handleDisconnect(link);
    link.closeLink();
  }
}
