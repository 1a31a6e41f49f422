package io.raceproof.agent.hook.jdbc;

import io.raceproof.agent.context.Activation;
import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.sql.CatalogThread;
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
 * Limits the rate of one database's catalog connections. Each connection serves all schemas that
 * have requested a read since the previous one. Thread-safe.
 */
final class CatalogReader {
  private static final long CONNECTION_INTERVAL_MILLIS = 1000;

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
      read = pendingRead;
      pendingRead = null;
      monitors = new ArrayDeque<>(pendingMonitors);
      pendingMonitors.clear();
    }
    try (Activation ignored = Tracer.suppress()) {
      readSchemas(connector, monitors);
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

  /** Removes each of {@code monitors} that it has served. */
  private void readSchemas(CatalogConnector source, Queue<ConstraintMonitor> monitors)
      throws SQLException {
    Connection connection = source.acquireConnection();
    try {
      if (!source.isConnectionOutdated()) {
        SqlEndpoint.of(identity).refreshTarget(connection);
      }
      while (!monitors.isEmpty()) {
        monitors.remove().readConstraints(connection);
        if (!monitors.isEmpty()) {
          source.reserveRead();
        }
      }
    } finally {
      source.releaseConnection(connection);
    }
  }
}
