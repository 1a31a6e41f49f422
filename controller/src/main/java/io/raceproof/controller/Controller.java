package io.raceproof.controller;

import io.raceproof.controller.blob.BlobDirectory;
import io.raceproof.controller.blob.BlobId;
import io.raceproof.controller.blob.ReplicatedBlobStore;
import io.raceproof.controller.leader.FormatUpgrader;
import io.raceproof.controller.leader.LeaderServices;
import io.raceproof.controller.leader.RevisionService;
import io.raceproof.controller.raft.NoLeaderException;
import io.raceproof.controller.raft.PeerMethod;
import io.raceproof.controller.raft.PeerTransport;
import io.raceproof.controller.raft.RaftNode;
import io.raceproof.controller.raft.RaftSettings;
import io.raceproof.controller.raft.Voter;
import io.raceproof.controller.raft.VoterStatus;
import io.raceproof.controller.state.ControllerState;
import io.raceproof.protocol.cluster.ControllerGroup;
import io.raceproof.protocol.concurrent.PeriodicTask;
import io.raceproof.protocol.config.Configuration;
import io.raceproof.protocol.json.Json;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The controller role: a Raft replica that, while it leads, serves the cluster. Thread-safe. */
public final class Controller implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(Controller.class);
  private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(200);
  private static final Duration MERGE_TIMEOUT = Duration.ofSeconds(6);
  private static final Duration BLOB_SCAN_INTERVAL = Duration.ofSeconds(1);

  /** A scan reads every blob's id, so each this many jobs add one interval between two scans. */
  private static final int JOBS_PER_BLOB_SCAN_INTERVAL = 10_000;

  private final ControllerState state;
  private final RaftNode raft;
  private final ReplicatedBlobStore blobs;
  private final Supplier<Configuration> configuration;
  private final PeriodicTask maintenance;
  private final PeriodicTask reviews;
  private final PeriodicTask blobMaintenance;
  private final PeriodicTask formatUpgrade;
  private final ForeignLogMerger merger;
  private final PeriodicTask mergeTask;
  private @Nullable LeaderServices services;
  private long servicesTerm;

  /** Confined to the blob maintenance thread. */
  private int skippedBlobScanCount;

  /**
   * Where a controller runs.
   *
   * @param voters see {@link RaftSettings#voters()}
   */
  public record Options(String nodeId, List<Voter> voters, Path directory) {}

  public Controller(Options options, PeerTransport transport, Supplier<Configuration> configuration)
      throws IOException {
    this.configuration = configuration;
    BlobDirectory localBlobs = new BlobDirectory(options.directory().resolve("blobs"));
    state = new ControllerState(localBlobs);
    raft =
        new RaftNode(
            new RaftSettings(
                options.nodeId(),
                options.voters(),
                options.directory().resolve("raft"),
                ELECTION_TIMEOUT),
            transport,
            state);
    blobs = new ReplicatedBlobStore(localBlobs, new BlobGroup(), transport);
    merger =
        new ForeignLogMerger(
            raft.getForeignLog(), localBlobs, blobs, command -> sendRecords(command, transport));
    mergeTask =
        PeriodicTask.start(
            "foreign-log-merge",
            MAINTENANCE_INTERVAL,
            () -> {
              if (raft.isStateRecovered() && state.hasFormat(5)) {
                merger.mergeIfPending();
              }
            });
    blobMaintenance =
        PeriodicTask.start("blob-maintenance", BLOB_SCAN_INTERVAL, this::maintainBlobs);
    FormatUpgrader upgrader = new FormatUpgrader(raft, state, transport);
    formatUpgrade =
        PeriodicTask.start(
            "format-upgrade",
            MAINTENANCE_INTERVAL,
            () -> {
              if (isLeader() && !state.isUpgraded()) {
                upgrader.upgradeIfSupported(raft.getStatus().voters());
              }
            });
    maintenance =
        PeriodicTask.start(
            "controller-maintenance",
            MAINTENANCE_INTERVAL,
            () -> {
              if (isLeader()) {
                runMaintenance();
              }
            });
    reviews =
        PeriodicTask.start(
            "controller-reviews",
            MAINTENANCE_INTERVAL,
            () -> {
              if (isLeader()) {
                requireServices().runReviews();
              }
            });
  }

  public RaftNode getRaftNode() {
    return raft;
  }

  public byte[] handlePeerRequest(PeerMethod method, byte[] request) throws IOException {
    if (method == PeerMethod.GET_FORMAT_VERSION) {
      return Json.encodeValue(ControllerState.FORMAT_VERSION);
    }
    if (method == PeerMethod.MERGE_RECORDS) {
      raft.submitCommand(request);
      return new byte[0];
    }
    return method.isBlobMethod()
        ? blobs.handleRequest(method, request)
        : raft.handlePeerRequest(method, request);
  }

  private void sendRecords(byte[] command, PeerTransport transport) throws IOException {
    List<String> failures = new ArrayList<>();
    for (Voter voter : raft.getStatus().voters()) {
      try {
        if (voter.id().equals(raft.getNodeId())) {
          raft.submitCommand(command);
        } else {
          transport.sendRequest(voter.address(), PeerMethod.MERGE_RECORDS, command, MERGE_TIMEOUT);
        }
        return;
      } catch (IOException e) {
        failures.add(e.getMessage());
      }
    }
    throw new NoLeaderException(String.join("; ", failures));
  }

  /**
   * Returns why this controller has not caught up with the others' log and blobs since its start,
   * or cannot follow them now.
   */
  public Optional<String> findRecoveryProblem() {
    return raft.findVotingProblem()
        .or(merger::findProblem)
        .or(
            () ->
                raft.isStateRecovered()
                    ? blobs.findRecoveryProblem()
                    : Optional.of("it has not applied their log yet"));
  }

  /** Continues without the log entries and blobs that only unreachable voters hold. */
  public void acceptDataLoss() throws IOException {
    raft.overrideRecovery();
    blobs.acceptDataLoss();
  }

  /** Returns how many blobs and Raft files this process has found corrupt. */
  public long countCorruptions() {
    return blobs.getCorruptFileCount() + raft.getCorruptFileCount();
  }

  public boolean isLeader() {
    return raft.isLeader();
  }

  /**
   * Returns the leader's implementation of an interface in {@code protocol.cluster}, for one call.
   */
  public <T> T getService(Class<T> type) throws NoLeaderException {
    LeaderServices current = requireServices();
    return type == ControllerGroup.class
        ? type.cast(new VoterService(raft, blobs, current.getService(RevisionService.class)))
        : current.getService(type);
  }

  /** Returns the time of the collectors' seals. Only the leader knows it. */
  public Instant getClusterTime() throws IOException {
    return requireServices().getClusterTime();
  }

  private void maintainBlobs() throws IOException {
    AtomicInteger jobCount = new AtomicInteger();
    state.runLocked(() -> jobCount.set(state.getJobs().listJobs().size()));
    if (!blobs.isRecovered()
        || skippedBlobScanCount++ >= jobCount.get() / JOBS_PER_BLOB_SCAN_INTERVAL) {
      skippedBlobScanCount = 0;
      blobs.runMaintenance();
    }
  }

  private void runMaintenance() throws IOException {
    LeaderServices current = requireServices();
    raft.setCongested(current.isCongested());
    current.runMaintenance();
    if (current.hasWrongClock()) {
      // Their clock must not jump, so they start again as in a new term.
      current.saveCounts();
      replaceServices(current, current.getClusterTime());
    }
  }

  private synchronized void replaceServices(LeaderServices outdated, Instant clusterTime) {
    if (outdated.equals(services)) {
      LOG.warn(
          "The system time {} is wrong; continuing with the collectors' time {}",
          Instant.now(),
          clusterTime);
      services = createServices(clusterTime);
    }
  }

  private LeaderServices createServices(Instant startAt) {
    long startNanos = System.nanoTime();
    return new LeaderServices(
        raft,
        state,
        blobs,
        configuration,
        () -> startAt.plusNanos(System.nanoTime() - startNanos).truncatedTo(ChronoUnit.MILLIS));
  }

  private synchronized LeaderServices requireServices() throws NoLeaderException {
    long term = raft.requireLeaderTerm();
    if (services == null || servicesTerm != term) {
      LOG.info("{} is the leader in term {}", raft.getNodeId(), term);
      services = createServices(Instant.now());
      servicesTerm = term;
    }
    return services;
  }

  @Override
  public void close() throws IOException {
    mergeTask.close();
    formatUpgrade.close();
    maintenance.close();
    reviews.close();
    blobMaintenance.close();
    blobs.close();
    raft.close();
  }

  private final class BlobGroup implements ReplicatedBlobStore.Group {
    @Override
    public VoterStatus getStatus() throws IOException {
      return raft.getStatus();
    }

    @Override
    public boolean isStateRecovered() {
      // Maintenance would delete the blobs of the records that are yet to be merged.
      return raft.isStateRecovered() && !raft.getForeignLog().isPending();
    }

    @Override
    public Map<String, String> getZonesById() {
      Map<String, String> zones = new HashMap<>();
      state.runLocked(
          () ->
              state
                  .getMembership()
                  .listNodes()
                  .forEach(node -> node.findZone().ifPresent(zone -> zones.put(node.id(), zone))));
      return zones;
    }

    @Override
    public Set<BlobId> listReferences() {
      return state.listBlobIds();
    }

    @Override
    public void awaitReadIndex() throws IOException {
      raft.awaitReadIndex();
    }
  }
}
