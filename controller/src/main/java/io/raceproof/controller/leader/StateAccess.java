package io.raceproof.controller.leader;

import io.raceproof.controller.blob.BlobId;
import io.raceproof.controller.blob.BlobStore;
import io.raceproof.controller.raft.Consensus;
import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.StateCommand;
import java.io.IOException;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A leader's access to the replicated state. The state's lock also guards every leader service's
 * own fields. No caller may hold it while it commits, because applying a command needs it.
 */
final class StateAccess {
  private static final long MAX_SCAN_LOCK_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final Consensus consensus;
  private final ControllerState state;
  private final BlobStore blobs;
  private final InstantSource clock;
  private final CommandBatcher batcher;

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
    state.getLock().lock();
    try {
      return function.apply(state);
    } finally {
      state.getLock().unlock();
    }
  }

  void runLocked(Consumer<ControllerState> action) {
    state.runLocked(() -> action.accept(state));
  }

  /** Reads a state that includes every command committed before the call. */
  <T> T readLinearizable(StateFunction<T> function) throws IOException {
    consensus.awaitReadIndex();
    return callLocked(function);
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
      runLocked(
          locked -> {
            long startNanos = System.nanoTime();
            do {
              action.accept(locked, remaining.next());
            } while (remaining.hasNext() && System.nanoTime() - startNanos < MAX_SCAN_LOCK_NANOS);
          });
    }
  }

  /** The blob is deleted unless {@link ControllerState#listBlobIds} soon includes it. */
  BlobId storeBlob(byte[] content) throws IOException {
    requireUnlocked();
    return blobs.storeBlob(content);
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
