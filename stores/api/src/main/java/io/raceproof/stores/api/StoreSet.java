package io.raceproof.stores.api;

import static io.raceproof.stores.api.StoreDrivers.getDriver;

import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.gate.SideEffect;
import io.raceproof.protocol.run.StoreState;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The private servers of one sandbox, one for each production store, whatever its addresses. They
 * start on first use. Keys carry the store identities of the recording. Thread-safe.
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

  private final ServerTable servers;
  private final ServerStarts starts;
  private StoreNames names;
  private ClockSetting clockSetting = ClockSetting.NONE;
  private List<Event> witnessEvents = List.of();
  private volatile Consumer<StoreRoute> routeListener = route -> {};

  public StoreSet(StoreEnvironment environment) {
    servers = new ServerTable(environment);
    starts = environment.starts();
    names = new StoreNames(servers::findRoot);
  }

  /**
   * Adopts the store identities of a witness's {@code traces}, and gives all addresses of one store
   * one server.
   *
   * @return whether running services have lost their server, and must be stopped
   */
  public synchronized boolean beginJob(List<Trace> traces) throws IOException {
    witnessEvents = listStoreEvents(traces);
    StoreDrivers.streamStoreDrivers()
        .forEach(driver -> driver.checkIdentities(listCommands(witnessEvents, driver)));
    names = new StoreNames(servers::findRoot);
    Map<List<Object>, ServerKey> firstAddresses = new HashMap<>();
    for (Event event : witnessEvents) {
      Operation operation = event.operation();
      ServerKey address = ServerKey.of(operation);
      names.addEvent(event);
      servers.mergeGroups(
          firstAddresses.computeIfAbsent(
              List.of(operation.protocol(), operation.target()), unused -> address),
          address);
      PrivateServer server = servers.getServersByRoot().get(servers.findRoot(address));
      if (server != null && server.isMisrouted(operation)) {
        servers.stopServer(servers.findRoot(address));
      }
    }
    requireDistinctKeys(servers::findRoot);
    if (servers.getServersByRoot().size() > MAX_EAGER_SERVER_COUNT) {
      // Each run resets and reads every active server, and each step scans it.
      servers.markServersIdle();
    }
    return servers.takeConnectionLoss();
  }

  /**
   * Throws {@link StoreRelocation} if the {@code live} operations all reach one server, and the
   * same operations as {@code recorded} all reached another.
   */
  public synchronized void checkAddresses(List<Event> recorded, List<Event> live) {
    List<ServerKey> expected = listRoots(recorded);
    List<ServerKey> actual = listRoots(live);
    if (expected.size() == 1 && actual.size() == 1 && !expected.equals(actual)) {
      requireDistinctKeys(
          address ->
              expected.contains(servers.findRoot(address))
                  ? actual.get(0)
                  : servers.findRoot(address));
      try {
        servers.mergeGroups(actual.get(0), expected.get(0));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      throw new StoreRelocation(expected.get(0), actual.get(0));
    }
  }

  /** Returns an event of a run, or of another recording, with this job's store identities. */
  public Event renameStores(Event event) {
    if (!isStoreEvent(event)) {
      return event;
    }
    synchronized (this) {
      return names.renameEvent(event);
    }
  }

  private List<ServerKey> listRoots(List<Event> events) {
    return events.stream()
        .filter(StoreSet::isStoreEvent)
        .map(event -> servers.findRoot(ServerKey.of(event.operation())))
        .distinct()
        .toList();
  }

  /** One address that reports two identities is one store, which restarted or failed over. */
  private void requireDistinctKeys(UnaryOperator<ServerKey> findRoot) {
    Map<List<Object>, Operation> firstAccesses = new HashMap<>();
    for (Event event : witnessEvents) {
      ServerKey address = ServerKey.of(event.operation());
      String store = event.operation().target();
      for (Access access : event.accesses()) {
        String key = access.resource().key();
        Operation first =
            firstAccesses.putIfAbsent(
                List.of(findRoot.apply(address), store.substring(store.lastIndexOf('/') + 1), key),
                event.operation());
        if (first != null
            && !first.target().equals(store)
            && !ServerKey.of(first).equals(address)) {
          throw new SandboxException(
              "the stores at "
                  + ServerKey.of(first)
                  + " and "
                  + address
                  + " each hold "
                  + key
                  + ", but have one address in the catalog",
              "give each store its own address in the catalog; after a failover, wait for another occurrence");
        }
      }
    }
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
    List<Event> events = listStoreEvents(traces);
    return StoreDrivers.streamStoreDrivers()
        .flatMap(driver -> query.apply(driver, listCommands(events, driver)).stream());
  }

  private static List<Event> listCommands(List<Event> events, StoreDriver driver) {
    return events.stream()
        .filter(
            event ->
                event.kind() == EventKind.COMMAND
                    && event.operation().protocol() == driver.getProtocol())
        .toList();
  }

  /** Sets the listener for the routes of the servers that {@link #deriveSeed} starts. */
  public void setRouteListener(Consumer<StoreRoute> listener) {
    routeListener = listener;
  }

  public synchronized boolean hasExitedServer() {
    return servers.getServersByRoot().values().stream().anyMatch(PrivateServer::hasExited);
  }

  /** As {@link PrivateServer#forgetBuilds}, on every server. */
  public synchronized void forgetBuilds() {
    servers.getServersByRoot().values().forEach(PrivateServer::forgetBuilds);
  }

  public synchronized long estimateMemoryBytes() {
    return servers.getServersByRoot().values().stream()
        .mapToLong(PrivateServer::estimateMemoryBytes)
        .sum();
  }

  /** Lists the processes of the servers that earlier jobs used, and the current one has not. */
  public synchronized List<Long> listIdleProcessIds() {
    return servers.listIdleServers().stream()
        .flatMapToLong(server -> server.findProcessId().stream())
        .boxed()
        .toList();
  }

  /** As {@link ServerStarts#awaitCount}. */
  public long awaitStartCount() {
    return starts.awaitCount();
  }

  /** Starts the server that {@code operation} addresses, and makes it ready for that operation. */
  public StoreRoute prepareStore(Operation operation) throws IOException {
    getServer(operation).prepareOperation(operation);
    return startStore(getAddress(operation));
  }

  /** Starts the server for {@code address} unless it is running. */
  public StoreRoute startStore(StoreAddress address) throws IOException {
    return new StoreRoute(address, getServer(address).getPort());
  }

  /** Returns the loopback port for a service's connection to {@code address}. */
  public synchronized int routeConnection(StoreAddress address) throws IOException {
    servers.markConnected(ServerKey.of(address));
    return getServer(address).getPort();
  }

  /** Returns the server that a command, poll or delivery addresses. */
  public PrivateServer getServer(Operation operation) throws IOException {
    return getServer(getAddress(operation));
  }

  private synchronized PrivateServer getServer(StoreAddress address) throws IOException {
    return servers.obtainServer(address);
  }

  /** Returns the server that a poll or delivery addresses. */
  public PrivateBroker getBroker(Operation operation) throws IOException {
    return (PrivateBroker) getServer(operation);
  }

  /** As {@link PrivateStore#canProceed}. A broker's commands never block. */
  public boolean canProceed(Operation command) throws IOException {
    return !(getServer(command) instanceof PrivateStore store) || store.canProceed(command);
  }

  /** As {@link PrivateStore#restoreObservedValues}. */
  public void restoreObservedValues(Event recordedCommand) throws IOException {
    if (getServer(recordedCommand.operation()) instanceof PrivateStore store) {
      store.restoreObservedValues(recordedCommand);
    }
  }

  /** As {@link PrivateStore#prepareChoice}, on the server of {@code command}. */
  public void prepareChoice(Operation command, String stepKey, @Nullable Event recordedCommand)
      throws IOException {
    if (getServer(command) instanceof PrivateStore store) {
      store.prepareChoice(stepKey, recordedCommand);
    }
  }

  /** Derives one seed for all servers, as {@link PrivateServer#deriveSeed} describes. */
  public Seed deriveSeed(List<Trace> traces, Predicate<Event> replayed) throws IOException {
    List<Event> events = listStoreEvents(traces);
    synchronized (this) {
      events.forEach(names::addEvent);
    }
    boolean startsAll =
        events.stream().map(event -> ServerKey.of(event.operation())).distinct().count()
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
    for (Map.Entry<ServerKey, PrivateServer> server : servers.getActiveServers().entrySet()) {
      for (StoreState.Entry entry : server.getValue().snapshotEntries()) {
        entries.add(
            new StoreState.Entry(
                names.renameResource(server.getKey(), entry.key()),
                entry.value(),
                entry.ttlMillis()));
      }
    }
    entries.sort(
        Comparator.comparing(
            StoreState.Entry::key,
            Comparator.comparing(Resource::store).thenComparing(Resource::key)));
    return new StoreState(entries);
  }

  /** As {@link PrivateServer#createCheckpoint}, on every server. */
  public synchronized Checkpoint createCheckpoint() throws IOException {
    List<Checkpoint> checkpoints = new ArrayList<>();
    for (PrivateServer server : servers.getActiveServers().values()) {
      checkpoints.add(server.createCheckpoint());
    }
    return () -> {
      for (Checkpoint checkpoint : checkpoints) {
        checkpoint.restoreState();
      }
    };
  }

  /** As {@link PrivateStore#replaceEntry}, on whichever server holds the key. */
  public synchronized void replaceEntry(StoreState.Entry entry) throws IOException {
    for (PrivateStore store : listStores(root -> names.isHeldBy(entry.key(), root))) {
      store.replaceEntry(entry);
    }
  }

  /** As {@link PrivateStore#addEntry}, on whichever server holds the key. */
  public synchronized void addEntry(StoreState.Entry entry) throws IOException {
    for (PrivateStore store : listStores(root -> names.isHeldBy(entry.key(), root))) {
      store.addEntry(entry);
    }
  }

  /** As {@link PrivateStore#addCopies}, on whichever server holds the key. */
  public synchronized void addCopies(StoreState.Entry entry, StoreState.Entry other, int count) {
    listStores(root -> names.isHeldBy(entry.key(), root))
        .forEach(store -> store.addCopies(entry, other, count));
  }

  /** As {@link PrivateStore#deleteEntry}, on whichever server holds the key. */
  public synchronized void deleteEntry(Resource key) throws IOException {
    for (PrivateStore store : listStores(root -> names.isHeldBy(key, root))) {
      store.deleteEntry(key);
    }
  }

  /** As {@link PrivateStore#shiftSequences}, on every server. Call it after a reset. */
  public synchronized void shiftSequences() throws IOException {
    for (PrivateStore store : listStores(root -> true)) {
      store.shiftSequences();
    }
  }

  /** As {@link PrivateStore#shiftClock}, on every server. Call it after a reset. */
  public synchronized void shiftClocks(Duration offset) {
    listStores(root -> true).forEach(store -> store.shiftClock(offset));
  }

  /** Lets commands read a time that is {@code offset} ahead, until the next reset. */
  public synchronized void setClockOffsets(Duration offset) {
    setClocks(new ClockSetting(clockSetting.fixedTime(), offset));
  }

  /** Lets commands read {@code time} plus the offset, until the next reset. */
  public synchronized void fixClocks(Instant time) {
    setClocks(new ClockSetting(time, clockSetting.offset()));
  }

  private synchronized void setClocks(ClockSetting setting) {
    clockSetting = setting;
    listStores(root -> true).forEach(store -> store.setClock(setting));
  }

  /**
   * Finds a command of {@code runEvents} that reads a clock to which the current setting does not
   * apply.
   */
  public synchronized Optional<Event> findRealClockRead(List<Event> runEvents) {
    return clockSetting.equals(ClockSetting.NONE)
        ? Optional.empty()
        : StoreDrivers.streamStoreDrivers()
            .flatMap(
                driver -> listCommands(runEvents, driver).stream().filter(driver::readsRealClock))
            .findFirst()
            .or(() -> findStoredClockRead(runEvents));
  }

  private Optional<Event> findStoredClockRead(List<Event> runEvents) {
    return servers.getActiveServers().entrySet().stream()
        .flatMap(
            server ->
                server.getValue() instanceof PrivateStore store
                    ? filterByServer(runEvents, server.getKey()).stream()
                        .filter(store::runsCodeOnRealClock)
                    : Stream.empty())
        .findFirst();
  }

  /** As {@link PrivateStore#listSideEffects}, on every server. */
  public synchronized List<SideEffect> listSideEffects(List<Event> runEvents) {
    List<SideEffect> effects = new ArrayList<>();
    servers
        .getActiveServers()
        .forEach(
            (root, server) -> {
              if (server instanceof PrivateStore store) {
                effects.addAll(store.listSideEffects(filterByServer(runEvents, root)));
              }
            });
    return effects;
  }

  /** Expires {@code key}; returns false if it is absent or has no time to live. */
  public synchronized boolean fireExpiry(Resource key) throws IOException {
    for (PrivateStore store : listStores(root -> names.isHeldBy(key, root))) {
      if (store.fireExpiry(key)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public synchronized void close() throws IOException {
    IOException failure = null;
    for (ServerKey root : servers.getServersByRoot().keySet()) {
      try {
        servers.stopServer(root);
      } catch (IOException e) {
        failure = e;
      }
    }

    if (failure != null) {
      throw failure;
    }
  }

  private List<PrivateStore> listStores(Predicate<ServerKey> acceptsRoot) {
    return servers.getActiveServers().entrySet().stream()
        .filter(
            server ->
                server.getValue() instanceof PrivateStore && acceptsRoot.test(server.getKey()))
        .map(server -> (PrivateStore) server.getValue())
        .toList();
  }

  private static List<Event> listStoreEvents(List<Trace> traces) {
    return traces.stream()
        .flatMap(trace -> trace.events().stream())
        .filter(StoreSet::isStoreEvent)
        .sorted(RECORDED_ORDER)
        .toList();
  }

  private synchronized List<Event> filterByServer(List<Event> events, ServerKey server) {
    return events.stream()
        .filter(
            event ->
                isStoreEvent(event)
                    && servers.findRoot(ServerKey.of(event.operation())).equals(server))
        .toList();
  }

  private static boolean isStoreEvent(Event event) {
    return StoreDrivers.findDriver(event.operation().protocol()).isPresent();
  }

  private static StoreAddress getAddress(Operation operation) {
    return getDriver(operation.protocol()).getAddress(operation);
  }

  private synchronized UnknownRead renameRead(ServerKey root, UnknownRead read) {
    UnaryOperator<Resource> renaming = resource -> names.renameResource(root, resource);
    return new UnknownRead(
        read.command(),
        renaming.apply(read.resource()),
        read.incidental(),
        read.reason(),
        read.remedy(),
        read.placeholders().stream().map(each -> each.renameCell(renaming)).toList(),
        read.rowKey(),
        read.mayBeNew(),
        read.sample().renameResources(renaming),
        read.concurrentWrite());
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
      setClocks(ClockSetting.NONE);
    }

    @Override
    public List<UnknownRead> findUnknownReads(List<Event> runEvents) {
      List<UnknownRead> reads = new ArrayList<>();
      try {
        deriveSeeds()
            .forEach(
                (server, seed) ->
                    seed.findUnknownReads(filterByServer(runEvents, server))
                        .forEach(read -> reads.add(renameRead(server, read))));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return reads;
    }

    @Override
    public List<Event> resolveAccesses(List<Event> runEvents) throws IOException {
      IdentityHashMap<Event, Event> resolved = new IdentityHashMap<>();
      for (Map.Entry<ServerKey, Seed> seed : deriveSeeds().entrySet()) {
        List<Event> ownEvents = filterByServer(runEvents, seed.getKey());
        Iterator<Event> results = seed.getValue().resolveAccesses(ownEvents).iterator();
        ownEvents.forEach(event -> resolved.put(event, renameStores(results.next())));
      }
      return runEvents.stream().map(event -> resolved.getOrDefault(event, event)).toList();
    }

    @Override
    public Set<Resource> collectPlaceholders() throws IOException {
      Set<Resource> cells = new HashSet<>();
      synchronized (StoreSet.this) {
        for (Map.Entry<ServerKey, Seed> seed : deriveSeeds().entrySet()) {
          seed.getValue()
              .collectPlaceholders()
              .forEach(cell -> cells.add(names.renameResource(seed.getKey(), cell)));
        }
      }
      return cells;
    }

    private Map<ServerKey, Seed> deriveSeeds() throws IOException {
      synchronized (StoreSet.this) {
        for (Map.Entry<ServerKey, PrivateServer> entry : servers.getActiveServers().entrySet()) {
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
