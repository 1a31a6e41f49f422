package io.raceproof.stores.api;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.protocol.run.StoredValue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A message broker that agents reach through {@link #executeOperation}. Every run starts with it
 * empty, and messages that one consumer handled in production go to one consumer. Thread-safe:
 * subclasses synchronize on {@code this}.
 */
public abstract class InMemoryBroker implements PrivateBroker, Seed {
  private final Map<Resource, List<StoredValue.Element>> published = new HashMap<>();
  private final Map<Long, Long> consumersByRecordedId = new HashMap<>();
  private final Map<Long, Operation> preparedDeliveries = new HashMap<>();

  @Override
  public int getPort() {
    return 0;
  }

  @Override
  public Seed deriveSeed(List<Event> events, Predicate<Event> replayed) {
    return this;
  }

  @Override
  public synchronized void resetStores() {
    published.clear();
    consumersByRecordedId.clear();
    preparedDeliveries.clear();
  }

  @Override
  public List<UnknownRead> findUnknownReads(List<Event> runEvents) {
    return List.of();
  }

  /** Returns everything that the run has published, consumed or not. */
  @Override
  public synchronized List<StoreState.Entry> snapshotEntries() {
    return published.entrySet().stream()
        .map(
            entry ->
                new StoreState.Entry(
                    entry.getKey(), new StoredValue(StoredValue.Shape.SEQUENCE, entry.getValue())))
        .toList();
  }

  @Override
  public void close() {}

  protected synchronized void appendMessage(Resource destination, Bytes body) {
    published
        .computeIfAbsent(destination, unused -> new ArrayList<>())
        .add(new StoredValue.Element(Bytes.EMPTY, body));
  }

  protected synchronized boolean canActAs(long consumerId, long recordedId) {
    return consumersByRecordedId.getOrDefault(recordedId, consumerId) == consumerId;
  }

  protected synchronized void putDelivery(long consumerId, long recordedId, Operation delivery) {
    consumersByRecordedId.put(recordedId, consumerId);
    preparedDeliveries.put(consumerId, delivery);
  }

  protected synchronized @Nullable Operation takeDelivery(long consumerId) {
    return preparedDeliveries.remove(consumerId);
  }
}
