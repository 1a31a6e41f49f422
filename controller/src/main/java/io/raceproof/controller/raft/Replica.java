package io.raceproof.controller.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.raceproof.protocol.concurrent.DaemonThreads;
import io.raceproof.protocol.json.Json;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.util.ProtoUtils;

/**
 * One run of a Ratis server, from opening its storage to closing it. Each run has a new {@link
 * RecoveryGate}. Thread-safe.
 */
final class Replica implements Closeable {
  static final RaftGroupId GROUP_ID =
      RaftGroupId.valueOf(UUID.nameUUIDFromBytes("raceproof".getBytes(UTF_8)));
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration ADMIN_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration CLOSE_TIMEOUT = Duration.ofMinutes(1);
  private static final int MAX_PEER_REQUESTS = 64;

  private final ClientId clientId = ClientId.randomId();
  private final AtomicLong callIds = new AtomicLong();
  private final RecoveryGate gate;

  private final ReplicatedState state;
  private final TransportRpc rpc;
  private final StateMachineAdapter stateMachine;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final Semaphore requestPermits = new Semaphore(MAX_PEER_REQUESTS);
  private volatile boolean closing;

  Replica(RaftSettings settings, PeerTransport transport, ReplicatedState state)
      throws IOException {
    this.state = state;
    StorageRepair.repairEmptyFiles(settings.directory());
    LogGap.detachUnusableLog(settings);
    ElectionDeadline elections = new ElectionDeadline(settings.electionTimeout(), System::nanoTime);
    gate = new RecoveryGate(settings.nodeId(), elections::haveEarlierElectionsEnded);
    rpc =
        new TransportRpc(
            settings.voters(),
            TermFloorReplies.interceptVoteRequests(transport, gate),
            gate,
            elections);
    stateMachine = new StateMachineAdapter(state);
    server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(settings.nodeId()))
            .setGroup(
                RaftGroup.valueOf(
                    GROUP_ID, toRaftPeers(settings.isVoter() ? settings.voters() : List.of())))
            .setProperties(settings.toRaftProperties())
            .setParameters(TransportRpcType.createParameters(rpc))
            .setStateMachine(stateMachine)
            .setOption(RaftStorage.StartupOption.RECOVER)
            .build();
    try {
      server.start();
      division = server.getDivision(GROUP_ID);
    } catch (IOException | RuntimeException e) {
      server.close();
      throw new IOException(
          "cannot open the controller state in "
              + settings.directory()
              + ": "
              + e.getMessage()
              + ". If the other controllers are intact, move that directory away and restart this node",
          e);
    }
  }

  RecoveryGate getGate() {
    return gate;
  }

  TransportRpc getRpc() {
    return rpc;
  }

  byte[] handleRequest(PeerMethod method, byte[] request) throws IOException {
    if (closing || !requestPermits.tryAcquire()) {
      throw new IOException(server.getId() + " is closing or overloaded");
    }
    try {
      if (method == PeerMethod.APPEND_ENTRIES) {
        Optional<byte[]> rejection =
            TermFloorReplies.findLeaderRejection(
                request, division.getInfo().getCurrentTerm(), gate.getTermFloor());
        if (rejection.isPresent()) {
          return rejection.get();
        }
      }
      return method == PeerMethod.GET_VOTER_STATUS
          ? Json.encodeValue(getStatus())
          : rpc.handleRequest(division, method, request);
    } finally {
      requestPermits.release();
    }
  }

  boolean hasFailed() {
    return stateMachine.hasFailed() || !division.getInfo().isAlive();
  }

  boolean isStateRecovered() {
    TermIndex applied = stateMachine.getLastAppliedTermIndex();
    return !hasFailed()
        && gate.isFloorApplied(LogPosition.of(applied.getTerm(), applied.getIndex()));
  }

  VoterStatus getStatus() {
    TermIndex last = division.getRaftLog().getLastEntryTermIndex();
    if (last == null) {
      last = stateMachine.getLastAppliedTermIndex();
    }
    List<Voter> voters = new ArrayList<>();
    for (RaftPeer peer : division.getRaftConf().getAllPeers()) {
      String id = peer.getId().toString();
      voters.add(new Voter(id, rpc.getAddresses().getOrDefault(id, peer.getAddress())));
    }
    voters.sort(Comparator.comparing(Voter::id));
    DivisionInfo info = division.getInfo();
    return new VoterStatus(
        server.getId().toString(),
        gate.isRecovered(),
        info.isLeader(),
        info.getCurrentTerm(),
        getFirstTerm(),
        LogPosition.of(last.getTerm(), last.getIndex()),
        voters);
  }

  long getFirstTerm() {
    long storedTerm = state.getFirstTerm();
    TermIndex first = storedTerm == 0 ? division.getRaftLog().getTermIndex(0) : null;
    return first == null ? storedTerm : first.getTerm();
  }

  boolean isLeader() {
    return division.getInfo().isLeaderReady();
  }

  long requireLeaderTerm() throws NoLeaderException {
    long term = division.getInfo().getCurrentTerm();
    if (!isLeader()) {
      throw new NoLeaderException(
          server.getId()
              + (gate.isRecovered()
                  ? " is not the leader"
                  : " has restarted and is waiting to compare logs with the other controllers"));
    }
    return term;
  }

  void submitCommand(byte[] command) throws IOException {
    submitRequest(
        RaftClientRequest.writeRequestType(), Message.valueOf(ProtoUtils.toByteString(command)));
  }

  void awaitReadIndex() throws IOException {
    submitRequest(RaftClientRequest.readRequestType(), Message.EMPTY);
  }

  void setVoters(List<Voter> voters) throws IOException {
    voters.forEach(rpc::replaceAddress);
    awaitReply(
        server.setConfigurationAsync(
            new SetConfigurationRequest(
                clientId,
                server.getId(),
                GROUP_ID,
                callIds.incrementAndGet(),
                toRaftPeers(voters))),
        ADMIN_TIMEOUT);
  }

  void transferLeadership(String successorId) throws IOException {
    awaitReply(
        server.transferLeadershipAsync(
            new TransferLeadershipRequest(
                clientId,
                server.getId(),
                GROUP_ID,
                callIds.incrementAndGet(),
                RaftPeerId.valueOf(successorId),
                REQUEST_TIMEOUT.toMillis())),
        REQUEST_TIMEOUT);
  }

  /** Takes a snapshot, which also purges the log, if {@code scrubber} finds a corrupt file. */
  void scrubFiles(RaftScrubber scrubber) throws IOException {
    if (scrubber.scrubIfDue(division)) {
      takeSnapshot();
    }
  }

  boolean isSnapshotDue() {
    return stateMachine.isSnapshotDue();
  }

  /** Takes a snapshot, and applies commands during most of that time. */
  void takeConcurrentSnapshot() throws IOException {
    stateMachine.prepareSnapshot();
    try {
      takeSnapshot();
    } finally {
      stateMachine.discardPreparedSnapshot();
    }
  }

  private void takeSnapshot() throws IOException {
    awaitReply(
        server.snapshotManagementAsync(
            SnapshotManagementRequest.newCreate(
                clientId,
                server.getId(),
                GROUP_ID,
                callIds.incrementAndGet(),
                ADMIN_TIMEOUT.toMillis())),
        ADMIN_TIMEOUT);
  }

  /** Returns the position of the latest snapshot, which holds only committed entries. */
  Optional<LogPosition> findSnapshotPosition() {
    return Optional.ofNullable(stateMachine.getLatestSnapshot())
        .map(snapshot -> LogPosition.of(snapshot.getTerm(), snapshot.getIndex()));
  }

  /**
   * Whether the log of the current leader shows that {@code position} was never committed in it.
   */
  boolean contradictsCommit(LogPosition position) throws IOException {
    awaitReadIndex();
    TermIndex entry = division.getRaftLog().getTermIndex(position.index());
    if (entry != null) {
      return entry.getTerm() != position.term();
    }
    return position.index() > getStatus().lastEntry().index()
        || findSnapshotPosition()
            .filter(own -> own.index() == position.index() && !own.equals(position))
            .isPresent();
  }

  private void submitRequest(RaftClientRequest.Type type, Message message) throws IOException {
    requireLeaderTerm();
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(clientId)
            .setServerId(server.getId())
            .setGroupId(GROUP_ID)
            .setCallId(callIds.incrementAndGet())
            .setType(type)
            .setMessage(message)
            .build();
    awaitReply(server.submitClientRequestAsync(request), REQUEST_TIMEOUT);
  }

  private void awaitReply(CompletableFuture<RaftClientReply> future, Duration timeout)
      throws IOException {
    try {
      RaftClientReply reply = future.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
      if (!reply.isSuccess()) {
        throw new NoLeaderException(
            server.getId() + " failed a Raft request: " + reply.getException());
      }
    } catch (ExecutionException e) {
      throw new NoLeaderException(server.getId() + " failed a Raft request: " + e.getCause());
    } catch (TimeoutException e) {
      throw new NoLeaderException(
          server.getId() + " reached no majority within " + timeout.toSeconds() + " s");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted during a Raft request");
    }
  }

  private static List<RaftPeer> toRaftPeers(List<Voter> voters) {
    return voters.stream().map(Voter::toRaftPeer).toList();
  }

  /**
   * Lets peer requests finish first, and bounds Ratis's shutdown, whose own waits have no timeout.
   */
  @Override
  public void close() throws IOException {
    closing = true;
    FutureTask<Boolean> shutdown =
        new FutureTask<>(
            () -> {
              boolean drained =
                  requestPermits.tryAcquire(
                      MAX_PEER_REQUESTS, REQUEST_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
              server.close();
              return drained;
            });
    Thread thread = DaemonThreads.createThread("raft-shutdown", shutdown);
    thread.start();
    try {
      shutdown.get(CLOSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException e) {
      throw new IOException(
          server.getId() + " did not shut down: " + Arrays.toString(thread.getStackTrace()), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted during the Raft shutdown");
    }
  }
}
