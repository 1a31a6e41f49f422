package io.raceproof.controller.raft;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/** The deterministic state that a {@link RaftNode} replicates. One thread at a time calls it. */
public interface ReplicatedState {
  /** Applies one committed command. An exception stops this replica. */
  void applyCommand(byte[] command) throws IOException;

  /**
   * Writes the current state. The implementation may run {@code resumeCommands} once it holds a
   * copy of all that it has yet to write. From then on, another thread may change the state.
   */
  void writeSnapshot(OutputStream output, Runnable resumeCommands) throws IOException;

  /** Replaces the state with the content of a snapshot. */
  void readSnapshot(InputStream input) throws IOException;

  /** Returns to the state before the first command. */
  void resetState() throws IOException;

  /**
   * Returns whether a command since the previous call has deleted data, which the earlier snapshots
   * and log segments must then lose too.
   */
  default boolean takeErasureRequest() {
    return false;
  }

  /** Returns the term of entry 0 if a command has stored it, and otherwise 0. Thread-safe. */
  default long getFirstTerm() {
    return 0;
  }
}
