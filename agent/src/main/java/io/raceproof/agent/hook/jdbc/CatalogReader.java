package io.raceproof.agent.hook.jdbc;

import io.raceproof.agent.context.Activation;
import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.sql.CatalogThread;
import io.raceproof.stores.sql.model.CatalogSession;
import io.raceproof.stores.sql.model.SqlIdentity;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Limits the rate of one database's catalog connections. Each connection serves the schemas that
 * have requested a read since the previous one, as far as it can in a short time. Thread-safe.
 */
final class CatalogReader {
  private static final long CONNECTION_INTERVAL_MILLIS = 1000;

  /** No further schema's read starts on a connection after this time. See {@link LoginRetry}. */
  private static final long MAX_BATCH_MILLIS = 500;

  /** The ratio of the pause after a batch that has left schemas unread to the batch's duration. */
  private static final int PAUSE_FACTOR = 2;

  private final SqlIdentity identity;

  /** {@link CatalogThread} holds its tasks weakly. */
  private final Runnable batchTask = this::readBatch;

  private final Set<ConstraintMonitor> pendingMonitors = new LinkedHashSet<>();
  private final Set<ConstraintMonitor> deferredMonitors = new LinkedHashSet<>();
  private volatile CatalogConnector connector;
  private @Nullable Read pendingRead;

  /**
   * Lags by up to one interval, so that a write just after an idle reader's read is not delayed.
   */
  private long nextStartMillis = Long.MIN_VALUE;

  private long pauseEndMillis = Long.MIN_VALUE;

  /** A scheduled read. {@code startMillis} is a value of {@link #readClockMillis}. */
  record Read(long startMillis, CompletableFuture<@Nullable Void> completion) {}

  CatalogReader(SqlIdentity identity, CatalogConnector connector) {
    this.identity = identity;
    this.connector = connector;
  }

  static long readClockMillis() {
    return System.nanoTime() / 1_000_000;
  }

  /** The service has just logged in, which may permit a login that was deferred. */
  synchronized void setConnector(CatalogConnector connector) {
    this.connector = connector;
    deferredMonitors.forEach(this::scheduleRead);
    deferredMonitors.clear();
  }

  boolean isMetered() {
    return connector.isMetered();
  }

  /** Returns a read of {@code monitor}'s schema that starts after this call. */
  synchronized Read scheduleRead(ConstraintMonitor monitor) {
    pendingMonitors.add(monitor);
    if (pendingRead == null) {
      long nowMillis = readClockMillis();
      Read read = new Read(Math.max(nowMillis, nextStartMillis), new CompletableFuture<>());
      CatalogThread.scheduleTask(batchTask, read.startMillis - nowMillis);
      nextStartMillis = Math.max(nextStartMillis + CONNECTION_INTERVAL_MILLIS, nowMillis);
      pendingRead = read;
    }
    return pendingRead;
  }

  private void readBatch() {
    Read read;
    Queue<ConstraintMonitor> monitors;
    synchronized (this) {
      if (readClockMillis() < pauseEndMillis) {
        CatalogThread.scheduleTask(batchTask, pauseEndMillis - readClockMillis());
        return;
      }
      read = pendingRead;
      pendingRead = null;
      monitors = new ArrayDeque<>(pendingMonitors);
      pendingMonitors.clear();
    }
    try (Activation ignored = Tracer.suppress()) {
      long durationMillis = readSchemas(connector, monitors);
      if (!monitors.isEmpty()) {
        CompletableFuture<@Nullable Void> remainder = postponeReads(monitors, durationMillis);
        if (read != null) {
          CompletableFuture<@Nullable Void> completion = read.completion;
          var unused = remainder.thenRun(() -> completion.complete(null));
          read = null;
        }
      }
    } catch (Exception | Error failure) {
      if (failure instanceof CatalogConnector.LoginDeferredException) {
        synchronized (this) {
          deferredMonitors.addAll(monitors);
        }
      }
      monitors.forEach(monitor -> monitor.noteFailure(failure));
    } finally {
      if (read != null) {
        read.completion.complete(null);
      }
    }
  }

  /** Puts {@code monitors} ahead of the later requests, and returns the completion of all. */
  private synchronized CompletableFuture<@Nullable Void> postponeReads(
      Queue<ConstraintMonitor> monitors, long durationMillis) {
    pauseEndMillis = readClockMillis() + PAUSE_FACTOR * durationMillis;
    monitors.addAll(pendingMonitors);
    pendingMonitors.clear();
    pendingMonitors.addAll(monitors);
    return scheduleRead(monitors.element()).completion;
  }

  /** Removes each of {@code monitors} that it has served, and returns the milliseconds taken. */
  private long readSchemas(CatalogConnector source, Queue<ConstraintMonitor> monitors)
      throws SQLException {
    Connection connection = source.acquireConnection();
    try {
      if (!source.isConnectionOutdated()) {
        SqlEndpoint.of(identity).refreshTarget(connection);
      }
      CatalogSession session = CatalogSession.forProduction(connection, identity.dialect());
      long startMillis = readClockMillis();
      while (true) {
        monitors.remove().readConstraints(session);
        long durationMillis = readClockMillis() - startMillis;
        if (monitors.isEmpty() || durationMillis >= MAX_BATCH_MILLIS) {
          return durationMillis;
        }
        source.reserveRead();
      }
    } finally {
      source.releaseConnection(connection);
    }
  }
}
