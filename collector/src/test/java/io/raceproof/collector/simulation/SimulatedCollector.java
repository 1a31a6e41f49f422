package io.raceproof.collector.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.analysis.window.Coverage;
import io.raceproof.analysis.window.WindowView;
import io.raceproof.collector.node.CollectorNode;
import io.raceproof.collector.peer.PeerCodec;
import io.raceproof.collector.peer.PeerMessage;
import io.raceproof.collector.platform.Platform;
import io.raceproof.collector.platform.Worker;
import io.raceproof.protocol.batch.Batch;
import io.raceproof.protocol.cluster.CandidateSink;
import io.raceproof.protocol.cluster.CollectorHeartbeat;
import io.raceproof.protocol.cluster.CollectorRegistry;
import io.raceproof.protocol.cluster.HeartbeatReply;
import io.raceproof.protocol.cluster.LeaderBusyException;
import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.cluster.OfferDecision;
import io.raceproof.protocol.cluster.PackedCandidate;
import io.raceproof.protocol.cluster.Role;
import io.raceproof.protocol.cluster.WitnessOffer;
import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.codec.ByteWriter;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.witness.Witness;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One machine that runs the real {@link CollectorNode} on a simulated platform. */
final class SimulatedCollector implements CollectorRegistry, CandidateSink {
  private static final int CODEC_SAMPLING_PERIOD = 64;
  private static final long SCRUB_READ_MICROS = 2000;
  private static final long CPU_TEST_MICROS = 250_000;
  private static final Set<String> READER_NAMES =
      Set.of("lookup", "receipts", "repair", "replay", "search", "shuffle", "verify");

  /**
   * The share of a batch's CPU cost that a refused batch has too. The rest is charged for its copy.
   */
  static final double READ_CPU_SHARE = 0.2;

  final String host;
  final String dataAddress;
  private final SimulatedCluster cluster;
  private final List<SimulatedDisk> disks = new ArrayList<>();
  SimulatedProcess process;
  CollectorNode node;
  long diskDelayMicros;
  long replayDelayMicros;
  long receiptDelayMicros;
  long analysisDelayMicros;

  /** What the shards take for each 100 ms of event time, if it was not 0 at the start. */
  long analysisStepMicros;

  /** What the shards take for each access that a pass pairs, if it was not 0 at the start. */
  long accessCostMicros;

  /** How much of a CPU a busy thread gets, which divides the speed of the shards. */
  double cpuShare = 1;

  long lookupDelayMicros;

  /** The duration of each task that judges windows or witnesses. */
  long judgeDelayMicros;

  Consumer<PeerMessage> onMessageSent = message -> {};

  /** Delays every read of the log. */
  long readDelayMicros;

  Consumer<CollectorHeartbeat> onHeartbeat = heartbeat -> {};
  boolean heartbeatsTimeOut;
  boolean losesOfferReplies;

  /** If not null, submissions fail and their witnesses are added here. */
  @Nullable Set<Witness> failedSubmissions;

  /** The rate at which the thread processes batches. */
  long cpuBytesPerSecond = Long.MAX_VALUE;

  private final String failureDomain;
  private Member member;

  SimulatedCollector(SimulatedCluster cluster, String host, @Nullable String zone) {
    this.failureDomain = zone == null ? host : Member.formatFailureDomain(zone, host);
    this.cluster = cluster;
    this.host = host;
    this.dataAddress = host + ":1";
    installEmptyDisk();
  }

  void startProcess() {
    if (process != null && process.isAlive()) {
      return;
    }
    process = new SimulatedProcess(cluster.queue);
    process.setClockOffset(cluster.queue.random.nextLong(-10_000, 10_000));
    member =
        new Member(
            host,
            cluster.queue.random.nextLong(),
            Set.of(Role.COLLECTOR),
            failureDomain,
            "",
            dataAddress);
    Platform platform =
        new Platform(
            process,
            this::createWorker,
            getDisk(),
            new SimulatedProbe(cluster, host, process),
            this,
            this);
    try {
      node = new CollectorNode(member, SimulatedCluster.SETTINGS, platform, this::sendMessage);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    node.startTimers();
  }

  /**
   * Computing workers and the scrubber draw no random delay, so that they do not change a seed's
   * history.
   */
  private Worker createWorker(String name) {
    return switch (name) {
      case "log" ->
          process.createWorker(
              () -> cluster.network.drawDelayMicros() + diskDelayMicros,
              getDisk()::takeWriteMicros);
      case "analysis", "backfill" ->
          addCpuShare(
              analysisStepMicros > 0 || accessCostMicros > 0
                  ? process.createComputingWorker(
                      () -> analysisStepMicros,
                      () -> (long) (accessCostMicros / cpuShare),
                      () -> node.getPairedAccessCount())
                  : process.createWorker(() -> analysisDelayMicros, () -> 0));
      case "cpu-test" ->
          addCpuShare(
              new Worker() {
                /** The task would spin forever, because the simulated clock stands still in it. */
                @Override
                public <T> void submitTask(
                    Callable<T> task, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
                  process.scheduleTask(CPU_TEST_MICROS, () -> onSuccess.accept(null));
                }
              });
      case "candidates", "seals", "views" -> process.createWorker(() -> judgeDelayMicros, () -> 0);
      case "progress" -> process.createWorker(() -> 0, () -> 0);
      case "scrub" -> process.createWorker(() -> SCRUB_READ_MICROS + readDelayMicros, () -> 0);
      default ->
          process.createWorker(
              () ->
                  cluster.network.drawDelayMicros()
                      + (name.equals("replay") ? replayDelayMicros : 0)
                      + (name.equals("receipts") ? receiptDelayMicros : 0)
                      + (name.equals("lookup") ? lookupDelayMicros : 0)
                      + (READER_NAMES.contains(name) ? readDelayMicros : 0),
              () -> 0);
    };
  }

  private Worker addCpuShare(Worker worker) {
    return new Worker() {
      @Override
      public <T> void submitTask(
          Callable<T> task, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
        worker.submitTask(task, onSuccess, onFailure);
      }

      @Override
      public double getCpuShare() {
        return cpuShare;
      }
    };
  }

  void consumeCpu(Bytes batch, double share) {
    process.consumeCpu((long) (share * batch.length() * EventQueue.SECOND / cpuBytesPerSecond));
  }

  void losePower() {
    process.killProcess();
    getDisk().losePower(cluster.queue.random);
  }

  SimulatedDisk getDisk() {
    return disks.get(disks.size() - 1);
  }

  void installDisk(SimulatedDisk disk) {
    disks.add(disk);
  }

  void installEmptyDisk() {
    installDisk(new SimulatedDisk(cluster.mutation != Mutation.NO_FSYNC));
  }

  /**
   * Whether this machine has synced {@code batch}, also to a disk that a fault has replaced since.
   */
  boolean hasEverSynced(Batch batch) {
    return disks.stream().anyMatch(disk -> disk.hasSynced(batch.bytes().unwrap()));
  }

  @Override
  public HeartbeatReply sendHeartbeat(CollectorHeartbeat heartbeat) throws IOException {
    onHeartbeat.accept(heartbeat);
    if (heartbeatsTimeOut) {
      throw new LeaderBusyException("the heartbeat timed out");
    }
    return callController(() -> cluster.controller.sendHeartbeat(heartbeat));
  }

  @Override
  public List<OfferDecision> offerWitnesses(List<WitnessOffer> offers) throws IOException {
    List<OfferDecision> decisions = callController(() -> cluster.controller.offerWitnesses(offers));
    if (losesOfferReplies) {
      throw new IOException("the reply to the offers was lost");
    }
    return decisions;
  }

  @Override
  public void submitCandidate(PackedCandidate candidate) throws IOException {
    if (failedSubmissions != null) {
      failedSubmissions.add(candidate.witness());
      throw new IOException("the submission timed out");
    }
    callController(
        () -> {
          cluster.controller.submitCandidate(candidate);
          return candidate;
        });
  }

  interface ControllerCall<T> {
    T call() throws IOException;
  }

  private <T> T callController(ControllerCall<T> request) throws IOException {
    if (!cluster.network.isReachable(host, SimulatedCluster.CONTROLLER_HOST)) {
      throw new IOException("the request was lost");
    }
    T result = request.call();
    if (!cluster.network.isReachable(SimulatedCluster.CONTROLLER_HOST, host)) {
      throw new IOException("the reply was lost");
    }
    return result;
  }

  private void sendMessage(Member receiver, PeerMessage message) {
    if (cluster.mutation == Mutation.NO_SECOND_COPY
        && message instanceof PeerMessage.CopyRequest request) {
      process.scheduleTask(
          0,
          () ->
              node.handleMessage(
                  receiver, new PeerMessage.CopyReply(List.of(request.copyId()), true)));
      return;
    }
    onMessageSent.accept(message);
    Member sender = member;
    PeerMessage delivered = transformMessage(message);
    SimulatedCollector target = cluster.getCollector(receiver.dataAddress());
    cluster.network.sendMessage(
        host,
        target.host,
        () -> encodeMessage(message).length(),
        () -> {
          if (target.member.matchesIncarnation(receiver.incarnation())) {
            target.process.runTask(() -> target.receiveMessage(sender, delivered));
          }
        });
  }

  private void receiveMessage(Member sender, PeerMessage message) {
    node.handleMessage(sender, message);
    if (message instanceof PeerMessage.CopyRequest request) {
      consumeCpu(request.batch(), 1 - READ_CPU_SHARE);
    }
  }

  private PeerMessage transformMessage(PeerMessage message) {
    if (cluster.mutation == Mutation.NO_COMPLETENESS_GATE
        && message instanceof PeerMessage.CoverageReply reply) {
      Coverage coverage = reply.decodeView().coverage();
      return PeerMessage.CoverageReply.of(
          reply.epoch(),
          new WindowView(
              new Coverage(coverage.fromMicros(), coverage.throughMicros(), List.of()),
              reply.decodeView().expiredBeforeMicros()));
    }
    if (cluster.queue.random.nextInt(CODEC_SAMPLING_PERIOD) != 0) {
      return message;
    }
    assertThat(PeerCodec.readMessage(new ByteReader(encodeMessage(message)))).isEqualTo(message);
    return message;
  }

  private static Bytes encodeMessage(PeerMessage message) {
    ByteWriter writer = new ByteWriter(256);
    Bytes rest = PeerCodec.writeMessage(writer, message);
    writer.writeRaw(rest.unwrap(), 0, rest.length());
    return writer.toBytes();
  }
}
