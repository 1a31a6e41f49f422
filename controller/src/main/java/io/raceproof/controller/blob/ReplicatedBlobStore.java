package io.raceproof.controller.blob;

import io.raceproof.controller.raft.PeerMethod;
import io.raceproof.controller.raft.PeerTransport;
import io.raceproof.controller.raft.Voter;
import io.raceproof.controller.raft.VoterStatus;
import io.raceproof.protocol.concurrent.DaemonThreads;
import io.raceproof.protocol.json.Json;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replicates blobs outside the Raft log. A majority of voters holds a blob before a command refers
 * to it. Each controller fetches the blobs that its state refers to, and deletes one only after the
 * leader has confirmed that nothing refers to it. See journal/controller-blobs.md.
 *
 * <p>Thread-safe. One thread calls {@link #runMaintenance}.
 */
public final class ReplicatedBlobStore implements BlobStore, AutoCloseable {
  /** Protects a blob between its write and the commit. Unlike time, scans stop in a pause. */
  static final int SCANS_BEFORE_DELETION = 30;

  private static final Logger LOG = LoggerFactory.getLogger(ReplicatedBlobStore.class);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration REPAIR_TIMEOUT = Duration.ofMinutes(1);
  private static final byte[] EMPTY = new byte[0];

  private final BlobDirectory local;
  private final Group group;
  private final PeerTransport transport;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(task -> DaemonThreads.createThread("blob-transfer", task));
  private volatile boolean recovered;

  /** What the store needs from the Raft group and its state. */
  public interface Group {
    VoterStatus getStatus() throws IOException;

    /** Returns the blobs that the local state refers to. */
    Set<BlobId> listReferences();

    /** See {@link io.raceproof.controller.raft.Consensus#awaitReadIndex}. */
    void awaitReadIndex() throws IOException;
  }

  public ReplicatedBlobStore(BlobDirectory local, Group group, PeerTransport transport) {
    this.local = local;
    this.group = group;
    this.transport = transport;
  }

  @Override
  public BlobId storeBlob(byte[] content) throws IOException {
    List<Voter> voters = group.getStatus().voters();
    callVoters(voters, voters.size() / 2 + 1, PeerMethod.STORE_BLOB, content);
    return BlobId.of(content);
  }

  @Override
  public byte[] readBlob(BlobId id) throws IOException {
    try {
      return local.readBlob(id);
    } catch (NoSuchFileException missing) {
      return callVoters(group.getStatus().voters(), 1, PeerMethod.READ_BLOB, Json.encodeValue(id));
    }
  }

  /**
   * Whether this controller has, since its start, fetched every blob that its peers could supply.
   */
  public boolean isRecovered() {
    return recovered;
  }

  /** Returns once a majority of {@code voters} has fetched its missing blobs. */
  public void awaitRepair(List<Voter> voters) throws IOException {
    callVoters(voters, voters.size() / 2 + 1, PeerMethod.REPAIR_BLOBS, EMPTY);
  }

  public byte[] handleRequest(PeerMethod method, byte[] request) throws IOException {
    return switch (method) {
      case STORE_BLOB -> Json.encodeValue(local.storeBlob(request));
      case READ_BLOB -> local.readBlob(Json.decodeValue(request, BlobId.class));
      case SELECT_STORED_BLOBS -> filterIds(request, local::containsBlob);
      case SELECT_UNREFERENCED_BLOBS -> {
        group.awaitReadIndex();
        yield filterIds(request, Predicate.not(group.listReferences()::contains));
      }
      case REPAIR_BLOBS -> {
        fetchMissing(group.listReferences());
        yield EMPTY;
      }
      default -> throw new IllegalArgumentException(method + " is not a blob method");
    };
  }

  /** Fetches missing blobs and deletes unreferenced ones. */
  public void runMaintenance() throws IOException {
    VoterStatus status = group.getStatus();
    if (!status.recovered()) {
      return;
    }
    Set<BlobId> referenced = group.listReferences();
    try {
      fetchMissing(referenced);
      recovered = true;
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

  private synchronized void fetchMissing(Set<BlobId> referenced) throws IOException {
    for (Voter voter : group.getStatus().voters()) {
      List<BlobId> missing = referenced.stream().filter(id -> !local.containsBlob(id)).toList();
      if (missing.isEmpty()) {
        return;
      }
      byte[] available;
      try {
        available = callVoter(voter, PeerMethod.SELECT_STORED_BLOBS, Json.encodeValue(missing));
      } catch (IOException e) {
        LOG.debug("Voter {} did not list its blobs", voter.id(), e);
        continue;
      }
      for (BlobId id : Json.decodeValue(available, BlobId[].class)) {
        local.storeBlob(callVoter(voter, PeerMethod.READ_BLOB, Json.encodeValue(id)));
      }
    }
  }

  private static byte[] filterIds(byte[] request, Predicate<BlobId> predicate) {
    return Json.encodeValue(
        Stream.of(Json.decodeValue(request, BlobId[].class)).filter(predicate).toList());
  }

  /** Calls all voters in parallel, and returns the reply that completes {@code replyCount}. */
  private byte[] callVoters(List<Voter> voters, int replyCount, PeerMethod method, byte[] request)
      throws IOException {
    CompletionService<byte[]> replies = new ExecutorCompletionService<>(threads);
    List<Future<byte[]>> calls =
        voters.stream()
            .map(voter -> replies.submit(() -> callVoter(voter, method, request)))
            .toList();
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
    boolean repair = method == PeerMethod.REPAIR_BLOBS || method == PeerMethod.READ_BLOB;
    return voter.id().equals(group.getStatus().id())
        ? handleRequest(method, request)
        : transport.sendRequest(
            voter.address(), method, request, repair ? REPAIR_TIMEOUT : REQUEST_TIMEOUT);
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
