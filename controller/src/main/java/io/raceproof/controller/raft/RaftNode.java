package io.raceproof.controller.raft;

import io.raceproof.protocol.concurrent.DaemonThreads;
import io.raceproof.protocol.concurrent.PeriodicTask;
import io.raceproof.protocol.json.Json;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One member of the controllers' Raft group, safe to restart on a stale or empty disk.
 *
 * <p>Thread-safe. A supervisor thread drives recovery, takes snapshots, and reopens the replica
 * after a storage failure.
 */
public final class RaftNode implements Consensus, Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(RaftNode.class);
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);
  private static final long REOPEN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int TIMEOUTS_PER_SCRUB = 10;

  /** Lets the other controllers see this one's log before it is merged. */
  private static final long RESTORE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(8);

  private final RaftSettings settings;
  private final PeerTransport transport;
  private final ReplicatedState state;
  private final FormerVoters formerVoters;
  private final ForeignLog foreignLog;
  private final PeriodicTask supervisor;
  private final LeaderMonitor monitor = new LeaderMonitor();
  private final TransferPolicy transfers;
  private final SharedReadIndex sharedReadIndex = new SharedReadIndex(this::awaitReadIndex);
  private final PeriodicTask prober;
  private final DiskMonitor diskMonitor = new DiskMonitor(System::nanoTime);
  private final PeriodicTask diskProber;
  private final RaftScrubber scrubber;
  private final PeriodicTask scrubTask;
  private final ExecutorService probeThreads =
      Executors.newCachedThreadPool(task -> DaemonThreads.createThread("raft-probe", task));
  private final CpuShare cpuShare = new CpuShare();
  private volatile Replica replica;
  private volatile boolean congested;
  private long openedAtNanos = System.nanoTime();

  /** When {@link #isRestoreOfAll} first held for the current log. */
  private @Nullable Long restoreSeenNanos;

  public RaftNode(RaftSettings settings, PeerTransport transport, ReplicatedState state)
      throws IOException {
    this(settings, transport, state, new CpuSaturation()::measureSaturation);
  }

  /** {@code saturation} tells whether this process's own load explains its delays. */
  RaftNode(
      RaftSettings settings,
      PeerTransport transport,
      ReplicatedState state,
      BooleanSupplier saturation)
      throws IOException {
    transfers = new TransferPolicy(System::nanoTime, saturation);
    this.settings = settings;
    this.transport = diskMonitor.guardTransport(transport);
    this.state = state;
    SingleVoterCheck.checkStoredGroup(settings, transport);
    foreignLog = new ForeignLog(settings.directory());
    formerVoters = new FormerVoters(settings);
    replica = openNewLog();
    if (hasForeignGroup()) {
      replaceForeignLog("--controllers lists none of its voters " + listStoredVoterIds());
    }
    diskProber =
        PeriodicTask.start(
            "raft-disk-prober",
            DiskMonitor.PROBE_INTERVAL,
            () -> diskMonitor.probeDisk(() -> DiskMonitor.writeProbeFile(settings.directory())));
    supervisor =
        PeriodicTask.start("raft-supervisor", Duration.ofMillis(100), this::superviseReplica);
    scrubber = new RaftScrubber(settings.electionTimeout().multipliedBy(TIMEOUTS_PER_SCRUB));
    scrubTask =
        PeriodicTask.start(
            "raft-scrubber",
            settings.electionTimeout(),
            () -> {
              if (isStateRecovered()) {
                replica.scrubFiles(scrubber);
              }
            });
    prober = PeriodicTask.start("raft-prober", LeaderMonitor.PROBE_INTERVAL, this::probeVoters);
  }

  /** Opens the replica at a start, or after its log was replaced. */
  private Replica openNewLog() throws IOException {
    // A joining node keeps its term: Ratis ignores a higher one until it needs that node's vote.
    if (settings.isVoter() && settings.voters().stream().noneMatch(this::isRecoveredPeer)) {
      // All voters may be starting empty or from backups, and must not use another history's terms.
      StorageRepair.raiseTerm(settings.directory());
    }
    return new Replica(settings, transport, state);
  }

  private void replaceForeignLog(String reason) throws IOException {
    if (foreignLog.isPending()) {
      throw new IOException(
          "%s is not merged yet, and %s needs a merge too, because %s; move one away"
              .formatted(foreignLog.getDirectory(), settings.directory(), reason));
    }
    replica.close();
    foreignLog.takeOwnLog(reason);
    restoreSeenNanos = null;
    replica = openNewLog();
  }

  public ForeignLog getForeignLog() {
    return foreignLog;
  }

  @Override
  public long getFirstTerm() {
    return replica.getFirstTerm();
  }

  public byte[] handlePeerRequest(PeerMethod method, byte[] request) throws IOException {
    return switch (method) {
      case PROBE_LINK -> Json.encodeValue(monitor.getDelays());
      case MEASURE_CPU -> Json.encodeValue(CpuShare.measureAvailableCores());
      case CHECK_SNAPSHOT ->
          Json.encodeValue(
              requireReplica().contradictsCommit(Json.decodeValue(request, LogPosition.class)));
      case START_ELECTION -> {
        transfers.recordHandover();
        yield requireReplica().handleRequest(method, request);
      }
      default -> requireReplica().handleRequest(method, request);
    };
  }

  @Override
  public String getNodeId() {
    return settings.nodeId();
  }

  @Override
  public Set<String> listVoterIds() {
    return Set.copyOf(listStoredVoterIds());
  }

  public boolean isLeader() {
    return replica.isLeader();
  }

  @Override
  public void submitCommand(byte[] command) throws IOException {
    if (command.length > RaftSettings.MAX_COMMAND_BYTES) {
      throw new IllegalArgumentException(
          "command size "
              + command.length
              + " exceeds "
              + RaftSettings.MAX_COMMAND_BYTES
              + " bytes");
    }
    replica.submitCommand(command);
  }

  @Override
  public void awaitReadIndex() throws IOException {
    replica.awaitReadIndex();
  }

  @Override
  public void awaitSharedReadIndex() throws IOException {
    sharedReadIndex.awaitReadIndex();
  }

  /** Returns the term in which this node leads, without confirming that with a majority. */
  public long requireLeaderTerm() throws NoLeaderException {
    return replica.requireLeaderTerm();
  }

  public VoterStatus getStatus() throws IOException {
    return requireReplica().getStatus();
  }

  /** Whether the state reflects every entry that was committed before this node started. */
  public boolean isStateRecovered() {
    return replica.isStateRecovered();
  }

  /** Returns why this node cannot count toward a majority, apart from its recovery. */
  public Optional<String> findVotingProblem() {
    return findDiskProblem()
        .or(
            () ->
                isRestoredWithoutVote()
                    ? Optional.of("its log predates its promotion")
                    : Optional.empty());
  }

  /**
   * Whether this node lists itself as a voter, but its log is a backup from before its promotion.
   * The log of a removed voter still names it, because the removal needs it stopped.
   */
  public boolean isRestoredWithoutVote() {
    List<String> storedIds = listStoredVoterIds();
    return settings.isVoter() && !storedIds.isEmpty() && !storedIds.contains(settings.nodeId());
  }

  /** Returns how many snapshots and log segments this process has found corrupt. */
  public long getCorruptFileCount() {
    return scrubber.getCorruptFileCount();
  }

  public Optional<String> findDiskProblem() {
    return diskMonitor.findReadinessProblem();
  }

  private List<String> listStoredVoterIds() {
    Replica current = replica;
    return current.hasFailed()
        ? List.of()
        : current.getStatus().voters().stream().map(Voter::id).toList();
  }

  private boolean hasForeignGroup() {
    List<String> storedIds = listStoredVoterIds();
    return !storedIds.isEmpty()
        && !storedIds.contains(settings.nodeId())
        && listConfiguredIds().stream().noneMatch(storedIds::contains);
  }

  /** Changes the group's members. A new voter must be running; it catches up before it votes. */
  public synchronized void changeVoters(UnaryOperator<List<Voter>> change) throws IOException {
    List<Voter> current = getStatus().voters();
    List<Voter> changed = change.apply(current);
    if (changed.isEmpty()) {
      throw new IllegalArgumentException("the last controller cannot be removed");
    }
    if (!changed.equals(current)) {
      replica.setVoters(changed);
      LOG.info("Changed the voters from {} to {}: an operator requested it", current, changed);
    }
  }

  /** Recovers from the reachable voters alone, losing entries that only the others hold. */
  public void overrideRecovery() {
    LOG.warn("An operator overrode the recovery quorum of {}", settings.nodeId());
    replica.getGate().overrideQuorum();
  }

  private Replica requireReplica() throws IOException {
    Replica current = replica;
    if (current.hasFailed()) {
      throw new IOException(
          "the Raft replica of " + settings.nodeId() + " has stopped; see its log");
    }
    return current;
  }

  private void superviseReplica() throws IOException {
    if (replica.hasFailed()) {
      reopenReplica();
    } else if (!replica.getGate().isRecovered()) {

      List<VoterStatus> peers = fetchPeerStatuses();

      if (peers.stream().anyMatch(replica.getStatus()::yieldsToHistoryOf)) {
        replaceForeignLog("the other controllers have another history");
        return;
      }
      if (hasForeignSnapshot(peers)) {
        replica.close();
        StorageRepair.setLogAside(settings.directory(), "the leader's history lacks its snapshot");
        replica = new Replica(settings, transport, state);
        return;
      }
      overrideAfterRestore(peers);
      if (replica.getGate().isOverridden() && hasReplacedMajority(peers)) {
        if (collectRunningIds(peers).containsAll(listConfiguredIds())) {
          replaceForeignLog("most of its voters " + listStoredVoterIds() + " have been replaced");
        }
        return;
      }
      replica.getGate().expectPeers(formerVoters.listExpectedIds());
      replica.getGate().updateFloor(replica.getStatus(), peers);
      if (replica.getGate().isRecovered()) {
        LOG.info("{} recovered at {}", settings.nodeId(), replica.getStatus().lastEntry());
      }
    } else {
      restoreSeenNanos = null;
      Set<String> voterIds =
          replica.getStatus().voters().stream().map(Voter::id).collect(Collectors.toSet());
      replica.getRpc().forgetRemovedVoters(voterIds);
      if (replica.isSnapshotDue()) {
        replica.takeConcurrentSnapshot();
      }
      formerVoters.recordGroup(voterIds);
    }
  }

  /** A restore of all listed controllers has already given up what only replaced voters hold. */
  private void overrideAfterRestore(List<VoterStatus> peers) {
    if (restoreSeenNanos == null) {
      restoreSeenNanos = isRestoreOfAll(peers) ? System.nanoTime() : null;
    } else if (System.nanoTime() - restoreSeenNanos >= RESTORE_DELAY_NANOS
        && !replica.getGate().isOverridden()) {
      LOG.warn(
          "{} does not wait for the replaced ones of {}: all listed controllers hold one backup",
          settings.nodeId(),
          listStoredVoterIds());
      replica.getGate().overrideQuorum();
    }
  }

  /**
   * Whether exactly the listed controllers run, and all wait with the same log. One of them is no
   * voter of that log, and so can have it only from a backup.
   */
  private boolean isRestoreOfAll(List<VoterStatus> peers) {
    VoterStatus local = replica.getStatus();
    List<String> storedIds = listStoredVoterIds();
    return !storedIds.isEmpty()
        && !storedIds.containsAll(listConfiguredIds())
        && collectRunningIds(peers).equals(Set.copyOf(listConfiguredIds()))
        && peers.stream()
            .allMatch(peer -> !peer.recovered() && peer.lastEntry().equals(local.lastEntry()));
  }

  /**
   * Whether the stored group cannot elect a leader, because half of its voters or more are neither
   * listed nor running, and no peer has recovered.
   */
  private boolean hasReplacedMajority(List<VoterStatus> peers) {
    Set<String> remainingIds = collectRunningIds(peers);
    remainingIds.addAll(listConfiguredIds());
    List<String> storedIds = listStoredVoterIds();
    return settings.isVoter()
        && !storedIds.isEmpty()
        && peers.stream().noneMatch(VoterStatus::recovered)
        && 2 * storedIds.stream().filter(remainingIds::contains).count() <= storedIds.size();
  }

  private Set<String> collectRunningIds(List<VoterStatus> peers) {
    Set<String> ids = new HashSet<>(Set.of(settings.nodeId()));
    peers.forEach(peer -> ids.add(peer.id()));
    return ids;
  }

  private List<String> listConfiguredIds() {
    return settings.voters().stream().map(Voter::id).toList();
  }

  private boolean isRecoveredPeer(Voter voter) {
    try {
      return !voter.id().equals(settings.nodeId())
          && VoterStatus.fetchStatus(transport, voter.address()).recovered();
    } catch (IOException e) {
      LOG.debug("Voter {} did not report its status", voter.id(), e);
      return false;
    }
  }

  /**
   * Whether the snapshot is from a history that a restore of all voters has abandoned. Ratis cannot
   * truncate a snapshot, so this voter would never catch up.
   */
  private boolean hasForeignSnapshot(List<VoterStatus> peers) {
    LogPosition position = replica.findSnapshotPosition().orElse(null);
    for (VoterStatus peer : peers) {
      String address = replica.getRpc().getAddresses().get(peer.id());
      if (position != null && peer.leader() && peer.recovered() && address != null) {
        try {
          return Json.decodeValue(
              transport.sendRequest(
                  address, PeerMethod.CHECK_SNAPSHOT, Json.encodeValue(position), STATUS_TIMEOUT),
              Boolean.class);
        } catch (IOException e) {
          LOG.debug("Voter {} did not check the snapshot at {}", peer.id(), position, e);
        }
      }
    }
    return false;
  }

  /** Hands the leadership to a follower if this node is the slow one. */
  private void probeVoters() throws IOException {
    List<Voter> voters = getStatus().voters();
    monitor.retainPeers(voters.stream().map(Voter::id).collect(Collectors.toSet()));
    voters.stream()
        .filter(voter -> !voter.id().equals(getNodeId()))
        .forEach(voter -> probeThreads.execute(() -> monitor.probePeer(voter, transport)));
    Optional<String> successorId = monitor.findSuccessor(getNodeId(), voters.size());
    if (successorId.isPresent() && isLeader() && transfers.tryTransfer()) {
      LOG.warn(
          "Transferring the leadership to {}: the followers' round trips to {} are outliers: {}",
          successorId.get(),
          getNodeId(),
          monitor.describeDelays());
      replica.transferLeadership(successorId.get());
    } else if (isLeader()) {
      transferIfStarved(
          successorId.or(() -> congested ? monitor.findNearestPeer() : Optional.empty()), voters);
    }
  }

  private void transferIfStarved(Optional<String> successorId, List<Voter> voters)
      throws IOException {
    Voter successor =
        voters.stream()
            .filter(voter -> successorId.equals(Optional.of(voter.id())))
            .findFirst()
            .orElse(null);
    if (successor != null
        && transfers.tryTransferIfStarved(
            () -> cpuShare.isStarvedComparedTo(successor.address(), transport))) {
      LOG.warn("Transferring the leadership to {}: it gets twice as much CPU", successor.id());
      replica.transferLeadership(successor.id());
    }
  }

  /** Tells whether the leader refuses work for its slowness. Its round trips then stay short. */
  public void setCongested(boolean newCongested) {
    congested = newCongested;
  }

  private void reopenReplica() throws IOException {
    if (System.nanoTime() - openedAtNanos >= REOPEN_INTERVAL_NANOS) {
      LOG.warn("The Raft replica of {} has stopped; reopening it", settings.nodeId());
      openedAtNanos = System.nanoTime();
      replica.close();
      replica = new Replica(settings, transport, state);
    }
  }

  private List<VoterStatus> fetchPeerStatuses() {
    List<VoterStatus> statuses = new ArrayList<>();
    Map<String, String> addresses = new HashMap<>(replica.getRpc().getAddresses());
    addresses.remove(settings.nodeId());
    addresses.forEach(
        (id, address) -> {
          try {
            VoterStatus status = VoterStatus.fetchStatus(transport, address);
            if (status.id().equals(id)) {
              statuses.add(status);
              status.voters().forEach(replica.getRpc()::addVoter);
            }
          } catch (IOException e) {
            LOG.debug("Voter {} did not report its status", id, e);
          }
        });
    return statuses;
  }

  @Override
  public void close() throws IOException {
    supervisor.close();
    scrubTask.close();
    prober.close();
    diskProber.close();
    probeThreads.shutdownNow();
    replica.close();
  }
}
