package io.raceproof.controller.leader;

import io.raceproof.controller.raft.Consensus;
import io.raceproof.controller.raft.NoLeaderException;
import io.raceproof.controller.state.StateCommand;
import io.raceproof.protocol.codec.Bytes;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Commits the commands of concurrent callers as one log entry, because an entry costs more than a
 * job's command does. A caller that finds no commit in progress performs the next one, so a caller
 * without competitors never waits. Thread-safe.
 */
final class CommandBatcher {
  private static final int MAX_BATCH_BYTES = 1 << 20;

  /** Follows a commit that had concurrent callers, so that the next one has more commands. */
  private static final long BATCH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /**
   * {@code turn} completes with true if its caller must commit the next batch, and otherwise with
   * the result of another caller's commit.
   */
  private record Submission(Bytes command, CompletableFuture<Boolean> turn) {}

  private final Consensus consensus;

  /** Starts with the commands of the commit in progress. Guarded by {@code this}. */
  private final Deque<Submission> submissions = new ArrayDeque<>();

  /** The earliest start of the next commit. Confined to the caller whose turn it is. */
  private long nextCommitNanos = System.nanoTime();

  CommandBatcher(Consensus consensus) {
    this.consensus = consensus;
  }

  /** As {@link Consensus#submitCommand}, whose timeout also bounds the wait for earlier batches. */
  void submitCommand(byte[] command) throws IOException {
    Submission submission = new Submission(Bytes.wrap(command), new CompletableFuture<>());
    synchronized (this) {
      submissions.add(submission);
      if (submissions.size() == 1) {
        submission.turn.complete(true);
      }
    }
    try {
      if (submission.turn.join()) {
        commitBatch();
      }
    } catch (CompletionException e) {
      throw new NoLeaderException("a batch of commands failed: " + e.getMessage());
    }
  }

  private void commitBatch() throws IOException {
    LockSupport.parkNanos(nextCommitNanos - System.nanoTime());
    long startNanos = System.nanoTime();
    List<byte[]> commands = listNextCommands();
    try {
      consensus.submitCommand(
          commands.size() == 1 ? commands.get(0) : StateCommand.encodeBatch(commands));
    } catch (IOException | RuntimeException e) {
      failSubmissions(e);
      throw e;
    }
    completeSubmissions(commands.size(), startNanos);
  }

  private synchronized List<byte[]> listNextCommands() {
    List<byte[]> commands = new ArrayList<>();
    int byteCount = 0;
    for (Submission submission : submissions) {
      byteCount += submission.command.length();
      if (byteCount > MAX_BATCH_BYTES && !commands.isEmpty()) {
        break;
      }
      commands.add(submission.command.unwrap());
    }
    return commands;
  }

  private synchronized void completeSubmissions(int count, long startNanos) {
    nextCommitNanos = startNanos + (submissions.size() > 1 ? BATCH_DELAY_NANOS : 0);
    for (int index = 0; index < count; index++) {
      submissions.remove().turn.complete(false);
    }
    if (!submissions.isEmpty()) {
      submissions.element().turn.complete(true);
    }
  }

  /** Includes the later batches, which would each wait for the same timeout. */
  private synchronized void failSubmissions(Exception cause) {
    submissions.forEach(submission -> submission.turn.completeExceptionally(cause));
    submissions.clear();
  }
}
