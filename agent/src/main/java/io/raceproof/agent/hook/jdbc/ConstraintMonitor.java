package io.raceproof.agent.hook.jdbc;

import io.raceproof.agent.context.Activation;
import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.Tracer;
import io.raceproof.protocol.concurrent.DaemonThreads;
import io.raceproof.stores.sql.model.ConstraintReader;
import io.raceproof.stores.sql.model.SchemaConstraints;
import io.raceproof.stores.sql.model.SqlIdentity;
import io.raceproof.stores.sql.model.SqlKeys;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Keeps the constraints of one production schema current. A background thread reads them over a
 * short-lived connection of its own, so no request waits and no transaction is disturbed.
 * Thread-safe.
 */
final class ConstraintMonitor {
  private static final String THREAD_NAME = "raceproof-sql-constraints";
  private static final Duration REFRESH_INTERVAL = Duration.ofMinutes(1);
  private static final int MAX_IDLE_INTERVAL_COUNT = 60;
  private static final long BACKOFF_STEP_MILLIS = 50;
  private static final long CHECK_SPACING_MILLIS = 1000;
  private static final int CHECK_BURST_COUNT = 10;
  private static final long MIN_SUSTAINED_INTERVAL_MILLIS = 5000;

  /** The ratio of the interval between sustained checks to the duration of one. */
  private static final int CHECK_COST_FACTOR = 200;

  private static final Map<Schema, ConstraintMonitor> MONITORS = new ConcurrentHashMap<>();
  private static final ScheduledExecutorService EXECUTOR =
      Executors.newSingleThreadScheduledExecutor(
          task -> DaemonThreads.createThread(THREAD_NAME, task));

  private final Schema schema;
  private final AtomicBoolean refreshRequested = new AtomicBoolean();
  private volatile Callable<Connection> connector;
  private volatile SchemaConstraints constraints = SchemaConstraints.UNKNOWN;
  private volatile SchemaNames names = SchemaNames.UNKNOWN;
  private volatile TableLinks links = TableLinks.NONE;
  private volatile long backoffMillis;
  private volatile boolean used;
  private int idleIntervalCount;
  private volatile long nextCheckMillis;
  private volatile long shortestReadMillis = Long.MAX_VALUE / CHECK_COST_FACTOR;
  private volatile CompletableFuture<?> awaitedCheck = CompletableFuture.allOf();
  private volatile long checkDeadlineMillis;
  private CompletableFuture<?> latestCheck = awaitedCheck;

  /** The time until which earlier checks have used up the budget. */
  private long budgetMillis;

  private ConstraintMonitor(Schema schema, Callable<Connection> connector) {
    this.schema = schema;
    this.connector = connector;
  }

  /** Returns the schema's monitor. One that this call starts connects through {@code connector}. */
  static ConstraintMonitor getMonitor(
      SqlIdentity identity, String schemaName, Callable<Connection> connector) {
    return MONITORS.computeIfAbsent(
        new Schema(identity, schemaName),
        schema -> {
          ConstraintMonitor monitor = new ConstraintMonitor(schema, connector);
          EXECUTOR.execute(monitor::refreshPeriodically);
          return monitor;
        });
  }

  /** Gives the database's monitors its newest credentials, because passwords rotate. */
  static void updateConnector(SqlIdentity identity, Callable<Connection> connector) {
    MONITORS.values().stream()
        .filter(monitor -> monitor.schema.identity.equals(identity))
        .forEach(monitor -> monitor.connector = connector);
  }

  static boolean isMonitorThread() {
    return Thread.currentThread().getName().equals(THREAD_NAME);
  }

  SchemaConstraints getConstraints() {
    if (!used) {
      used = true;
    }
    return constraints;
  }

  /** Has the constraints read again if the budget allows, since another process may change them. */
  void noteWrite() {
    if (System.currentTimeMillis() >= nextCheckMillis) {
      startCheck();
    }
  }

  private synchronized void startCheck() {
    long nowMillis = System.currentTimeMillis();
    if (nowMillis < nextCheckMillis || !latestCheck.isDone()) {
      return;
    }
    long intervalMillis =
        Math.max(
            MIN_SUSTAINED_INTERVAL_MILLIS,
            Math.min(REFRESH_INTERVAL.toMillis(), CHECK_COST_FACTOR * shortestReadMillis));
    budgetMillis =
        Math.max(budgetMillis, nowMillis - CHECK_BURST_COUNT * intervalMillis) + intervalMillis;
    try (Activation ignored = Tracer.suppress()) {
      latestCheck = CompletableFuture.runAsync(this::readConstraints, EXECUTOR);
    }
    // The events of a busy writer must not queue behind a check.
    if (budgetMillis < nowMillis) {
      checkDeadlineMillis = nowMillis + CHECK_SPACING_MILLIS;
      awaitedCheck = latestCheck;
    }
    nextCheckMillis = Math.max(nowMillis + CHECK_SPACING_MILLIS, budgetMillis);
  }

  /** Waits briefly for the check that a write started. Never call it on a request's thread. */
  SchemaConstraints awaitConstraints() {
    try {
      awaitedCheck.get(checkDeadlineMillis - System.currentTimeMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException e) {
      // The previous read stands.
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return constraints;
  }

  /** As {@link #awaitConstraints}, for the names of a schema that may have no monitor. */
  static SchemaNames awaitNames(SqlIdentity identity, String schemaName) {
    ConstraintMonitor monitor = MONITORS.get(new Schema(identity, schemaName));
    if (monitor == null) {
      return SchemaNames.UNKNOWN;
    }
    var unused = monitor.awaitConstraints();
    return monitor.names;
  }

  /** Returns the links of the latest read, without waiting for one. */
  static TableLinks getLinks(SqlIdentity identity, String schemaName) {
    ConstraintMonitor monitor = MONITORS.get(new Schema(identity, schemaName));
    return monitor == null ? TableLinks.NONE : monitor.links;
  }

  /** Schedules a read ahead of the next periodic one. Each delays the next by more. */
  void requestRefresh() {
    if (refreshRequested.compareAndSet(false, true)) {
      var unused = EXECUTOR.schedule(this::refreshOnRequest, backoffMillis, TimeUnit.MILLISECONDS);
    }
  }

  private void refreshOnRequest() {
    long previousMillis = backoffMillis;
    backoffMillis = previousMillis * 3 / 2 + BACKOFF_STEP_MILLIS;
    refreshRequested.set(false);
    readConstraints();
  }

  private void refreshPeriodically() {
    idleIntervalCount = used ? 0 : idleIntervalCount + 1;
    used = false;
    if (idleIntervalCount > MAX_IDLE_INTERVAL_COUNT) {
      MONITORS.remove(schema);
      return;
    }
    if (!refreshRequested.get()) {
      backoffMillis = 0;
    }
    readConstraints();
    var unused =
        EXECUTOR.schedule(
            this::refreshPeriodically, REFRESH_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
  }

  void readConstraints() {
    try (Activation ignored = Tracer.suppress();
        Connection connection = connector.call()) {
      connection.setNetworkTimeout(Runnable::run, (int) REFRESH_INTERVAL.toMillis());
      SqlEndpoint.of(schema.identity).refreshTarget(connection);
      names = readNames(connection);
      links = readLinks(connection);
      constraints = ConstraintReader.readConstraints(connection, schema.identity, schema.name);
    } catch (Exception | Error failure) {
      constraints = SchemaConstraints.UNKNOWN;
      SqlCommand.countUnwatched(
          "constraints of database "
              + schema.identity.database()
              + ": "
              + failure.getClass().getName());
      if (backoffMillis < REFRESH_INTERVAL.toMillis()) {
        requestRefresh();
      }
    }
  }

  private SchemaNames readNames(Connection connection) {
    try {
      return SchemaNames.readNames(
          connection,
          schema.identity.dialect(),
          schema.resolveName(),
          name ->
              SqlKeys.isIdentifier(name.toLowerCase(Locale.ROOT))
                  || AgentRuntime.getProcessRedactor().mayRedactField(name));
    } catch (SQLException refusal) {
      SqlCommand.countUnwatched(
          "column names of database "
              + schema.identity.database()
              + ": SQLSTATE "
              + refusal.getSQLState());
      return SchemaNames.UNKNOWN;
    }
  }

  private TableLinks readLinks(Connection connection) {
    try {
      return TableLinks.readLinks(connection, schema.identity.dialect(), schema.resolveName());
    } catch (SQLException refusal) {
      SqlCommand.countUnwatched(
          "views and partitions of database "
              + schema.identity.database()
              + ": SQLSTATE "
              + refusal.getSQLState());
      return links;
    }
  }

  private record Schema(SqlIdentity identity, String name) {
    String resolveName() {
      return name.isEmpty() ? identity.database() : name;
    }
  }
}
