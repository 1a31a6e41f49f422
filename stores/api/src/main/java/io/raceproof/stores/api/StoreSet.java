package io.raceproof.stores.api;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.run.StoreState;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The private servers of one sandbox, one for each production server. They start on first use and
 * keep their ports until {@link #close()}. Thread-safe.
 */
public final class StoreSet implements Closeable {
  /** The midpoint of a command's interval estimates when the server executed it. */
  private static final Comparator<Event> RECORDED_ORDER =
      Comparator.comparingLong(
          event ->
              event.position().startMicros()
                  + (event.kind() == EventKind.ENTRY
                      ? event.position().startMicros()
                      : event.position().endMicros()));

  /** If the traces address more, a server that no replayed event uses starts on first connect. */
  private static final int MAX_EAGER_SERVER_COUNT = 8;

  private final StoreEnvironment environment;
  private final Map<ServerKey, PrivateStore> stores = new LinkedHashMap<>();
  private volatile Consumer<StoreRoute> routeListener = route -> {};

  public StoreSet(StoreEnvironment environment) {
    this.environment = environment;
  }

  /** Returns the expiries that {@code traces} show, in time order. */
  public static List<Expiry> findExpiries(List<Trace> traces) {
    return queryDrivers(traces, StoreDriver::findExpiries)
        .sorted(Comparator.comparingLong(Expiry::atMicros))
        .toList();
  }

  public static List<Event> findAbandonedLockAttempts(List<Trace> traces) {
    return queryDrivers(traces, StoreDriver::findAbandonedLockAttempts).toList();
  }

  /** Passes each driver its commands among {@code traces}. */
  private static <T> Stream<T> queryDrivers(
      List<Trace> traces, BiFunction<StoreDriver, List<Event>, List<T>> query) {
    return listStoreEvents(traces).stream()
        .filter(event -> event.kind() == EventKind.COMMAND)
        .collect(Collectors.groupingBy(event -> event.operation().protocol()))
        .entrySet()
        .stream()
        .flatMap(group -> query.apply(getDriver(group.getKey()), group.getValue()).stream());
  }

  /** Sets the listener for the routes of the servers that {@link #deriveSeed} starts. */
  public void setRouteListener(Consumer<StoreRoute> listener) {
    routeListener = listener;
  }

  public synchronized int countServers() {
    return stores.size();
  }

  /** Starts the server that {@code operation} addresses, and makes it ready for that operation. */
  public StoreRoute prepareStore(Operation operation) throws IOException {
    getStore(operation).prepareOperation(operation);
    return startStore(getAddress(operation));
  }

  /** Starts the server for {@code address} unless it is running. */
  public StoreRoute startStore(StoreAddress address) throws IOException {
    return new StoreRoute(address, getStore(address).getPort());
  }

  /** Returns the server that a command, poll or delivery addresses. */
  public PrivateStore getStore(Operation operation) throws IOException {
    return getStore(getAddress(operation));
  }

  private synchronized PrivateStore getStore(StoreAddress address) throws IOException {
    PrivateStore store = stores.get(ServerKey.of(address));
    if (store == null) {
      store = getDriver(address.protocol()).startStore(address, environment);
      stores.put(ServerKey.of(address), store);
    }
    return store;
  }

  /** Derives one seed for all servers, as {@link PrivateStore#deriveSeed} describes. */
  public Seed deriveSeed(List<Trace> traces, Predicate<Event> replayed) throws IOException {
    List<Event> events = listStoreEvents(traces);
    boolean startsAll =
        events.stream().map(event -> ServerKey.of(getAddress(event.operation()))).distinct().count()
            <= MAX_EAGER_SERVER_COUNT;
    for (Event event : events) {
      if (startsAll || replayed.test(event)) {
        routeListener.accept(prepareStore(event.operation()));
      }
    }
    return new CombinedSeed(events, replayed);
  }

  public synchronized StoreState snapshotState() throws IOException {
    List<StoreState.Entry> entries = new ArrayList<>();
    for (PrivateStore store : stores.values()) {
      entries.addAll(store.snapshotEntries());
    }
    entries.sort(
        Comparator.comparing(
            StoreState.Entry::key,
            Comparator.comparing(Resource::store).thenComparing(Resource::key)));
    return new StoreState(entries);
  }

  /** As {@link PrivateStore#replaceEntry}, on whichever server holds the key. */
  public synchronized void replaceEntry(StoreState.Entry entry) throws IOException {
    for (PrivateStore store : stores.values()) {
      store.replaceEntry(entry);
    }
  }

  /** As {@link PrivateStore#deleteEntry}, on whichever server holds the key. */
  public synchronized void deleteEntry(Resource key) throws IOException {
    for (PrivateStore store : stores.values()) {
      store.deleteEntry(key);
    }
  }

  /** As {@link PrivateStore#shiftSequences}, on every server. Call it after a reset. */
  public synchronized void shiftSequences() throws IOException {
    for (PrivateStore store : stores.values()) {
      store.shiftSequences();
    }
  }

  /** Expires {@code key}; returns false if it is absent or has no time to live. */
  public synchronized boolean fireExpiry(Resource key) throws IOException {
    for (PrivateStore store : stores.values()) {
      if (store.fireExpiry(key)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public synchronized void close() throws IOException {
    IOException failure = null;
    for (PrivateStore store : stores.values()) {
      try {
        store.close();
      } catch (IOException e) {
        failure = e;
      }
    }
    stores.clear();
    if (failure != null) {
      throw failure;
    }
  }

  private static List<Event> listStoreEvents(List<Trace> traces) {
    return traces.stream()
        .flatMap(trace -> trace.events().stream())
        .filter(StoreSet::isStoreEvent)
        .sorted(RECORDED_ORDER)
        .toList();
  }

  private static List<Event> filterByServer(List<Event> events, ServerKey server) {
    return events.stream()
        .filter(
            event ->
                isStoreEvent(event) && ServerKey.of(getAddress(event.operation())).equals(server))
        .toList();
  }

  private static boolean isStoreEvent(Event event) {
    return StoreDrivers.findDriver(event.operation().protocol()).isPresent();
  }

  private static StoreAddress getAddress(Operation operation) {
    return getDriver(operation.protocol()).getAddress(operation);
  }

  private static StoreDriver getDriver(Protocol protocol) {
    return StoreDrivers.findDriver(protocol)
        .orElseThrow(
            () -> new IllegalArgumentException("no store driver for protocol " + protocol));
  }

  private record ServerKey(Protocol protocol, String host, int port) {
    static ServerKey of(StoreAddress address) {
      return new ServerKey(address.protocol(), address.host(), address.port());
    }
  }

  /** Derives each server's seed on first use, so that it covers servers that start later. */
  private final class CombinedSeed implements Seed {
    private final List<Event> recordedEvents;
    private final Predicate<Event> replayed;
    private final Map<ServerKey, Seed> seeds = new LinkedHashMap<>();

    CombinedSeed(List<Event> recordedEvents, Predicate<Event> replayed) {
      this.recordedEvents = recordedEvents;
      this.replayed = replayed;
    }

    @Override
    public void resetStores() throws IOException {
      for (Seed seed : deriveSeeds().values()) {
        seed.resetStores();
      }
    }

    @Override
    public List<UnknownRead> findUnknownReads(List<Event> runEvents) {
      List<UnknownRead> reads = new ArrayList<>();
      try {
        deriveSeeds()
            .forEach(
                (server, seed) ->
                    reads.addAll(seed.findUnknownReads(filterByServer(runEvents, server))));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return reads;
    }

    @Override
    public List<Event> resolveAccesses(List<Event> runEvents) throws IOException {
      List<Event> resolved = runEvents;
      for (Seed seed : deriveSeeds().values()) {
        resolved = seed.resolveAccesses(resolved);
      }
      return resolved;
    }

    private Map<ServerKey, Seed> deriveSeeds() throws IOException {
      synchronized (StoreSet.this) {
        for (Map.Entry<ServerKey, PrivateStore> entry : stores.entrySet()) {
          if (!seeds.containsKey(entry.getKey())) {
            seeds.put(
                entry.getKey(),
                entry
                    .getValue()
                    .deriveSeed(filterByServer(recordedEvents, entry.getKey()), replayed));
          }
        }
        return new LinkedHashMap<>(seeds);
      }
    }
  }
}
