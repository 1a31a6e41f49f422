package io.raceproof.controller.leader;

import io.raceproof.controller.blob.BlobId;
import io.raceproof.controller.blob.BlobStore;
import io.raceproof.controller.raft.Consensus;
import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.StateCommand;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A leader's access to the replicated state. The state's lock also guards every leader service's
 * own fields. No caller may hold it while it commits, because applying a command needs it.
 *
 * <p>All callers but heartbeats first queue for a second lock. A heartbeat or a committed command
 * therefore waits for one of them at most, however many there are. Only scans take a free lock in
 * turn, because on a busy CPU each handoff to a sleeping thread takes longer than the work under
 * the lock.
 */
final class StateAccess {
  private static final long MAX_SCAN_LOCK_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final Consensus consensus;
  private final ControllerState state;
  private final BlobStore blobs;
  private final InstantSource clock;
  private final CommandBatcher batcher;
  private final ReentrantLock lowPriorityLock = new ReentrantLock(/* fair= */ true);

  interface StateFunction<T extends @Nullable Object> {
    T apply(ControllerState state) throws IOException;
  }

  StateAccess(Consensus consensus, ControllerState state, BlobStore blobs, InstantSource clock) {
    this.consensus = consensus;
    this.state = state;
    this.blobs = blobs;
    this.clock = clock;
    batcher = new CommandBatcher(consensus);
  }

  Instant getTime() {
    return clock.instant();
  }

  /** Reads the local state, which is stale if another leader has been elected. */
  <T extends @Nullable Object> T callLocked(StateFunction<T> function) throws IOException {
    if (state.getLock().isHeldByCurrentThread()) {
      return function.apply(state);
    }
    if (!lowPriorityLock.tryLock()) {
      lowPriorityLock.lock();
    }
    try {
      state.getLock().lock();
      return callAndUnlock(function);
    } finally {
      lowPriorityLock.unlock();
    }
  }

  /** As {@link #callLocked}, ahead of that method's waiting callers. */
  <T extends @Nullable Object> T callWithPriority(StateFunction<T> function) throws IOException {
    if (!state.getLock().tryLock()) {
      state.getLock().lock();
    }
    return callAndUnlock(function);
  }

  private <T extends @Nullable Object> T callAndUnlock(StateFunction<T> function)
      throws IOException {
    try {
      return function.apply(state);
    } finally {
      state.getLock().unlock();
    }
  }

  void runLocked(Consumer<ControllerState> action) {
    try {
      callLocked(
          locked -> {
            action.accept(locked);
            return locked;
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Reads a state that includes every command committed before the call. */
  <T> T readLinearizable(StateFunction<T> function) throws IOException {
    consensus.awaitReadIndex();
    return callLocked(function);
  }

  /** As {@link #readLinearizable}, for the frequent reads of heartbeats. */
  <T> T readWithPriority(StateFunction<T> function) throws IOException {
    consensus.awaitSharedReadIndex();
    return callWithPriority(function);
  }

  void commitCommand(StateCommand command) throws IOException {
    consensus.submitCommand(command.encode());
  }

  /** As {@link #commitCommand}, for the commands that each job needs. */
  void commitInBatch(StateCommand command) throws IOException {
    if (state.hasFormat(4)) {
      batcher.submitCommand(command.encode());
    } else {
      commitCommand(command);
    }
  }

  /** Visits many elements, and releases the lock at intervals so that heartbeats do not wait. */
  <T> void forEachLocked(List<T> elements, BiConsumer<ControllerState, T> action) {
    for (Iterator<T> remaining = elements.iterator(); remaining.hasNext(); ) {
      lowPriorityLock.lock();
      try {
        runLocked(
            locked -> {
              long startNanos = System.nanoTime();
              do {
                action.accept(locked, remaining.next());
              } while (remaining.hasNext() && System.nanoTime() - startNanos < MAX_SCAN_LOCK_NANOS);
            });
      } finally {
        lowPriorityLock.unlock();
      }
    }
  }

  /** The blob is deleted unless {@link ControllerState#listBlobIds} soon includes it. */
  BlobId storeBlob(byte[] content) throws IOException {
    requireUnlocked();
    return blobs.storeBlob(content);
  }

  long getFreeBlobBytes() {
    return blobs.getFreeBytes();
  }

  byte[] readBlob(BlobId id) throws IOException {
    requireUnlocked();
    return blobs.readBlob(id);
  }

  private void requireUnlocked() {
    if (state.getLock().isHeldByCurrentThread()) {
      throw new IllegalStateException("blob I/O must not hold the state's lock");
    }
  }
}
