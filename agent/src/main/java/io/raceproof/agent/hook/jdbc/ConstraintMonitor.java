package io.raceproof.agent.hook.jdbc;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.sql.CatalogThread;
import io.raceproof.emitter.Emitter;
import io.raceproof.redaction.sql.SchemaNames;
import io.raceproof.stores.sql.model.CatalogSession;
import io.raceproof.stores.sql.model.ConstraintReader;
import io.raceproof.stores.sql.model.SchemaConstraints;
import io.raceproof.stores.sql.model.SqlIdentity;
import io.raceproof.stores.sql.model.SqlKeys;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the constraints of one production schema current. A background thread reads them over a
 * short-lived connection of its own, so no request waits and no transaction is disturbed.
 * Thread-safe.
 */
final class ConstraintMonitor {
  private static final Duration REFRESH_INTERVAL = Duration.ofMinutes(1);
  private static final Duration QUOTA_PERIOD = Duration.ofHours(1);
  private static final int MAX_IDLE_INTERVAL_COUNT = 60;
  private static final long BACKOFF_STEP_MILLIS = 50;
  private static final long CHECK_SPACING_MILLIS = 1000;
  private static final long TRAILING_DELAY_MILLIS = 1250;
  private static final int CHECK_BURST_COUNT = 10;

  /** A write's own check starts within 1 s, and is awaited for 1 s. */
  private static final long MAX_EVENT_DELAY_MILLIS = 3000;

  private static final Map<Schema, ConstraintMonitor> MONITORS = new ConcurrentHashMap<>();

  private static final CatalogMemory MEMORY = new CatalogMemory();

  private final Schema schema;
  private final String schemaId;
  private final AtomicBoolean refreshRequested = new AtomicBoolean();
  private final AtomicBoolean trailingReadScheduled = new AtomicBoolean();

  /** The tables of the writes since the last read's start that started no check. */
  private final Set<String> uncheckedTables = ConcurrentHashMap.newKeySet();

  private final CatalogReader reader;
  private final ConstraintChanges changes = new ConstraintChanges();

  // CatalogThread holds its tasks weakly.
  private final Runnable periodicTask = this::refreshPeriodically;
  private final Runnable requestedTask = this::refreshOnRequest;
  private final Runnable trailingTask = this::refreshAfterBurst;

  private volatile SchemaConstraints constraints = SchemaConstraints.UNKNOWN;
  private volatile SchemaNames names = SchemaNames.UNKNOWN;
  private volatile TableLinks links = TableLinks.NONE;
  private volatile long backoffMillis;
  private volatile boolean used;
  private int idleIntervalCount;
  private volatile long nextCheckMillis;
  private volatile CompletableFuture<?> awaitedCheck = CompletableFuture.allOf();
  private volatile long checkDeadlineMillis;
  private CompletableFuture<?> latestCheck = awaitedCheck;

  private volatile boolean throttled;
  private volatile boolean announcesReads;

  /** Whether the last read stands, because the query budget or a table lock prevents another. */
  private volatile boolean outdated;

  /** Whether the memory budget has refused this monitor, or it has ended. It then reads nothing. */
  private volatile boolean stopped;

  private volatile long nextRefreshMillis;
  private volatile long trailingReadMillis;

  /** The result of the last successful read. Only {@link CatalogThread} uses it. */
  private SchemaConstraints lastRead = SchemaConstraints.UNKNOWN;

  /** The time until which earlier checks have used up the budget. */
  private long budgetMillis;

  private ConstraintMonitor(Schema schema, CatalogReader reader) {
    this.schema = schema;
    schemaId = Integer.toHexString(schema.hashCode());
    this.reader = reader;
  }

  /** Returns the schema's monitor. One that this call starts connects through {@code connector}. */
  static ConstraintMonitor getMonitor(
      SqlIdentity identity, String schemaName, CatalogConnector connector) {
    ConstraintMonitor monitor = MONITORS.get(new Schema(identity, schemaName));
    return monitor != null ? monitor : startMonitor(identity, schemaName, connector);
  }

  private static synchronized ConstraintMonitor startMonitor(
      SqlIdentity identity, String schemaName, CatalogConnector connector) {
    Schema schema = new Schema(identity, schemaName);
    ConstraintMonitor monitor = MONITORS.get(schema);
    if (monitor != null) {
      return monitor;
    }
    boolean reserved = MEMORY.tryReserveMonitor(MONITORS.size());
    Optional<CatalogReader> shared = reserved ? findReader(identity) : Optional.empty();
    monitor =
        new ConstraintMonitor(
            schema, shared.orElseGet(() -> new CatalogReader(identity, connector)));
    if (reserved) {
      MONITORS.put(schema, monitor);
      CatalogThread.scheduleTask(monitor.periodicTask, 0);
    } else {
      monitor.stopped = true;
      SqlCommand.countUnwatched("constraints of a schema past the memory budget");
    }
    return monitor;
  }

  /** Gives the database's monitors its newest credentials, because passwords rotate. */
  static void updateConnector(SqlIdentity identity, CatalogConnector connector) {
    findReader(identity).ifPresent(reader -> reader.setConnector(connector));
  }

  private static Optional<CatalogReader> findReader(SqlIdentity identity) {
    return MONITORS.values().stream()
        .filter(monitor -> monitor.schema.identity.equals(identity))
        .map(monitor -> monitor.reader)
        .findAny();
  }

  /** Returns an empty id unless a report must wait for the completion of the deferred read. */
  String getAnnouncedSchemaId() {
    return throttled ? schemaId : "";
  }

  SchemaConstraints getConstraints() {
    if (!used) {
      used = true;
    }
    return constraints;
  }

  /** Has the constraints read again if the budget allows, since another process may change them. */
  void noteWrite(String table) {
    long nowMillis = System.currentTimeMillis();
    if (stopped
        || (nowMillis >= nextCheckMillis && tryStartCheck())
        || throttled
        || reader.isMetered()
        || !constraints.byTable().containsKey(table)) {
      return;
    }
    uncheckedTables.add(table);
    if (trailingReadScheduled.compareAndSet(false, true)) {
      trailingReadMillis = nowMillis + TRAILING_DELAY_MILLIS;
      CatalogThread.scheduleTask(trailingTask, TRAILING_DELAY_MILLIS);
    }
  }

  /** Continued writes start a check themselves, so only the end of a burst needs a read. */
  private void refreshAfterBurst() {
    long nowMillis = System.currentTimeMillis();
    long delayMillis = nextCheckMillis - CHECK_SPACING_MILLIS + TRAILING_DELAY_MILLIS - nowMillis;
    if (!throttled && delayMillis > 0) {
      trailingReadMillis = nowMillis + delayMillis;
      CatalogThread.scheduleTask(trailingTask, delayMillis);
      return;
    }
    trailingReadScheduled.set(false);
    if (!throttled && !uncheckedTables.isEmpty()) {
      scheduleRead();
    }
  }

  private synchronized boolean tryStartCheck() {
    long nowMillis = System.currentTimeMillis();
    if (nowMillis < nextCheckMillis || !latestCheck.isDone()) {
      return false;
    }
    long intervalMillis = REFRESH_INTERVAL.toMillis();
    budgetMillis =
        Math.max(budgetMillis, nowMillis - CHECK_BURST_COUNT * intervalMillis) + intervalMillis;
    CatalogReader.Read read = scheduleRead();
    latestCheck = read.completion();
    // The events of a busy writer must not queue behind a check.
    throttled = budgetMillis >= nowMillis;
    if (throttled) {
      announcesReads = true;
    } else {
      checkDeadlineMillis = read.startMillis() + CHECK_SPACING_MILLIS;
      awaitedCheck = latestCheck;
    }
    nextCheckMillis = Math.max(nowMillis + CHECK_SPACING_MILLIS, budgetMillis);
    return true;
  }

  /**
   * Waits briefly for the check that a write started. A service's thread, which builds events while
   * the emitter is backlogged, does not wait.
   *
   * @param commandMillis when the command was issued, by {@link CatalogReader#readClockMillis}. It
   *     limits the wait, because the waits for the checks of later writes would add up
   */
  SchemaConstraints awaitConstraints(long commandMillis) {
    if (!Emitter.isEmitterThread()) {
      return constraints;
    }
    try {
      long deadlineMillis = Math.min(checkDeadlineMillis, commandMillis + MAX_EVENT_DELAY_MILLIS);
      awaitedCheck.get(deadlineMillis - CatalogReader.readClockMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException e) {
      // The previous read stands.
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return constraints;
  }

  /**
   * Returns the time of the next read if recent writes started none, or else null. While the
   * constraints are outdated, that time is a quota period later, and no report waits for it.
   */
  @Nullable Instant findDeferredRead() {
    if (outdated) {
      return Instant.ofEpochMilli(nextRefreshMillis).plus(QUOTA_PERIOD);
    }
    if (throttled) {
      return Instant.ofEpochMilli(nextRefreshMillis);
    }
    // A later check postpones the trailing read, but covers the earlier writes itself.
    return System.currentTimeMillis() < trailingReadMillis + CHECK_SPACING_MILLIS
        ? Instant.ofEpochMilli(trailingReadMillis)
        : null;
  }

  /** As {@link #awaitConstraints}, for the names of a schema that may have no monitor. */
  static SchemaNames awaitNames(SqlIdentity identity, String schemaName, long commandMillis) {
    ConstraintMonitor monitor = MONITORS.get(new Schema(identity, schemaName));
    if (monitor == null) {
      return SchemaNames.UNKNOWN;
    }
    // Redaction needs the names, so an old command also waits for the first read.
    var unused =
        monitor.awaitConstraints(
            monitor.names.equals(SchemaNames.UNKNOWN)
                ? CatalogReader.readClockMillis()
                : commandMillis);
    return monitor.names;
  }

  /** Returns the links of the latest read, without waiting for one. */
  static TableLinks getLinks(SqlIdentity identity, String schemaName) {
    ConstraintMonitor monitor = MONITORS.get(new Schema(identity, schemaName));
    return monitor == null ? TableLinks.NONE : monitor.links;
  }

  /** Schedules a read ahead of the next periodic one. Each delays the next by more. */
  void requestRefresh() {
    if (!stopped && refreshRequested.compareAndSet(false, true)) {
      CatalogThread.scheduleTask(requestedTask, backoffMillis);
    }
  }

  private void refreshOnRequest() {
    long previousMillis = backoffMillis;
    backoffMillis = previousMillis * 3 / 2 + BACKOFF_STEP_MILLIS;
    refreshRequested.set(false);
    scheduleRead();
  }

  private void refreshPeriodically() {
    idleIntervalCount = used ? 0 : idleIntervalCount + 1;
    used = false;
    if (idleIntervalCount > MAX_IDLE_INTERVAL_COUNT) {
      stopMonitor();
      return;
    }
    if (!refreshRequested.get()) {
      backoffMillis = 0;
    }
    nextRefreshMillis = System.currentTimeMillis() + REFRESH_INTERVAL.toMillis();
    scheduleRead();
    CatalogThread.scheduleTask(periodicTask, REFRESH_INTERVAL.toMillis());
  }

  private void stopMonitor() {
    stopped = true;
    MONITORS.remove(schema);
    MEMORY.releaseMonitor();
    MEMORY.releaseValue(lastRead);
    MEMORY.releaseValue(names);
    MEMORY.releaseValue(links);
  }

  CatalogReader.Read scheduleRead() {
    return reader.scheduleRead(this);
  }

  void readConstraints(CatalogSession session) {
    if (stopped) {
      return;
    }
    try {
      long startNanos = System.nanoTime();
      Set<String> checkedTables = new HashSet<>(uncheckedTables);
      uncheckedTables.removeAll(checkedTables);
      names = MEMORY.replaceValue(names, readNames(session));
      links = MEMORY.replaceValue(links, readLinks(session));
      SchemaConstraints previous = lastRead;
      lastRead =
          MEMORY.replaceValue(
              previous, ConstraintReader.readConstraints(session, schema.identity, schema.name));
      constraints = lastRead;
      changes.addChanges(
          previous, constraints, table -> announcesReads || checkedTables.contains(table));
      changes.emitChanges();
      if (announcesReads) {
        ConstraintChanges.announceRead(schemaId, startNanos);
      }
      outdated = false;
    } catch (Exception | Error failure) {
      noteFailure(failure);
    }
  }

  void noteFailure(Throwable failure) {
    boolean overBudget = failure instanceof CatalogConnector.BudgetExhaustedException;
    outdated =
        (overBudget || CatalogSession.isLockTimeout(failure))
            && !lastRead.equals(SchemaConstraints.UNKNOWN);
    constraints = outdated ? lastRead : SchemaConstraints.UNKNOWN;
    if (outdated && overBudget) {
      return;
    }
    SqlCommand.countUnwatched(
        "constraints of database "
            + schema.identity.database()
            + ": "
            + failure.getClass().getName());
    if (backoffMillis < REFRESH_INTERVAL.toMillis()) {
      requestRefresh();
    }
  }

  private SchemaNames readNames(CatalogSession session) throws SQLException {
    try {
      return SchemaNamesReader.readNames(
          session,
          schema.resolveName(),
          name ->
              SqlKeys.isIdentifier(name.toLowerCase(Locale.ROOT))
                  || AgentRuntime.getProcessRedactor().mayRedactField(name));
    } catch (SQLException refusal) {
      SqlEndpoint.throwIfTransient(refusal);
      SqlCommand.countUnwatched(
          "column names of database "
              + schema.identity.database()
              + ": SQLSTATE "
              + refusal.getSQLState());
      return SchemaNames.UNKNOWN;
    }
  }

  private TableLinks readLinks(CatalogSession session) throws SQLException {
    try {
      return TableLinks.readLinks(session, schema.resolveName());
    } catch (SQLException refusal) {
      SqlEndpoint.throwIfTransient(refusal);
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
