package io.raceproof.controller.raft;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Lets concurrent callers share one confirmation of the leadership, which costs a request to each
 * follower. A caller never uses a round that began before its call. Thread-safe.
 */
final class SharedReadIndex {
  private static final long ROUND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** After a pause, this much of the past allows rounds without an interval. */
  private static final long MAX_BURST_NANOS = TimeUnit.SECONDS.toNanos(1);

  interface Round {
    void awaitReadIndex() throws IOException;
  }

  private final Round round;
  private @Nullable CompletableFuture<Boolean> nextRound;
  private long nextRoundNanos = System.nanoTime() - MAX_BURST_NANOS;

  SharedReadIndex(Round round) {
    this.round = round;
  }

  void awaitReadIndex() throws IOException {
    CompletableFuture<Boolean> created = new CompletableFuture<>();
    CompletableFuture<Boolean> existing = putRoundIfAbsent(created);
    if (existing == null) {
      runRound(created);
      return;
    }
    try {
      existing.join();
    } catch (CompletionException e) {
      throw new NoLeaderException("a shared read failed: " + e.getMessage());
    }
  }

  private synchronized @Nullable CompletableFuture<Boolean> putRoundIfAbsent(
      CompletableFuture<Boolean> created) {
    CompletableFuture<Boolean> existing = nextRound;
    if (existing == null) {
      nextRound = created;
    }
    return existing;
  }

  private void runRound(CompletableFuture<Boolean> result) throws IOException {
    try {
      try {
        TimeUnit.NANOSECONDS.sleep(takeDelayNanos());
      } finally {
        closeNextRound();
      }
      round.awaitReadIndex();
      result.complete(true);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      result.completeExceptionally(e);
      throw new InterruptedIOException("interrupted before a shared read");
    } catch (IOException | RuntimeException e) {
      result.completeExceptionally(e);
      throw e;
    }
  }

  private synchronized long takeDelayNanos() {
    long nowNanos = System.nanoTime();
    long delayNanos = Math.max(-MAX_BURST_NANOS, nextRoundNanos - nowNanos);
    nextRoundNanos = nowNanos + delayNanos + ROUND_INTERVAL_NANOS;
    return delayNanos;
  }

  private synchronized void closeNextRound() {
    nextRound = null;
  }
}
