package io.raceproof.agent.hook.kafka;

import io.raceproof.agent.context.QueuedOperations;
import io.raceproof.agent.util.WeakIdentityMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the agent knows of one {@code KafkaProducer}. Thread-safe. */
final class ProducerState {
  private static final WeakIdentityMap<Object, ProducerState> STATES = new WeakIdentityMap<>();

  private @Nullable QueuedOperations<Publish> transaction;

  static ProducerState getState(Object producer) {
    return STATES.computeIfAbsent(producer, unused -> new ProducerState());
  }

  synchronized void beginTransaction() {
    transaction = new QueuedOperations<>();
  }

  /**
   * Returns the publishes of the open transaction if it is {@code committed}. Their commands have
   * not begun.
   */
  synchronized List<Publish> endTransaction(boolean committed) {
    List<Publish> publishes = null;
    if (transaction != null) {
      publishes = committed ? transaction.takeOperations() : null;
      transaction.dropOperations();
      transaction = null;
    }
    return publishes == null ? List.of() : publishes;
  }

  /**
   * Begins the command of {@code publish}, unless a transaction defers it to the commit. Returns
   * false if it is not recorded.
   */
  boolean addPublish(Publish publish) {
    synchronized (this) {
      if (transaction != null) {
        transaction.addOperation(publish, Records.estimateBytes(publish.getRecord()));
        return transaction.countOperations() > 0;
      }
    }
    return publish.beginCommand();
  }
}
