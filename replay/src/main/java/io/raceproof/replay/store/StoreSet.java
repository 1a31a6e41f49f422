package io.raceproof.replay.store;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Trace;
import io.raceproof.replay.run.StoreState;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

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

  private final StoreEnvironment environment;
  private final Map<ServerKey, PrivateStore> stores = new LinkedHashMap<>();
  private final Map<ServerKey, ServerKey> catalogByRecorded = new HashMap<>();
  private final Map<ServerKey, ServerKey> recordedByCatalog = new HashMap<>();

  public StoreSet(StoreEnvironment environment) {
    this.environment = environment;
  }

  /** Returns the expiries that {@code traces} show, in time order. */
  public static List<Expiry> findExpiries(List<Trace> traces) {
    List<Expiry> expiries = new ArrayList<>();
    listStoreEvents(traces).stream()
        .filter(event -> event.kind() == EventKind.COMMAND)
        .collect(Collectors.groupingBy(event -> event.operation().protocol()))
        .forEach(
            (protocol, commands) -> expiries.addAll(getDriver(protocol).findExpiries(commands)));
    expiries.sort(Comparator.comparingLong(Expiry::atMicros));
    return expiries;
  }

  /** Starts the servers that {@code traces} address, and returns their routes. */
  public List<StoreRoute> startStores(List<Trace> traces) throws IOException {
    Set<StoreRoute> routes = new LinkedHashSet<>();
    for (Event event : listStoreEvents(traces)) {
      routes.add(startStore(getAddress(event.operation())));
    }
    return List.copyOf(routes);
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
    ServerKey server = resolveServer(address);
    PrivateStore store = stores.get(server);
    if (store == null) {
      store =
          getDriver(server.protocol)
              .startStore(
                  new StoreAddress(server.protocol, server.host, server.port, address.hostNames()),
                  environment);
      stores.put(server, store);
    }
    return store;
  }

  /** Returns the port of the server that stands in for {@code hostPort}, starting it if needed. */
  public int getPort(Protocol protocol, String hostPort) throws IOException {
    ServerKey server = ServerKey.parseAddress(protocol, hostPort);
    return getStore(new StoreAddress(protocol, server.host, server.port, Set.of())).getPort();
  }

  /**
   * Declares that the server recorded as {@code recordedHostPort} is the one that the catalog's
   * services reach as {@code catalogHostPort}. Snapshots then report the recorded identity.
   */
  public synchronized void addAlias(
      Protocol protocol, String recordedHostPort, String catalogHostPort) {
    ServerKey recorded = ServerKey.parseAddress(protocol, recordedHostPort);
    ServerKey catalog = ServerKey.parseAddress(protocol, catalogHostPort);
    catalogByRecorded.put(recorded, catalog);
    recordedByCatalog.put(catalog, recorded);
  }

  private synchronized ServerKey resolveServer(StoreAddress address) {
    ServerKey server = ServerKey.of(address);
    return catalogByRecorded.getOrDefault(server, server);
  }

  private static Resource relocateKey(Resource key, ServerKey from, ServerKey to) {
    return new Resource(
        key.store().replace(from.getAuthority(), to.getAuthority()), key.key(), key.field());
  }

  /** Derives one seed for all servers, as {@link PrivateStore#deriveSeed} describes. */
  public Seed deriveSeed(List<Trace> traces, Predicate<Event> replayed) throws IOException {
    startStores(traces);
    return new CombinedSeed(listStoreEvents(traces), replayed);
  }

  public synchronized StoreState snapshotState() throws IOException {
    List<StoreState.Entry> entries = new ArrayList<>();
    for (Map.Entry<ServerKey, PrivateStore> store : stores.entrySet()) {
      ServerKey recorded = recordedByCatalog.getOrDefault(store.getKey(), store.getKey());
      for (StoreState.Entry entry : store.getValue().snapshotEntries()) {
        entries.add(
            new StoreState.Entry(
                relocateKey(entry.key(), store.getKey(), recorded), entry.value()));
      }
    }
    entries.sort(
        Comparator.comparing(
            StoreState.Entry::key,
            Comparator.comparing(Resource::store).thenComparing(Resource::key)));
    return new StoreState(entries);
  }

  /** Expires {@code key}; returns false if it is absent or has no time to live. */
  public synchronized boolean fireExpiry(Resource key) throws IOException {
    for (Map.Entry<ServerKey, PrivateStore> store : stores.entrySet()) {
      ServerKey recorded = recordedByCatalog.getOrDefault(store.getKey(), store.getKey());
      if (store.getValue().fireExpiry(relocateKey(key, recorded, store.getKey()))) {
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

  private List<Event> filterByServer(List<Event> events, ServerKey server) {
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
    static ServerKey parseAddress(Protocol protocol, String hostPort) {
      int colonIndex = hostPort.lastIndexOf(':');
      return new ServerKey(
          protocol,
          hostPort.substring(0, colonIndex),
          Integer.parseInt(hostPort.substring(colonIndex + 1)));
    }

    String getAuthority() {
      return "//" + host + ":" + port;
    }

    static ServerKey of(StoreAddress address) {
      return new ServerKey(address.protocol(), address.host(), address.port());
    }
  }

  /** Derives each server's seed on first use, so that it covers servers that start later. */
  private final class CombinedSeed implements Seed {
    private final List<Event> recordedEvents;
    private final Predicate<Event> replayed;
    private final Map<ServerKey, Seed> seeds = new LinkedHashMap<>();
    private Map<ServerKey, ServerKey> aliases = Map.of();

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

    private Map<ServerKey, Seed> deriveSeeds() throws IOException {
      synchronized (StoreSet.this) {
        if (!aliases.equals(catalogByRecorded)) {
          aliases = Map.copyOf(catalogByRecorded);
          seeds.clear();
        }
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
