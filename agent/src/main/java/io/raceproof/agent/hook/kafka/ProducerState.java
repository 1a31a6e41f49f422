package io.raceproof.agent.hook.kafka;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.QueuedOperations;
import io.raceproof.agent.util.WeakIdentityMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What the agent knows of one {@code KafkaProducer}. Thread-safe. */
final class ProducerState {
  private static final WeakIdentityMap<Object, ProducerState> STATES = new WeakIdentityMap<>();

  private @Nullable QueuedOperations<Publish> transaction;

  /** The outcome of the commit in progress: false if it has certainly failed. */
  private @Nullable CompletableFuture<Boolean> commit;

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

  /** Begins the commands of the open transaction, whose events follow {@link #endCommit}. */
  void beginCommit() {
    CompletableFuture<Boolean> outcome = new CompletableFuture<>();
    synchronized (this) {
      commit = outcome;
    }
    if (AgentRuntime.getBackend().isReplay()) {
      endCommit(true);
    }
    endTransaction(true).forEach(publish -> publish.beginCommand(outcome));
  }

  void endCommit(boolean mayHaveCommitted) {
    CompletableFuture<Boolean> outcome;
    synchronized (this) {
      outcome = commit;
      commit = null;
    }
    if (outcome != null) {
      outcome.complete(mayHaveCommitted);
    }
  }

  /** Stands for {@link #addPublish} while recording is off. */
  synchronized void skipPublish() {
    if (transaction != null) {
      transaction.dropOperations();
    }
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
