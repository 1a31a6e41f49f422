package io.raceproof.controller.blob;

import io.raceproof.controller.raft.PeerMethod;
import io.raceproof.controller.raft.PeerTransport;
import io.raceproof.controller.raft.Voter;
import io.raceproof.controller.raft.VoterStatus;
import io.raceproof.protocol.concurrent.DaemonThreads;
import io.raceproof.protocol.json.Json;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Replicates blobs outside the Raft log. A majority of voters holds a blob before a command refers
 * to it, and so does a voter of a second zone unless it is late. Each controller fetches the blobs
 * that its state refers to, and deletes one only after the leader has confirmed that nothing refers
 * to it. See journal/controller-blobs.md.
 *
 * <p>Thread-safe. One thread calls {@link #runMaintenance}.
 */
public final class ReplicatedBlobStore implements BlobStore, AutoCloseable {
  /** Protects a blob between its write and the commit. Unlike time, scans stop in a pause. */
  static final int SCANS_BEFORE_DELETION = 30;

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration REPAIR_TIMEOUT = Duration.ofMinutes(1);

  /** Leaves most of a slow voter's API threads to Raft. */
  private static final int MAX_COPY_COUNT = 64;

  private static final byte[] EMPTY = new byte[0];

  private final BlobDirectory local;
  private final Group group;
  private final PeerTransport transport;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(task -> DaemonThreads.createThread("blob-transfer", task));
  private final Map<String, Semaphore> copyPermitsByVoter = new ConcurrentHashMap<>();
  private final BlobRepair repair;
  private final SecondZoneWait secondZone = new SecondZoneWait();
  private final VerificationProgress progress = new VerificationProgress();
  private volatile Set<BlobId> lostIds = Set.of();

  /** Null once this controller has had a verified copy of every blob that any voter has. */
  private volatile @Nullable String recoveryProblem = "it has not verified its blobs yet";

  /**
   * Asks a controller to verify its files of {@code ids}, and to fetch the others. Earlier releases
   * send no {@code targets}.
   */
  private record RepairRequest(List<Voter> sources, List<Voter> targets, List<BlobId> ids) {
    RepairRequest {
      targets = Objects.requireNonNullElse(targets, List.of());
    }
  }

  /** What the store needs from the Raft group and its state. */
  public interface Group {
    VoterStatus getStatus() throws IOException;

    /** Whether the local state reflects every entry that was committed before this node started. */
    boolean isStateRecovered();

    /** Returns the zone of each node that has declared one. */
    Map<String, String> getZonesById();

    /** Returns the blobs that the local state refers to. */
    Set<BlobId> listReferences();

    /** See {@link io.raceproof.controller.raft.Consensus#awaitReadIndex}. */
    void awaitReadIndex() throws IOException;
  }

  public ReplicatedBlobStore(BlobDirectory local, Group group, PeerTransport transport) {
    this.local = local;
    this.group = group;
    this.transport = transport;
    repair = new BlobRepair(local, this::callVoter);
  }

  @Override
  public BlobId storeBlob(byte[] content) throws IOException {
    List<Voter> voters = group.getStatus().voters();
    SecondZoneWait.Write write = secondZone.startWrite(voters, group.getZonesById());
    collectReplies(
        voters,
        voters.size() / 2 + 1,
        PeerMethod.STORE_BLOB,
        voter -> {
          byte[] reply = storeCopy(voter, content);
          write.recordCopy(voter);
          return reply;
        });
    write.awaitSecondZone();
    return BlobId.of(content);
  }

  /** A voter that falls behind gets no more copies, and fetches those blobs later. */
  private byte[] storeCopy(Voter voter, byte[] content) throws IOException {
    Semaphore permits =
        copyPermitsByVoter.computeIfAbsent(voter.id(), unused -> new Semaphore(MAX_COPY_COUNT));
    if (!permits.tryAcquire()) {
      throw new IOException(voter.id() + " is still storing " + MAX_COPY_COUNT + " other blobs");
    }
    try {
      return callVoter(voter, PeerMethod.STORE_BLOB, content);
    } finally {
      permits.release();
    }
  }

  @Override
  public byte[] readBlob(BlobId id) throws IOException {
    try {
      return local.readBlob(id);
    } catch (IOException unreadable) {
      return callVoters(group.getStatus().voters(), 1, PeerMethod.READ_BLOB, Json.encodeValue(id));
    }
  }

  @Override
  public boolean isVerified(BlobId id) {
    return local.isVerified(id);
  }

  @Override
  public long getFreeBytes() {
    return local.getFreeBytes();
  }

  @Override
  public Set<BlobId> getLostBlobs() {
    return lostIds;
  }

  /**
   * Whether this controller has, since its start, had a verified copy of every blob that is not
   * lost.
   */
  public boolean isRecovered() {
    return recoveryProblem == null;
  }

  public long getCorruptFileCount() {
    return local.getCorruptFileCount();
  }

  public Optional<String> findRecoveryProblem() {
    return Optional.ofNullable(recoveryProblem);
  }

  /** Gives up the blobs that only the voters which are unreachable now may hold. */
  public void acceptDataLoss() throws IOException {
    repair.abandonUnreachable(omitSelf(group.getStatus().voters()));
  }

  /**
   * Returns once {@code holderCount} of {@code voters} have verified their copies of every blob
   * that is not lost. Only the leader may call this.
   */
  public void awaitRepair(List<Voter> voters, int holderCount) throws IOException {
    group.awaitReadIndex();
    VoterStatus status = group.getStatus();
    Set<BlobId> ids = new HashSet<>(group.listReferences());
    progress.verifyRemaining(voters, ids, repair::verifyBlob);
    BlobRepair.Result result = repair.repairBlobs(ids, omitSelf(status.voters()));
    try {
      result.requireResolved(status.id());
    } catch (IOException e) {
      throw new IOException(
          e.getMessage()
              + ". Start the missing controller. If its disk is lost, run `raceproof nodes recover"
              + " --accept-data-loss` against each other controller",
          e);
    }
    ids.removeAll(result.lostIds());
    collectReplies(
        voters,
        holderCount,
        PeerMethod.REPAIR_BLOBS,
        voter -> requestRepair(voter, status.voters(), voters, ids));
  }

  private byte[] requestRepair(
      Voter voter, List<Voter> sources, List<Voter> targets, Set<BlobId> ids) throws IOException {
    for (List<BlobId> chunk : BlobRepair.splitIds(ids)) {
      callVoter(
          voter,
          PeerMethod.REPAIR_BLOBS,
          Json.encodeValue(new RepairRequest(sources, targets, chunk)));
      Set<BlobId> missingIds = new HashSet<>(chunk);
      missingIds.removeAll(repair.selectStored(voter, chunk));
      if (!missingIds.isEmpty() && !Collections.disjoint(missingIds, group.listReferences())) {
        throw new IOException(voter.id() + " did not fetch " + missingIds.size() + " blobs");
      }
    }
    return EMPTY;
  }

  public byte[] handleRequest(PeerMethod method, byte[] request) throws IOException {
    return switch (method) {
      case STORE_BLOB -> Json.encodeValue(local.storeBlob(request));
      case READ_BLOB -> local.readBlob(Json.decodeValue(request, BlobId.class));
      case READ_BLOBS ->
          BlobBatches.encodeContents(local, List.of(Json.decodeValue(request, BlobId[].class)));
      case SELECT_STORED_BLOBS -> filterIds(request, local::containsBlob);
      case SELECT_UNREFERENCED_BLOBS -> {
        group.awaitReadIndex();
        yield filterIds(request, Predicate.not(group.listReferences()::contains));
      }
      case REPAIR_BLOBS -> {
        RepairRequest decoded = Json.decodeValue(request, RepairRequest.class);
        progress.verifyRemaining(decoded.targets(), decoded.ids(), repair::verifyBlob);
        repair
            .repairBlobs(decoded.ids(), omitSelf(decoded.sources()))
            .requireResolved(group.getStatus().id());
        yield EMPTY;
      }
      default -> throw new IllegalArgumentException(method + " is not a blob method");
    };
  }

  /** Verifies blobs, fetches missing and corrupt ones, and deletes unreferenced ones. */
  public void runMaintenance() throws IOException {
    if (!group.isStateRecovered()) {
      return;
    }
    VoterStatus status = group.getStatus();
    Set<BlobId> referenced = group.listReferences();
    progress.countScan();
    local.measureFreeSpace();
    try {
      repair.scrubBlobs(referenced);
      BlobRepair.Result result = repair.repairBlobs(referenced, omitSelf(status.voters()));
      lostIds = Set.copyOf(result.lostIds());
      result.requireResolved(status.id());
      recoveryProblem = null;
    } catch (IOException e) {
      if (!isRecovered()) {
        recoveryProblem = e.getMessage();
      }
      throw e;
    } finally {
      // Deletion must run even if a full disk has failed the repair.
      List<BlobId> unreferenced = local.scanUnreferenced(referenced, SCANS_BEFORE_DELETION);
      if (!unreferenced.isEmpty()) {
        byte[] reply =
            callVoters(
                status.voters(),
                1,
                PeerMethod.SELECT_UNREFERENCED_BLOBS,
                Json.encodeValue(unreferenced));
        for (BlobId id : Json.decodeValue(reply, BlobId[].class)) {
          local.deleteUnreferenced(id);
        }
      }
    }
  }

  private List<Voter> omitSelf(List<Voter> voters) throws IOException {
    String nodeId = group.getStatus().id();
    return voters.stream().filter(voter -> !voter.id().equals(nodeId)).toList();
  }

  private static byte[] filterIds(byte[] request, Predicate<BlobId> predicate) {
    return Json.encodeValue(
        Stream.of(Json.decodeValue(request, BlobId[].class)).filter(predicate).toList());
  }

  private byte[] callVoters(List<Voter> voters, int replyCount, PeerMethod method, byte[] request)
      throws IOException {
    return collectReplies(voters, replyCount, method, voter -> callVoter(voter, method, request));
  }

  private interface VoterCall {
    byte[] call(Voter voter) throws IOException;
  }

  /** Calls all voters in parallel, and returns the reply that completes {@code replyCount}. */
  private byte[] collectReplies(
      List<Voter> voters, int replyCount, PeerMethod method, VoterCall call) throws IOException {
    CompletionService<byte[]> replies = new ExecutorCompletionService<>(threads);
    List<Future<byte[]>> calls =
        voters.stream().map(voter -> replies.submit(() -> call.call(voter))).toList();
    List<String> failures = new ArrayList<>();
    for (int finishedCount = 1; finishedCount <= calls.size(); finishedCount++) {
      try {
        byte[] reply = replies.take().get();
        if (finishedCount - failures.size() == replyCount) {
          return reply;
        }
      } catch (ExecutionException e) {
        failures.add(String.valueOf(e.getCause()));
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted during " + method);
      }
    }
    throw new IOException(
        "%s needs %d of %d controllers: %s".formatted(method, replyCount, voters.size(), failures));
  }

  private byte[] callVoter(Voter voter, PeerMethod method, byte[] request) throws IOException {
    boolean transfer =
        method == PeerMethod.REPAIR_BLOBS
            || method == PeerMethod.READ_BLOB
            || method == PeerMethod.READ_BLOBS;
    return voter.id().equals(group.getStatus().id())
        ? handleRequest(method, request)
        : transport.sendRequest(
            voter.address(), method, request, transfer ? REPAIR_TIMEOUT : REQUEST_TIMEOUT);
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
