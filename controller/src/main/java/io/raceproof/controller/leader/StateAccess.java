package io.raceproof.controller.leader;

import io.raceproof.controller.raft.Consensus;
import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.StateCommand;
import java.io.IOException;
import java.time.Instant;
import java.time.InstantSource;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A leader's access to the replicated state. The state's monitor also guards every leader service's
 * own fields. No caller may hold it while it commits, because applying a command needs it.
 */
final class StateAccess {
  private final Consensus consensus;
  private final ControllerState state;
  private final InstantSource clock;

  interface StateFunction<T extends @Nullable Object> {
    T apply(ControllerState state) throws IOException;
  }

  StateAccess(Consensus consensus, ControllerState state, InstantSource clock) {
    this.consensus = consensus;
    this.state = state;
    this.clock = clock;
  }

  Instant getTime() {
    return clock.instant();
  }

  /** Reads the local state, which is stale if another leader has been elected. */
  <T extends @Nullable Object> T callLocked(StateFunction<T> function) throws IOException {
    synchronized (state) {
      return function.apply(state);
    }
  }

  void runLocked(Consumer<ControllerState> action) {
    synchronized (state) {
      action.accept(state);
    }
  }

  /** Reads a state that includes every command committed before the call. */
  <T> T readLinearizable(StateFunction<T> function) throws IOException {
    consensus.awaitReadIndex();
    return callLocked(function);
  }

  void commitCommand(StateCommand command) throws IOException {
    consensus.submitCommand(command.encode());
  }
}
