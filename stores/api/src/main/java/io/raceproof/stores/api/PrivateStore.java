package io.raceproof.stores.api;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.run.StoreState;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A private server inside one sandbox. Every event and operation passed to it addresses this
 * server, and only the database in a store identity is significant. One thread calls it, while no
 * service command is executing.
 */
public interface PrivateStore extends Closeable {
  /**
   * Returns the loopback port on which services reach the server; 0 if they use {@link
   * #executeOperation}.
   */
  int getPort();

  /**
   * Creates what {@code operation} needs before a service connects, such as its database. Any
   * thread may call it.
   */
  default void prepareOperation(Operation operation) throws IOException {}

  /**
   * Whether {@code recorded} shows that this server has routed its clients wrongly, so that it must
   * be replaced.
   */
  default boolean isMisrouted(Operation recorded) {
    return false;
  }

  /**
   * Derives the state that preceded the replayed commands.
   *
   * @param events the recorded commands and deliveries, in recorded order
   * @param replayed selects the events that runs will execute; the others only supply values that
   *     those do not reveal
   */
  Seed deriveSeed(List<Event> events, Predicate<Event> replayed) throws IOException;

  /** Sets what a recorded command's result depends on, and leaves all other state as it is. */
  void restoreObservedValues(Event recordedCommand) throws IOException;

  List<StoreState.Entry> snapshotEntries() throws IOException;

  /** Gives the key of {@code entry} that value and time to live, and creates it if it is absent. */
  default void replaceEntry(StoreState.Entry entry) throws IOException {}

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

  /** Whether a consumer's {@code poll} reads the queue that a recorded delivery came from. */
  default boolean canReceive(Operation poll, Event recordedDelivery) {
    return false;
  }

  /** Whether {@code poll} would return a message that this run published. */
  default boolean hasMessage(Operation poll, String consumerId) throws IOException {
    return false;
  }

  /**
   * Must precede each release of a consumer's {@code poll}.
   *
   * @param consumerId identifies the polling process for the length of a run
   * @param recordedDelivery the delivery whose messages the poll must return; null for what the run
   *     has published, which may be nothing
   */
  default void preparePoll(Operation poll, String consumerId, @Nullable Event recordedDelivery)
      throws IOException {}

  /**
   * Executes an operation that an agent sends over its gate connection, and returns a poll's
   * delivery, if any. Any thread may call it.
   */
  default @Nullable Operation executeOperation(Operation pending) {
    return null;
  }

  /** Whether {@code poll} may return {@code message} now. */
  default boolean canDeliver(Operation poll, String consumerId, QueuedMessage message)
      throws IOException {
    return canReceive(poll, message.entry())
        && (message.publish() == null || hasMessage(poll, consumerId));
  }

  /** Sends the message of a recorded broadcast to the subscribers. */
  default void repeatBroadcast(Event delivery) throws IOException {
    throw new UnsupportedOperationException(delivery.operation().protocol() + " has no broadcasts");
  }

  /** As {@link #preparePoll}, for a poll that must return {@code message}. */
  default void prepareDelivery(Operation poll, String consumerId, QueuedMessage message)
      throws IOException {
    preparePoll(poll, consumerId, message.publish() == null ? message.entry() : null);
  }
}
