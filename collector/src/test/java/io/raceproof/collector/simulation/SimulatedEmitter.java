package io.raceproof.collector.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.collector.ingest.EmitterLink;
import io.raceproof.collector.ingest.Ingestor;
import io.raceproof.emitter.EmitterSession;
import io.raceproof.emitter.EmitterSettings;
import io.raceproof.emitter.Transport;
import io.raceproof.protocol.batch.Batch;
import io.raceproof.protocol.batch.BatchHeader;
import io.raceproof.protocol.batch.BatchId;
import io.raceproof.protocol.clock.HybridClock;
import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.wire.Frame;
import io.raceproof.protocol.wire.FrameCodec;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One process that runs the real {@link EmitterSession} over simulated connections, and records its
 * traffic.
 */
final class SimulatedEmitter implements Transport {

  private static final long MAX_CLOCK_SKEW_MICROS = 30_000;
  private static final long RETRANSMIT_MICROS = 1_000_000;

  final Origin origin;
  final String host;
  final long startMicros;
  final SimulatedProcess process;
  final EmitterSession session;

  /** The sequence number of the batch that the network discards, or -1. */
  long withheldSequence = -1;

  /** Selects further batches that the network discards. */
  Predicate<BatchHeader> withheldBatches = header -> false;

  /** Whether a firewall refuses new probes. */
  boolean firewalled;

  boolean hostVanished;
  final List<Long> operatorRetirementMicros = new ArrayList<>();
  long nextSequence;
  private final SimulatedCluster cluster;
  private @Nullable Connection connection;
  private boolean stopping;
  private boolean previousProtocol;

  SimulatedEmitter(SimulatedCluster cluster, Origin origin) {
    this.cluster = cluster;
    this.origin = origin;
    this.startMicros = cluster.queue.getNowMicros();
    this.host = origin.instanceId();
    process = new SimulatedProcess(cluster.queue);
    process.setClockOffset(
        cluster.queue.random.nextLong(-MAX_CLOCK_SKEW_MICROS, MAX_CLOCK_SKEW_MICROS));
    List<String> addresses =
        cluster.collectors.stream().map(collector -> collector.dataAddress).toList();
    session =
        new EmitterSession(
            new EmitterSettings(origin, addresses),
            "",
            new HybridClock(process::getWallMicros),
            this);
    process.repeatTask(
        EmitterSession.TICK_MICROS,
        () -> {
          session.runTick();
          if (session.isFinished()) {
            process.killProcess();
          }
        });
  }

  boolean isRunning() {
    return process.isAlive() && !stopping;
  }

  void emitEvent(Event event) {
    if (isRunning()) {
      cluster.history.emittedEvents.add(event);
      session.getBuffer().emitEvent(event);
    }
  }

  long readMicros() {
    return session.getBuffer().getClock().readMicros();
  }

  /** Does nothing if the emitter is not on the roster. */
  void retireAsOperator() {
    if (cluster.controller.findRosterEntry(origin.emitterId()).isPresent()) {
      cluster.controller.retireEmitter(host);
      operatorRetirementMicros.add(cluster.queue.getNowMicros());
    }
  }

  void setDisconnected(boolean disconnected) {
    cluster.collectors.forEach(
        collector -> cluster.network.setBlocked(host, collector.host, disconnected));
  }

  /** Reconnects without credits, and from then on reads a sampling frame as 3e4ec1ee does. */
  void usePreviousProtocol() {
    previousProtocol = true;
    session.handleDisconnect();
  }

  void beginShutdown() {
    stopping = true;
    process.runTask(session::beginShutdown);
  }

  @Override
  public void openConnection(String address, int connectTimeoutMillis) {
    connection = new Connection(cluster.getCollector(address));
  }

  @Override
  public void sendFrame(Frame frame) {
    Connection current = connection;
    if (frame instanceof Frame.BatchData data) {
      Batch batch = Batch.decode(data.batch());
      BatchId id = batch.header().id();
      History.SentBatch record =
          cluster.history.batches.computeIfAbsent(id, unused -> new History.SentBatch(batch));
      nextSequence = Math.max(nextSequence, id.sequence() + 1);
      if (withheldBatches.test(batch.header()) || id.sequence() == withheldSequence) {
        return;
      }
      current.sendUpstream(
          () -> {
            record.firstDeliveredMicros =
                Math.min(record.firstDeliveredMicros, cluster.queue.getNowMicros());
            current.collector.consumeCpu(data.batch(), SimulatedCollector.READ_CPU_SHARE);
          });
    }
    Frame sent =
        previousProtocol && frame instanceof Frame.Hello hello
            ? new Frame.Hello(origin, hello.startMicros(), hello.probePort(), hello.token())
            : frame;
    current.sendUpstream(() -> current.ingestor.handleFrame(current, sent));
  }

  @Override
  public void closeConnection() {
    Connection closed = connection;
    connection = null;
    if (closed != null) {
      closed.sendUpstream(() -> closed.ingestor.handleDisconnect(closed));
    }
  }

  @Override
  public int getProbePort() {
    return 1;
  }

  private static Frame convertToPreviousProtocol(Frame frame) {
    assertThat(frame).isNotInstanceOfAny(Frame.FlowControl.class, Frame.Credit.class);
    if (!(frame instanceof Frame.Sampling)) {
      return frame;
    }
    int offset = FrameCodec.LENGTH_BYTES + 1;
    ByteBuffer encoded = FrameCodec.encodeFrame(frame);
    ByteReader fields =
        new ByteReader(encoded.array(), encoded.arrayOffset() + offset, encoded.limit() - offset);
    return new Frame.Sampling(0, fields.readVarLong(), 0, 0);
  }

  /** One direction of a connection. Like TCP, it keeps the order and stalls during a partition. */
  private final class Pipe {
    private final Deque<Runnable> deliveries = new ArrayDeque<>();
    private final String collectorHost;
    private final SimulatedProcess receiver;

    Pipe(String collectorHost, SimulatedProcess receiver) {
      this.collectorHost = collectorHost;
      this.receiver = receiver;
    }

    void addDelivery(Runnable delivery) {
      if (deliveries.isEmpty()) {
        cluster.queue.scheduleTask(cluster.network.drawDelayMicros(), this::deliverAll);
      }
      deliveries.add(delivery);
    }

    private void deliverAll() {
      if (!cluster.network.isConnected(host, collectorHost)) {
        cluster.queue.scheduleTask(RETRANSMIT_MICROS, this::deliverAll);
        return;
      }
      while (!deliveries.isEmpty()) {
        receiver.runTask(deliveries.remove());
      }
    }
  }

  private final class Connection implements EmitterLink {
    final SimulatedCollector collector;
    final Ingestor ingestor;
    private final Pipe upstream;
    private final Pipe downstream;
    private boolean closed;

    Connection(SimulatedCollector collector) {
      this.collector = collector;
      ingestor = collector.node.getIngestor();
      upstream = new Pipe(collector.host, collector.process);
      downstream = new Pipe(collector.host, process);
    }

    @Override
    public String selectProbeHost(String advertisedHost) {
      return host;
    }

    @Override
    public void sendFrame(Frame frame) {
      if (frame instanceof Frame.Ack ack) {
        History.SentBatch sent =
            cluster.history.batches.get(new BatchId(origin.emitterId(), ack.sequence()));
        PromiseChecker.checkAcknowledgement(cluster, sent.batch);
        sendDownstream(
            () ->
                sent.acknowledgedMicros =
                    Math.min(sent.acknowledgedMicros, cluster.queue.getNowMicros()));
      }
      Frame received = previousProtocol ? convertToPreviousProtocol(frame) : frame;
      sendDownstream(() -> session.handleFrame(received, process.getWallMicros()));
    }

    @Override
    public void closeLink() {
      sendDownstream(session::handleDisconnect);
      closed = true;
    }

    void sendUpstream(Runnable delivery) {
      upstream.addDelivery(
          () -> {
            if (!closed) {
              delivery.run();
            }
          });
    }

    private void sendDownstream(Runnable delivery) {
      if (!closed) {
        downstream.addDelivery(
            () -> {
              if (equals(connection)) {
                delivery.run();
              }
            });
      }
    }
  }
}
