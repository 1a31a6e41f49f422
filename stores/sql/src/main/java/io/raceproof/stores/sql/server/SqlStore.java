package io.raceproof.stores.sql.server;

import static java.util.Objects.requireNonNullElse;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.gate.SideEffect;
import io.raceproof.protocol.io.LoopbackPorts;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.stores.api.ClockSetting;
import io.raceproof.stores.api.PrivateStore;
import io.raceproof.stores.api.Seed;
import io.raceproof.stores.api.StoreEnvironment;
import io.raceproof.stores.api.UnknownRead;
import io.raceproof.stores.sql.model.Execution;
import io.raceproof.stores.sql.model.SessionDefaults;
import io.raceproof.stores.sql.model.SqlDialect;
import io.raceproof.stores.sql.model.SqlIdentity;
import io.raceproof.stores.sql.model.SqlRequest;
import io.raceproof.stores.sql.model.SqlRoute;
import io.raceproof.stores.sql.model.SqlSession;
import io.raceproof.stores.sql.model.TableScan;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The private server that stands in for one production database server. Only an operation tells the
 * engine, so the server starts on the first {@link #prepareOperation}. Thread-safe.
 */
final class SqlStore implements PrivateStore {
  private static final Set<String> MYSQL_SYSTEM_DATABASES =
      Set.of("information_schema", "performance_schema", "mysql", "sys");

  private final StoreEnvironment environment;
  private final int port;
  private final Map<String, Database> databases = new LinkedHashMap<>();
  private final Map<String, String> databasesByAlias = new HashMap<>();
  private final Set<Map.Entry<String, Path>> executedScripts = new HashSet<>();
  private final Map<String, String> appliedSettings = new HashMap<>();
  private final Set<SessionDefaults> appliedDefaults = new HashSet<>();

  /** The first failure of each database's scripts, by its name. */
  private final Map<String, String> scriptErrors = new HashMap<>();

  private final StatementClock clock = new StatementClock();
  private boolean clockShifted;

  /** When the latest run with an unshifted clock had ended. */
  private long unshiftedEndMillis;

  private @Nullable SqlServer server;
  private @Nullable ServerProcess serverProcess;
  private ServerSeed loadedSeed = new ServerSeed(List.of(), event -> false);

  SqlStore(StoreEnvironment environment) throws IOException {
    this.environment = environment;
    port = LoopbackPorts.findFreePort();
  }

  @Override
  public int getPort() {
    return port;
  }

  @Override
  public synchronized boolean hasExited() {
    return serverProcess != null && serverProcess.hasExited();
  }

  @Override
  public synchronized void prepareOperation(Operation operation) throws IOException {
    SqlIdentity identity = resolveAlias(operation);
    SqlSession.Server recordedServer = SqlSession.fromBytes(operation.seedHints()).server();
    String alias = recordedServer.route().alias();
    if (!alias.isEmpty()) {
      databasesByAlias.put(alias, identity.database());
    }
    if (server == null) {
      server =
          environment
              .starts()
              .runStart(() -> startServer(identity.dialect(), recordedServer.product()));
    }
    try {
      for (SqlSession.Setting setting : recordedServer.settings()) {
        boolean applies =
            recordedServer.route().role() != SqlRoute.Role.REPLICA
                || !appliedSettings.containsKey(setting.name());
        if (applies
            && !setting.value().equals(appliedSettings.put(setting.name(), setting.value()))) {
          server.applySetting(setting);
        }
      }
      SessionDefaults defaults = findDefaults(operation);
      if (defaults != null && appliedDefaults.add(defaults)) {
        server.applyDefaults(defaults, recordedServer.product());
      }
      addDatabase(server, identity, recordedServer.schema());
      if (identity.dialect() == SqlDialect.MYSQL && operation.completion() == Completion.REPLIED) {
        for (Execution execution : BoundStatement.decodeExecutions(operation)) {
          for (TableScan scan : execution.model().scans()) {
            if (!MYSQL_SYSTEM_DATABASES.contains(scan.schema())) {
              addDatabase(server, execution.locateScan(scan, identity), "");
            }
          }
        }
      }
      if (!alias.isEmpty()) {
        runScripts(server, identity.database(), alias);
      }
      // The agent announces a sequence's use, which may directly follow the migration that created
      // it.
      if (operation.completion() == Completion.PENDING && !operation.request().isEmpty()) {
        try (Connection connection = server.openConnection(identity.database())) {
          server.configureControlConnection(connection);
          server.advanceSequences(connection, () -> 0);
        }
      }
    } catch (SQLException e) {
      throw translateFailure(e);
    }
  }

  private void addDatabase(SqlServer target, SqlIdentity identity, String schema)
      throws IOException, SQLException {
    if (!identity.database().isEmpty() && !databases.containsKey(identity.database())) {
      target.createDatabase(identity.database(), schema);
      runScripts(target, identity.database(), identity.database());
      databases.put(identity.database(), new Database(identity, target, databases::containsKey));
    }
  }

  /** Returns null for a sandbox's own operation, and for a replica's once any defaults apply. */
  private @Nullable SessionDefaults findDefaults(Operation operation) {
    SqlSession.Server recorded = SqlSession.fromBytes(operation.seedHints()).server();
    return operation.completion() == Completion.PENDING
            || (recorded.route().role() == SqlRoute.Role.REPLICA && !appliedDefaults.isEmpty())
        ? null
        : recorded.defaults();
  }

  /** Open connections keep the time zone with which they started. */
  private boolean needsOtherTimeZone(Operation recorded) {
    SessionDefaults defaults = findDefaults(recorded);
    if (defaults == null || server == null) {
      return false;
    }
    ZoneOffset offset = defaults.serverOffset();
    return appliedDefaults.isEmpty()
        ? !offset.equals(ZoneId.systemDefault().getRules().getOffset(Instant.now()))
        : appliedDefaults.stream().map(SessionDefaults::serverOffset).noneMatch(offset::equals);
  }

  /** A service that connected before its pooler's alias was known has a database of that name. */
  @Override
  public synchronized boolean isMisrouted(Operation recorded) {
    return databases.containsKey(
            SqlSession.fromBytes(recorded.seedHints()).server().route().alias())
        || needsOtherTimeZone(recorded);
  }

  /**
   * Returns a pending connection with the database that it must open, or for a pending statement
   * the one that sets its time. The implicit commit of a statement is returned only if it must be a
   * step of its own.
   */
  @Override
  public synchronized @Nullable Operation executeOperation(Operation pending) {
    SqlRequest request =
        pending.request().isEmpty() ? null : SqlRequest.fromBytes(pending.request());
    if (request != null && request.kind() == SqlRequest.Kind.COMMIT) {
      String template = request.statements().get(0).template();
      return loadedSeed.seeds.values().stream().anyMatch(seed -> seed.separatesCommit(template))
          ? pending
          : null;
    }
    return request == null
        ? pending.withTarget(resolveAlias(pending).toString())
        : new Operation(
            Protocol.SQL,
            pending.target(),
            Bytes.ofUtf8(clock.takeSetting(SqlIdentity.valueOf(pending.target()).dialect())),
            Bytes.EMPTY,
            Completion.PENDING);
  }

  @Override
  public synchronized void setClock(ClockSetting setting) {
    clock.applySetting(setting);
  }

  /**
   * PostgreSQL's defaults keep the real clock. If a column keeps only whole seconds, this waits for
   * the next.
   */
  @Override
  public synchronized void shiftClock(Duration offset) {
    clock.advanceBy(offset);
    clockShifted = true;
    if (databases.values().stream().anyMatch(Database::hasWholeSecondTimes)) {
      long nextSecondMillis = unshiftedEndMillis + 1000;
      while (System.currentTimeMillis() < nextSecondMillis) {
        LockSupport.parkUntil(nextSecondMillis);
      }
    }
  }

  @Override
  public synchronized Seed deriveSeed(List<Event> events, Predicate<Event> replayed) {
    for (Event event : events) {
      SqlIdentity connection = resolveAlias(event.operation());
      String error =
          scriptErrors.isEmpty()
              ? null
              : Stream.concat(
                      Stream.of(connection),
                      BoundStatement.decodeExecutions(event.operation()).stream()
                          .map(execution -> BoundStatement.locateExecution(execution, connection)))
                  .flatMap(location -> Stream.ofNullable(scriptErrors.get(location.database())))
                  .findFirst()
                  .orElse(null);
      // The failed statement may have created the constraint that makes the code correct.
      if (error != null && replayed.test(event)) {
        throw new SandboxException(
            "the schema did not load from " + error,
            "correct the script, or install production's server version and extensions on the sandbox nodes");
      }
    }
    return new ServerSeed(events, replayed);
  }

  @Override
  public synchronized List<SideEffect> listSideEffects(List<Event> commands) {
    return databases.values().stream()
        .flatMap(database -> new Notifications(database).listSideEffects(commands).stream())
        .toList();
  }

  /** MySQL's stored code reads its session's clock. */
  @Override
  public synchronized boolean runsCodeOnRealClock(Event command) {
    SqlIdentity identity = SqlIdentity.valueOf(command.operation().target());
    List<Execution> executions = BoundStatement.decodeExecutions(command.operation());
    return identity.dialect() == SqlDialect.POSTGRESQL
        && databases.values().stream()
            .filter(database -> database.getIdentity().database().equals(identity.database()))
            .map(Database::getStoredCode)
            .anyMatch(
                code ->
                    executions.stream()
                        .anyMatch(
                            execution ->
                                code.decidesByClock(
                                    execution.statement().template(),
                                    execution.model().kind().isWrite()
                                        ? Set.of(execution.model().getTarget().table())
                                        : Set.of())));
  }

  @Override
  public synchronized void restoreObservedValues(Event recordedCommand) {
    loadedSeed.forEachDatabase(seed -> seed.restoreObservedRows(recordedCommand));
  }

  @Override
  public synchronized List<StoreState.Entry> snapshotEntries() {
    List<StoreState.Entry> entries = new ArrayList<>();
    loadedSeed.forEachDatabase(seed -> entries.addAll(seed.snapshotEntries()));
    return entries;
  }

  @Override
  public synchronized void replaceEntry(StoreState.Entry entry) {
    loadedSeed.forEachDatabase(seed -> seed.getDatabase().replaceEntry(entry.key(), entry.value()));
  }

  @Override
  public synchronized void addEntry(StoreState.Entry entry) {
    loadedSeed.forEachDatabase(seed -> seed.getDatabase().addEntry(entry.key(), entry.value()));
  }

  @Override
  public synchronized void addCopies(StoreState.Entry entry, StoreState.Entry other, int count) {
    loadedSeed.forEachDatabase(
        seed -> seed.getDatabase().addCopies(entry.key(), entry.value(), other.value(), count));
  }

  @Override
  public synchronized void deleteEntry(Resource key) {
    loadedSeed.forEachDatabase(seed -> seed.getDatabase().replaceEntry(key, null));
  }

  @Override
  public synchronized void shiftSequences() {
    loadedSeed.forEachDatabase(seed -> seed.getDatabase().shiftSequences());
  }

  @Override
  public synchronized void close() throws IOException {
    try (SqlServer ignored = server) {
      for (Database database : databases.values()) {
        database.close();
      }
    } catch (SQLException e) {
      throw new IOException(e);
    }
  }

  /** Runs in {@code database}, once each, the scripts that the catalog lists under {@code name}. */
  private void runScripts(SqlServer target, String database, String name) throws IOException {
    for (Path script : SchemaScripts.listScripts(environment.catalog(), name)) {
      if (executedScripts.add(Map.entry(database, script))) {
        SchemaScripts.findError(target.runScript(database, script))
            .ifPresent(error -> scriptErrors.putIfAbsent(database, script + ": " + error));
      }
    }
  }

  private SqlIdentity resolveAlias(Operation operation) {
    SqlIdentity identity = SqlIdentity.valueOf(operation.target());
    return identity.withDatabase(
        databasesByAlias.getOrDefault(identity.database(), identity.database()));
  }

  private SqlServer startServer(SqlDialect dialect, String product) throws IOException {
    ServerProcess process = new ServerProcess(environment.dataDirectory());
    try {
      SqlServer started =
          dialect == SqlDialect.POSTGRESQL
              ? new PostgresServer(process, port)
              : new MysqlServer(process, port, product);
      serverProcess = process;
      return started;
    } catch (IOException | RuntimeException e) {
      process.close();
      throw e;
    }
  }

  private static SandboxException translateFailure(SQLException failure) {
    return new SandboxException(
        "the private database refused a statement: "
            + requireNonNullElse(failure.getNextException(), failure).getMessage(),
        "check that the sandbox's schema is production's, or add the table's rows to the dump in `services.NAME.databases`");
  }

  private interface DatabaseAction {
    void applyTo(DatabaseSeed seed) throws SQLException;
  }

  private final class ServerSeed implements Seed {
    private final List<Event> events;
    private final Predicate<Event> replayed;
    private final Map<Database, DatabaseSeed> seeds = new HashMap<>();

    ServerSeed(List<Event> events, Predicate<Event> replayed) {
      this.events = events;
      this.replayed = replayed;
    }

    @Override
    public void resetStores() {
      synchronized (SqlStore.this) {
        loadedSeed = this;
        clock.resetTo(events.stream().filter(replayed).toList());
        unshiftedEndMillis = clockShifted ? unshiftedEndMillis : System.currentTimeMillis();
        clockShifted = false;
        forEachDatabase(DatabaseSeed::resetDatabase);
      }
    }

    @Override
    public List<UnknownRead> findUnknownReads(List<Event> runEvents) {
      List<UnknownRead> reads = new ArrayList<>();
      forEachDatabase(seed -> reads.addAll(seed.findUnknownReads(runEvents)));
      return reads;
    }

    @Override
    public List<Event> resolveAccesses(List<Event> runEvents) {
      Map<EventId, Set<Access>> accesses = new HashMap<>();
      // A commit may settle writes to several databases.
      forEachDatabase(
          seed ->
              seed.resolveAccesses(runEvents)
                  .forEach(
                      (id, own) ->
                          accesses
                              .computeIfAbsent(id, unused -> new LinkedHashSet<>())
                              .addAll(own)));
      return runEvents.stream()
          .map(
              event ->
                  accesses.containsKey(event.getId())
                      ? event.withAccesses(List.copyOf(accesses.get(event.getId())))
                      : event)
          .toList();
    }

    @Override
    public Set<Resource> collectPlaceholders() {
      Set<Resource> cells = new HashSet<>();
      forEachDatabase(seed -> cells.addAll(seed.collectPlaceholders()));
      return cells;
    }

    void forEachDatabase(DatabaseAction action) {
      synchronized (SqlStore.this) {
        try {
          for (Database database : databases.values()) {
            action.applyTo(
                seeds.computeIfAbsent(
                    database, unused -> new DatabaseSeed(database, events, replayed)));
          }
        } catch (SQLException e) {
          throw translateFailure(e);
        }
      }
    }
  }
}
