package io.raceproof.stores.api;

import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.finding.SandboxException;
import java.util.List;

/** A kind of server that holds keys or rows. */
public interface StoreDriver extends ServerDriver {
  /**
   * Throws {@link SandboxException} if the identities in a witness's {@code events} leave it
   * unknown which of them share state.
   */
  default void checkIdentities(List<Event> events) {}

  /** Whether {@code key} belongs to a store of this kind that defines its own key patterns. */
  default boolean ownsKey(Resource key) {
    return false;
  }

  /** Returns a text that is equal for the keys of all entities of one kind. */
  default String getPattern(Resource key) {
    return KeyPattern.inferPattern(key.key());
  }

  /**
   * Returns the accesses that {@code command} may perform although they are recorded at another
   * command of its transaction, or not at all. The search preempts there, and the server shows what
   * becomes visible.
   */
  default List<Access> listLatentAccesses(Event command, List<Event> runEvents) {
    return List.of();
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

  /**
   * Returns what the code decides of {@code command}: its text and options, without keys and
   * values.
   */
  String describeSyntax(Event command);

  /** Whether a seed can give {@code read} the result that {@code example} got from other keys. */
  default boolean canReuseResult(Event example, Event read) {
    return false;
  }

  /** Returns the arguments of {@code command} that the server looks up or compares. */
  List<String> listTestedValues(Event command);

  /**
   * Whether {@code write} may change what {@code read} gets from {@code key}, although its accesses
   * name other keys.
   */
  default boolean mayChangeResult(Event write, Event read, Resource key) {
    return false;
  }

  /**
   * Returns the reads that will show whether the schema which {@code command} carries was current.
   */
  default List<SchemaRead> listPendingSchemaReads(Event command) {
    return List.of();
  }

  /**
   * Whether the commands of some actors do nothing but add elements to {@code key} in any
   * interleaving. A trim counts if the recorded lengths show that it can remove nothing.
   */
  default boolean onlyAppends(Resource key, List<List<Event>> commandsByActor) {
    return false;
  }

  /**
   * Returns the changes that the text of {@code write} may make to the numbers of {@code key}, or
   * an empty list if they are unknown.
   */
  default List<NumberChange> listNumberChanges(Event write, Resource key) {
    return List.of();
  }

  /** Whether {@code command} waits until another client has added an element. */
  default boolean isBlockingRead(Event command) {
    return false;
  }

  /** Whether {@code command} reads a clock that {@link PrivateStore#setClock} cannot change. */
  default boolean readsRealClock(Event command) {
    return false;
  }

  /**
   * Whether {@code command} takes a limited number of the rows that match, so that reaching one of
   * them depends on how many others there are. A lookup of one row by an identifier does not.
   */
  default boolean hasBatchLimit(Event command) {
    return false;
  }
}
