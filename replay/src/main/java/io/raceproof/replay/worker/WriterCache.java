package io.raceproof.replay.worker;

import io.raceproof.protocol.cluster.CollectorDirectory;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Trace;
import io.raceproof.stores.api.StoreDrivers;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * The recent examples of each key pattern's writers, which spare the leader a query to all
 * collectors for each candidate. A writer that it lacks gets no result, and so stays unknown.
 * Thread-safe.
 */
public final class WriterCache {
  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(30);

  private record Entry(List<Trace> examples, long fetchedNanos) {}

  private final CollectorDirectory collectors;
  private final Executor threads;
  private final Map<String, Entry> entriesByPattern = new ConcurrentHashMap<>();

  public WriterCache(CollectorDirectory collectors, Executor threads) {
    this.collectors = collectors;
    this.threads = threads;
  }

  List<Trace> fetchWriters(Resource key) throws IOException {
    long nowNanos = System.nanoTime();
    entriesByPattern.values().removeIf(entry -> nowNanos - entry.fetchedNanos > MAX_AGE_NANOS);
    String pattern = Resource.omitServer(key.store()) + " " + StoreDrivers.getPattern(key);
    Entry entry = entriesByPattern.get(pattern);
    if (entry == null) {
      entry = new Entry(new CollectorReaders(collectors, threads).fetchWriters(key), nowNanos);
      entriesByPattern.put(pattern, entry);
    }
    return entry.examples;
  }
}
