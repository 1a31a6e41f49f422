package io.raceproof.controller.raft;

import io.raceproof.protocol.concurrent.DaemonThreads;
import io.raceproof.protocol.concurrent.PeriodicTask;
import io.raceproof.protocol.json.Json;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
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
  private static final long TRANSFER_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(15);

  private final RaftSettings settings;
  private final PeerTransport transport;
  private final ReplicatedState state;
  private final PeriodicTask supervisor;
  private final LeaderMonitor monitor = new LeaderMonitor();
  private final PeriodicTask prober;
  private final ExecutorService probeThreads =
      Executors.newCachedThreadPool(task -> DaemonThreads.createThread("raft-probe", task));
  private long nextTransferNanos = System.nanoTime() + TRANSFER_INTERVAL_NANOS;
  private volatile Replica replica;
  private long openedAtNanos = System.nanoTime();

  public RaftNode(RaftSettings settings, PeerTransport transport, ReplicatedState state)
      throws IOException {
    this.settings = settings;
    this.transport = transport;
    this.state = state;
    SingleVoterCheck.checkStoredGroup(settings, transport);
    replica = new Replica(settings, transport, state);
    supervisor =
        PeriodicTask.start("raft-supervisor", Duration.ofMillis(100), this::superviseReplica);
    prober = PeriodicTask.start("raft-prober", LeaderMonitor.PROBE_INTERVAL, this::probeVoters);
  }

  public byte[] handlePeerRequest(PeerMethod method, byte[] request) throws IOException {
    return method == PeerMethod.PROBE_LINK
        ? Json.encodeValue(monitor.getDelays())
        : requireReplica().handleRequest(method, request);
  }

  @Override
  public String getNodeId() {
    return settings.nodeId();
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

      replica.getGate().updateFloor(replica.getStatus(), peers);
      if (replica.getGate().isRecovered()) {
        LOG.info("{} recovered at {}", settings.nodeId(), replica.getStatus().lastEntry());
      }
    } else {
      replica
          .getRpc()
          .forgetRemovedVoters(
              replica.getStatus().voters().stream().map(Voter::id).collect(Collectors.toSet()));
      if (replica.isSnapshotDue()) {
        replica.takeSnapshot();
      }
    }
  }

  /** Hands the leadership to a follower if this node is the slow one. */
  private void probeVoters() throws IOException {
    List<Voter> voters = getStatus().voters();
    monitor.retainPeers(voters.stream().map(Voter::id).collect(Collectors.toSet()));
    voters.stream()
        .filter(voter -> !voter.id().equals(getNodeId()))
        .forEach(voter -> probeThreads.execute(() -> monitor.probePeer(voter, transport)));
    Optional<String> successorId = monitor.findSuccessor(getNodeId(), voters.size());
    if (successorId.isPresent() && isLeader() && System.nanoTime() - nextTransferNanos >= 0) {
      nextTransferNanos = System.nanoTime() + TRANSFER_INTERVAL_NANOS;
      LOG.warn(
          "Transferring the leadership to {}: the followers' round trips to {} are outliers: {}",
          successorId.get(),
          getNodeId(),
          monitor.describeDelays());
      replica.transferLeadership(successorId.get());
    }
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
            byte[] reply =
                transport.sendRequest(
                    address, PeerMethod.GET_VOTER_STATUS, new byte[0], STATUS_TIMEOUT);
            VoterStatus status = Json.decodeValue(reply, VoterStatus.class);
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
    prober.close();
    probeThreads.shutdownNow();
    replica.close();
  }
}
