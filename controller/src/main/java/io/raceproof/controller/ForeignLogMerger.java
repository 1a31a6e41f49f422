package io.raceproof.controller;

import io.raceproof.controller.blob.BlobId;
import io.raceproof.controller.blob.BlobStore;
import io.raceproof.controller.raft.ForeignLog;
import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.ForeignRecords;
import io.raceproof.controller.state.Job;
import io.raceproof.controller.state.KeptCandidate;
import io.raceproof.controller.state.Report;
import io.raceproof.controller.state.SignatureHistory;
import io.raceproof.controller.state.StateCommand;
import io.raceproof.protocol.concurrent.DaemonThreads;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the decisions, findings and queued candidates of a {@link ForeignLog} to the leader. One
 * thread merges, and any thread may ask for the problem.
 */
final class ForeignLogMerger {
  private static final Logger LOG = LoggerFactory.getLogger(ForeignLogMerger.class);

  /** A batch must be committed before the other controllers delete its unreferenced blobs. */
  private static final int MAX_BATCH_BLOB_COUNT = 64;

  private static final int MAX_BATCH_BYTES = 1 << 20;

  /** Each copy waits for a round trip and a majority's fsync, and the node is unready meanwhile. */
  private static final int COPY_THREAD_COUNT = 16;

  private final ForeignLog log;
  private final BlobStore localBlobs;
  private final BlobStore replicatedBlobs;
  private final CommandSink leader;
  private volatile String lastFailure = "";

  /** The records that are not committed yet, or null before the log has been read. */
  private @Nullable List<Entry> remaining;

  /** Commits an encoded command on the leader. */
  interface CommandSink {
    void submitCommand(byte[] command) throws IOException;
  }

  /** Commands that one batch must hold together. */
  private record Entry(List<StateCommand> commands, List<BlobId> blobIds) {}

  ForeignLogMerger(
      ForeignLog log, BlobStore localBlobs, BlobStore replicatedBlobs, CommandSink leader) {
    this.log = log;
    this.localBlobs = localBlobs;
    this.replicatedBlobs = replicatedBlobs;
    this.leader = leader;
  }

  Optional<String> findProblem() {
    return log.isPending()
        ? Optional.of(
            "it has not merged the records in " + log.getDirectory() + " yet" + lastFailure)
        : Optional.empty();
  }

  /** Continues after the last committed batch. */
  void mergeIfPending() throws IOException {
    if (!log.isPending()) {
      return;
    }
    try {
      if (remaining == null) {
        remaining = readEntries();
      }
      while (!remaining.isEmpty()) {
        remaining = remaining.subList(commitBatch(remaining), remaining.size());
      }
    } catch (IOException | RuntimeException e) {
      lastFailure = ": " + e.getMessage();
      throw e;
    }
    remaining = null;
    log.markMerged();
  }

  private List<Entry> readEntries() throws IOException {
    ControllerState state = new ControllerState(localBlobs);
    log.loadState(state);
    state.applyCommand(new StateCommand.UpgradeFormat().encode());
    List<Entry> entries = new ArrayList<>();
    ForeignRecords.listPrerequisites(state)
        .forEach(merge -> entries.add(new Entry(List.of(merge), List.of())));
    Instant now = Instant.now();
    for (Report report : state.getReports().listReports()) {
      List<StateCommand> commands = new ArrayList<>(List.of(new StateCommand.MergeReport(report)));
      List<BlobId> blobIds = new ArrayList<>(report.listBlobIds());
      if (report.isMinimizing(state.getJobs())) {
        // A preview without its job would be posted without a bundle.
        Entry signature =
            createEntry(
                state,
                state.getSignatures().getHistory(report.getProof().witness().signature()),
                now);
        commands.addAll(signature.commands);
        blobIds.addAll(signature.blobIds);
      }
      entries.add(new Entry(commands, blobIds));
    }
    state
        .getSignatures()
        .listHistories()
        .forEach(history -> entries.add(createEntry(state, history, now)));
    return entries;
  }

  private static Entry createEntry(ControllerState state, SignatureHistory history, Instant now) {
    List<Job> jobs = state.getJobs().listGroupJobs(history.getId());
    Report.ProofSummary proof =
        history.findReport(state.getReports()).map(Report::getProof).orElse(null);
    return new Entry(
        List.of(new StateCommand.MergeSignature(history, proof, jobs, now)),
        Stream.concat(jobs.stream(), history.listKeptCandidates().stream().map(KeptCandidate::job))
            .map(Job::candidate)
            .toList());
  }

  /** Commits a prefix of {@code entries}, and returns its length. */
  private int commitBatch(List<Entry> entries) throws IOException {
    List<byte[]> commands = new ArrayList<>();
    int byteCount = 0;
    List<BlobId> blobIds = new ArrayList<>();
    int entryCount = 0;
    while (entryCount < entries.size()
        && byteCount < MAX_BATCH_BYTES
        && blobIds.size() < MAX_BATCH_BLOB_COUNT) {
      Entry entry = entries.get(entryCount++);
      for (StateCommand command : entry.commands()) {
        byte[] encoded = command.encode();
        commands.add(encoded);
        byteCount += encoded.length;
      }
      blobIds.addAll(entry.blobIds());
    }
    replicateBlobs(blobIds);
    leader.submitCommand(StateCommand.encodeBatch(commands));
    return entryCount;
  }

  /** Returns once all are durable on a majority. */
  void replicateBlobs(List<BlobId> ids) throws IOException {
    ExecutorService threads =
        Executors.newFixedThreadPool(
            COPY_THREAD_COUNT, task -> DaemonThreads.createThread("foreign-blob-copy", task));
    try {
      List<Future<BlobId>> copies = new ArrayList<>();
      for (BlobId id : ids) {
        copies.add(
            threads.submit(
                () -> {
                  replicateBlob(id);
                  return id;
                }));
      }
      for (Future<BlobId> copy : copies) {
        copy.get();
      }
    } catch (ExecutionException e) {
      throw new IOException("cannot copy a blob of the backup: " + e.getCause(), e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while copying the blobs of the backup");
    } finally {
      threads.shutdownNow();
    }
  }

  /** The leader treats a record without its blob as it does after any other restore. */
  private void replicateBlob(BlobId id) throws IOException {
    byte[] content;
    try {
      content = localBlobs.readBlob(id);
    } catch (IOException e) {
      LOG.warn("The backup in {} lacks blob {}: {}", log.getDirectory(), id, e.getMessage());
      return;
    }
    replicatedBlobs.storeBlob(content);
  }
}
