package io.raceproof.agent.hook.kafka;

import io.raceproof.agent.util.WeakIdentityMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the agent knows of one {@code KafkaProducer}. Thread-safe. */
final class ProducerState {
  private static final WeakIdentityMap<Object, ProducerState> STATES = new WeakIdentityMap<>();

  private @Nullable List<Publish> transaction;

  static ProducerState getState(Object producer) {
    return STATES.computeIfAbsent(producer, unused -> new ProducerState());
  }

  synchronized void beginTransaction() {
    transaction = new ArrayList<>();
  }

  /** Returns the publishes of the open transaction, whose commands have not begun. */
  synchronized List<Publish> endTransaction() {
    List<Publish> publishes = transaction == null ? List.of() : transaction;
    transaction = null;
    return publishes;
  }

  /** Begins the command of {@code publish}, unless a transaction defers it to the commit. */
  void addPublish(Publish publish) {
    synchronized (this) {
      if (transaction != null) {
        transaction.add(publish);
        return;
      }
    }
    publish.beginCommand();
  }
}
