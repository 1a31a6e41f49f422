package io.raceproof.stores.api;

import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.event.MessageLink;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.finding.SandboxException;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** One kind of store or broker. Stateless and thread-safe; listed in {@link StoreDrivers}. */
public interface StoreDriver {
  Protocol getProtocol();

  /** Returns the server that a command or delivery addressed. */
  StoreAddress getAddress(Operation operation);

  /**
   * Throws {@link SandboxException} if the identities in a witness's {@code events} leave it
   * unknown which of them share state.
   */
  default void checkIdentities(List<Event> events) {}

  /** Starts an empty private server that stands in for {@code address}. */
  PrivateStore startStore(StoreAddress address, StoreEnvironment environment) throws IOException;

  /** Whether {@code key} belongs to a store of this kind that defines its own key patterns. */
  default boolean ownsKey(Resource key) {
    return false;
  }

  /** Returns a text that is equal for the keys of all entities of one kind. */
  default String getPattern(Resource key) {
    return KeyPattern.inferPattern(key.key());
  }

  /** Renders a command or delivery for a report, such as {@code GET stock:7}. */
  String describeOperation(Event event);

  /** Renders a command's result, in full. Equivalent results have equal text. */
  String describeResult(Event command);

  /**
   * Returns the accesses that {@code command} may perform although they are recorded at another
   * command of its transaction, or not at all. The search preempts there, and the server shows what
   * becomes visible.
   */
  default List<Access> listLatentAccesses(Event command, List<Event> runEvents) {
    return List.of();
  }

  /** Whether the consumer of {@code delivery} receives what {@code publish} publishes. */
  default boolean reachesConsumer(Event publish, Event delivery) {
    return MessageLink.shareOrderingKey(publish.messages(), delivery.messages());
  }

  /** Returns the scheduled job that polled for {@code delivery}, unless a loop did. */
  default Optional<String> findConsumerJob(Event delivery) {
    return Optional.empty();
  }

  /** Whether the store sends {@code delivery} to every subscriber, without a poll. */
  default boolean isBroadcast(Event delivery) {
    return false;
  }

  /** Whether {@code publish} returns a message to the head of its queue. */
  default boolean rewindsQueue(Event publish) {
    return false;
  }

  /**
   * Returns {@code delivery} as it would be in the partition of {@code earlier}, if publishers
   * select partitions.
   */
  default Optional<Operation> moveBehind(Operation delivery, Operation earlier) {
    return Optional.empty();
  }

  /** Returns the expiries that {@code commands}, in recorded order, show. */
  default List<Expiry> findExpiries(List<Event> commands) {
    return List.of();
  }

  /** Returns the {@code commands} that failed to take a lock which their task then never took. */
  default List<Event> findAbandonedLockAttempts(List<Event> commands) {
    return List.of();
  }

  /**
   * Returns the ids that the store or a sequence gave to the records that {@code event} created.
   */
  default List<String> listAllocatedIds(Event event) {
    return List.of();
  }

  /** Passes all recorded content of {@code event} to the rewriters, and encodes their results. */
  Operation rewriteOperation(Event event, ValueRewriter requests, ValueRewriter responses);
}
