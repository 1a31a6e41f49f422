package io.raceproof.agent.hook.jdbc;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.stores.sql.model.PostgresClock;
import io.raceproof.stores.sql.model.SqlDialect;
import io.raceproof.stores.sql.model.SqlIdentity;
import io.raceproof.stores.sql.model.SqlRequest.Kind;
import io.raceproof.stores.sql.model.SqlSession;
import io.raceproof.stores.sql.model.SqlStatement;
import io.raceproof.stores.sql.model.SqlTemplate;
import io.raceproof.stores.sql.model.StatementModel;
import io.raceproof.stores.sql.model.TableScan;
import java.lang.ref.WeakReference;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Tracks one connection's transaction, and turns its calls into commands. Confined to the
 * connection's current user.
 */
final class Session {
  private static final Pattern ISOLATION_CLAUSE = Pattern.compile("(?i)isolation level (\\w+)");
  private static final Pattern DEFINITION =
      Pattern.compile("(?i)(^|; ?)(create|alter|drop|rename|do) (?!temp)");

  private static final Pattern USE = Pattern.compile("(?i)use `?([^` ]+)`?");

  private final WeakReference<Connection> connectionReference;
  private final @Nullable CatalogAccount connector;
  private boolean schemaChanged;
  private @Nullable ServerMonitor pendingMonitor;

  // While these are null, each command leaves a gap instead of an event.
  private @Nullable ServerDescription description;
  private @Nullable SqlEndpoint endpoint;

  /** The URL's address, and the current database. */
  private SqlIdentity identity;

  private SqlSession.Server server;
  private boolean schemaAssigned;
  private boolean isolationAssigned;

  /** Whether the next or the open transaction has an isolation level of its own. */
  private boolean nextIsolationAssigned;

  private boolean snapshotByDefault;
  private boolean snapshotReads;
  private boolean explicitlyBegun;

  /** The value of the latest {@code SET autocommit}, which MySQL's driver does not notice. */
  private @Nullable Boolean assignedAutoCommit;

  private @Nullable Transaction transaction;

  /** {@code account} is null in a sandbox, where constraints are not recorded. */
  Session(Connection connection, JdbcUrl url, @Nullable CatalogAccount account) {
    connectionReference = new WeakReference<>(connection);
    connector = account;
    identity = url.createIdentity(url.host());
    server = new SqlSession.Server(url.host(), url.product(), "", List.of(), 0);
  }

  /** A new connection may follow a failover, or a change of the server's defaults. */
  void probeServer(int loginTimeoutMillis) {
    if (connector != null) {
      pendingMonitor = connector.getServerMonitor();
      pendingMonitor.requestProbe();
      pendingMonitor.awaitFirstProbe(loginTimeoutMillis);
      updateServer();
    }
  }

  /**
   * Follows the monitor's answers until the probe that ran at this connection's login has ended.
   */
  private void updateServer() {
    ServerMonitor monitor = pendingMonitor;
    if (monitor == null) {
      return;
    }
    boolean settled = !monitor.isProbing();
    ServerDescription latest = monitor.getDescription();
    if (latest == null) {
      monitor.resumeProbe();
      return;
    }
    if (!latest.equals(description)) {
      setServer(latest);
    }
    pendingMonitor = settled ? null : monitor;
  }

  /** Keeps the database, the schema and the isolation level that the service has chosen. */
  void setServer(ServerDescription replacement) {
    description = replacement;
    identity = replacement.address().withDatabase(identity.database());
    endpoint = SqlEndpoint.of(replacement.address());
    server =
        schemaAssigned ? replacement.server().withSchema(server.schema()) : replacement.server();
    if (!isolationAssigned) {
      snapshotByDefault =
          server.settings().stream().anyMatch(setting -> usesSnapshot(setting.value()));
      snapshotReads = nextIsolationAssigned ? snapshotReads : snapshotByDefault;
    }
    if (connector != null) {
      ConstraintMonitor.updateConnector(identity, connector);
      var unused = ConstraintMonitor.getMonitor(identity, replacement.server().schema(), connector);
    }
  }

  boolean isApplicationSql(String sql) {
    return Templates.isCached(sql, identity.dialect());
  }

  SqlTemplate getTemplate(String sql) {
    return Templates.getTemplate(sql, identity.dialect());
  }

  /** In a sandbox, makes the SQL that {@code call} passes read the sandbox's clock. */
  void redirectClock(DriverCall call) {
    if (AgentRuntime.getBackend().isReplay()
        && identity.dialect() == SqlDialect.POSTGRESQL
        && call.getArgument(0) instanceof String sql) {
      call.replaceSql(PostgresClock.replaceFunctions(sql));
    }
  }

  /** Notes a successful call of the connection's method {@code setterName}. */
  void noteSetting(String setterName, @Nullable Object value) {
    if (value instanceof Integer level) {
      isolationAssigned = true;
      snapshotByDefault =
          level >= Connection.TRANSACTION_REPEATABLE_READ
              && usesSnapshot(
                  level == Connection.TRANSACTION_SERIALIZABLE ? "serializable" : "repeatable");
      snapshotReads = snapshotByDefault;
    } else if (value instanceof String database
        && setterName.equals("setCatalog")
        && identity.dialect() == SqlDialect.MYSQL) {
      identity = identity.withDatabase(database);
    } else if (value instanceof String schema && setterName.equals("setSchema")) {
      schemaAssigned = true;
      server = server.withSchema(schema);
    }
  }

  Object addSavepoint(Object savepoint) {
    openTransaction().addSavepoint(savepoint);
    return savepoint;
  }

  @Nullable Object executeStatements(
      List<SqlStatement> statements, Statement source, DriverCall call) throws Throwable {
    updateServer();
    String template = statements.get(0).template();
    return switch (Templates.getModel(statements.get(0)).kind()) {
      case COMMIT -> endTransaction(Kind.COMMIT, call);
      case ROLLBACK -> endTransaction(Kind.ROLLBACK, call);
      case ROLLBACK_TO_SAVEPOINT -> rollBackTo(getLastWord(template), call);
      case SAVEPOINT -> {
        addSavepoint(getLastWord(template));
        yield call.invokeDriver();
      }
      case BEGIN -> {
        discardAbortedTransaction();
        Object result = call.invokeDriver();
        noteBoundaries(template, call);
        noteIsolationClause(template);
        yield result;
      }
      case SESSION -> {
        noteIsolationClause(template);
        Boolean autoCommit =
            identity.dialect() == SqlDialect.MYSQL
                ? TransactionSyntax.findAutoCommit(statements.get(0)).orElse(null)
                : null;
        if (autoCommit == null) {
          yield call.invokeDriver();
        }
        Object result =
            autoCommit && !isAutoCommit() ? endTransaction(Kind.COMMIT, call) : call.invokeDriver();
        assignedAutoCommit = autoCommit;
        yield result;
      }
      case SEQUENCE -> {
        // Inside a transaction, the service may hold the locks that moving a sequence needs.
        if (transaction == null) {
          createCommand(Kind.AUTOCOMMIT).announceSequence(statements);
        }
        yield call.invokeDriver();
      }
      case UNPARSED -> {
        schemaChanged |= DEFINITION.matcher(template).find();
        Object result = executeAccesses(statements, source, call);
        noteBoundaries(template, call);
        Matcher use = USE.matcher(template);
        if (use.matches()) {
          noteSetting("setCatalog", use.group(1));
        }
        refreshConstraints();
        yield result;
      }
      default -> executeAccesses(statements, source, call);
    };
  }

  @Nullable Object setAutoCommit(boolean enabled, DriverCall call) throws Throwable {
    assignedAutoCommit = null;
    return enabled ? endTransaction(Kind.COMMIT, call) : call.invokeDriver();
  }

  /**
   * Records the transactions that {@code script} has begun and ended. {@code call} has returned.
   */
  private void noteBoundaries(String script, DriverCall call) throws Throwable {
    for (String template : script.split(" ?; ?", -1)) {
      Kind end =
          TransactionSyntax.findEnd(template, identity.dialect(), explicitlyBegun).orElse(null);
      if (end != null) {
        if (transaction != null && transaction.getWrites().isEmpty()) {
          transaction.endTransaction(end == Kind.COMMIT);
          transaction = null;
        }
        // Outside a transaction, the isolation level that was set for the next one must stay.
        if (transaction != null || explicitlyBegun) {
          var unused = endTransaction(end, call);
        }
      }
      explicitlyBegun |= TransactionSyntax.beginsTransaction(template);
    }
  }

  /** Forgets a transaction that the server rolled back, if the service sent no ROLLBACK. */
  private void discardAbortedTransaction() throws SQLException {
    if (transaction != null && commitsEachStatement()) {
      transaction.endTransaction(false);
      transaction = null;
      resetIsolation();
    }
  }

  @Nullable Object endTransaction(Kind kind, DriverCall call) throws Throwable {
    Transaction ended = transaction;
    SqlCommand command =
        createCommand(kind, createTables(Map.of()), ended != null && !ended.getWrites().isEmpty());
    transaction = null;
    explicitlyBegun = false;
    resetIsolation();
    if (ended == null) {
      return call.invokeDriver();
    }
    ended.endTransaction(kind == Kind.COMMIT);
    // The state needs the lock of a running statement, which close() must be able to end.
    if (!call.getName().equals("close") && DriverInternals.isTransactionAborted(getConnection())) {
      ended.failWrites();
    }
    Object result = command.settleWrites(ended.getWrites(), call);
    refreshConstraints();
    return result;
  }

  @Nullable Object rollBackTo(Object savepoint, DriverCall call) throws Throwable {
    return createCommand(Kind.ROLLBACK)
        .settleWrites(openTransaction().removeWritesAfter(savepoint), call);
  }

  private @Nullable Object executeAccesses(
      List<SqlStatement> statements, Statement source, DriverCall call) throws Throwable {
    discardAbortedTransaction();
    if (commitsEachStatement()) {
      return createCommand(Kind.AUTOCOMMIT, noteWrites(statements))
          .executeStatements(statements, source, call, execution -> {});
    }
    Transaction open = openTransaction();
    if (!AgentRuntime.getBackend().isEnabled()) {
      open.markIncomplete();
    }
    return createCommand(Kind.EXECUTE, noteWrites(statements))
        .executeStatements(
            statements,
            source,
            call,
            execution -> {
              if (identity.dialect() == SqlDialect.MYSQL
                  && execution.result().errorState().startsWith("40")) {
                // InnoDB has ended the transaction.
                open.failWrites();
                explicitlyBegun = false;
              }
              open.addExecution(execution);
            });
  }

  /** Notes that statements which the agent has dropped are about to execute. */
  void noteUnrecordedWrites() throws SQLException {
    if (!commitsEachStatement()) {
      openTransaction().markIncomplete();
    }
  }

  private boolean commitsEachStatement() throws SQLException {
    return !explicitlyBegun && isAutoCommit();
  }

  private boolean isAutoCommit() throws SQLException {
    if (assignedAutoCommit != null) {
      return assignedAutoCommit;
    }
    Connection connection = connectionReference.get();
    return connection == null || connection.isClosed() || connection.getAutoCommit();
  }

  private Connection getConnection() {
    return Objects.requireNonNull(connectionReference.get());
  }

  private Transaction openTransaction() {
    if (transaction == null) {
      transaction = new Transaction();
    }
    return transaction;
  }

  /** Has the constraints read again, once this connection's change of the schema is committed. */
  private void refreshConstraints() {
    if (schemaChanged && transaction == null && connector != null && endpoint != null) {
      schemaChanged = false;
      ConstraintMonitor.getMonitor(identity, server.schema(), connector).requestRefresh();
    }
  }

  private WrittenTables noteWrites(List<SqlStatement> statements) {
    if (connector == null || endpoint == null) {
      return createTables(Map.of());
    }
    Map<String, ConstraintMonitor> monitors = new HashMap<>();
    for (SqlStatement statement : statements) {
      StatementModel model = Templates.getModelNow(statement);
      if (model.kind().isWrite()) {
        TableScan target = model.getTarget();
        monitors.put(
            target.table(),
            ConstraintMonitor.getMonitor(
                identity, target.resolveSchema(server.schema()), connector));
      } else if (model.kind() == StatementModel.Kind.UNPARSED) {
        monitors.put("", ConstraintMonitor.getMonitor(identity, server.schema(), connector));
      }
    }
    monitors.forEach(
        (table, monitor) -> {
          monitor.noteWrite(table);
          if (!monitor.getConstraints().byTable().containsKey(table) && !table.isEmpty()) {
            monitor.requestRefresh();
          }
        });
    return createTables(monitors);
  }

  private WrittenTables createTables(Map<String, ConstraintMonitor> monitors) {
    SqlIdentity database = identity;
    String defaultSchema = server.schema();
    long nowMillis = CatalogReader.readClockMillis();
    return new WrittenTables(
        monitors,
        schema ->
            ConstraintMonitor.awaitNames(
                database, schema.isEmpty() ? defaultSchema : schema, nowMillis),
        // PostgreSQL's links cover all schemas.
        schema ->
            ConstraintMonitor.getLinks(
                database,
                schema.isEmpty() || database.dialect() == SqlDialect.POSTGRESQL
                    ? defaultSchema
                    : schema),
        nowMillis);
  }

  private SqlCommand createCommand(Kind kind) {
    return createCommand(kind, createTables(Map.of()));
  }

  private SqlCommand createCommand(Kind kind, WrittenTables tables) {
    return createCommand(kind, tables, tables.hasNamedTable());
  }

  private SqlCommand createCommand(Kind kind, WrittenTables tables, boolean writes) {
    long transactionId = transaction == null ? 0 : transaction.getId();
    if (endpoint == null) {
      return new SqlCommand(
          new SqlContent.Header(
              identity, new SqlSession(server, transactionId, snapshotReads), kind, tables, true));
    }
    boolean known =
        connector == null || connector.getServerMonitor().checkIdentity(endpoint, writes);
    SqlEndpoint.Target target = endpoint.getTarget();
    return new SqlCommand(
        new SqlContent.Header(
            identity.equals(endpoint.getAddress())
                ? target.identity()
                : target.identity().withDatabase(identity.database()),
            new SqlSession(server.withRoute(target.route()), transactionId, snapshotReads),
            kind,
            tables,
            !known));
  }

  private void resetIsolation() {
    snapshotReads = snapshotByDefault;
    nextIsolationAssigned = false;
  }

  private void noteIsolationClause(String template) {
    Matcher clause = ISOLATION_CLAUSE.matcher(template);
    if (clause.find()) {
      snapshotReads = usesSnapshot(clause.group(1));
      nextIsolationAssigned = true;
      if (template.toLowerCase(Locale.ROOT).startsWith("set session")) {
        snapshotByDefault = snapshotReads;
        isolationAssigned = true;
      }
    }
  }

  /** MySQL's serializable level turns each read into a locking read. */
  private boolean usesSnapshot(String levelName) {
    String level = levelName.toLowerCase(Locale.ROOT);
    return level.startsWith("repeatable")
        || (level.equals("serializable") && identity.dialect() == SqlDialect.POSTGRESQL);
  }

  private static String getLastWord(String template) {
    return template.substring(template.lastIndexOf(' ') + 1).toLowerCase(Locale.ROOT);
  }
}
