package io.raceproof.stores.api;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.gate.SideEffect;
import io.raceproof.protocol.run.StoreState;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A private server that holds keys or rows. */
public interface PrivateStore extends PrivateServer {
  /** Sets what a recorded command's result depends on, and leaves all other state as it is. */
  void restoreObservedValues(Event recordedCommand) throws IOException;

  /**
   * Fixes what the next command chooses at random: what {@code recordedCommand} chose, if that is
   * still there, and otherwise something that depends only on {@code stepKey}.
   */
  default void prepareChoice(String stepKey, @Nullable Event recordedCommand) {}

  /** Gives the key of {@code entry} that value and time to live, and creates it if it is absent. */
  default void replaceEntry(StoreState.Entry entry) throws IOException {}

  /** Creates the absent key of {@code entry}, unless that would violate a unique key. */
  default void addEntry(StoreState.Entry entry) throws IOException {
    replaceEntry(entry);
  }

  /**
   * Adds {@code count} copies of the row {@code entry}, with new values in the unique columns in
   * which it differs from {@code other}. A store without rows adds nothing.
   */
  default void addCopies(StoreState.Entry entry, StoreState.Entry other, int count) {}

  /** Deletes {@code key}, which is named as in a snapshot. */
  default void deleteEntry(Resource key) throws IOException {}

  /** Advances each sequence, by differing distances. A reset never rewinds a native sequence. */
  default void shiftSequences() throws IOException {}

  /** Expires {@code key}; returns false unless this server holds it with a time to live. */
  default boolean fireExpiry(Resource key) throws IOException {
    return false;
  }

  /** Returns false for a command that would block. */
  default boolean canProceed(Operation command) throws IOException {
    return true;
  }

  /**
   * Makes the server's clock differ from that of unshifted runs, by {@code offset} if it can, until
   * the next reset.
   */
  default void shiftClock(Duration offset) {}

  /** Applies {@code setting} to the time that later commands read. */
  default void setClock(ClockSetting setting) {}

  /**
   * Whether {@code command} runs stored code that tests a clock which {@link #setClock} does not
   * change.
   */
  default boolean runsCodeOnRealClock(Event command) {
    return false;
  }

  /**
   * Lists the messages that {@code commands} made this server send to its other clients, and that
   * no event shows.
   */
  default List<SideEffect> listSideEffects(List<Event> commands) {
    return List.of();
  }
}
