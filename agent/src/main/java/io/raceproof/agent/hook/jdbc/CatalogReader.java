package io.raceproof.agent.hook.jdbc;

import io.raceproof.agent.context.Activation;
import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.sql.CatalogThread;
import io.raceproof.stores.sql.model.SqlIdentity;
import java.sql.Connection;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Limits the rate of one database's catalog connections. Each connection serves all schemas that
 * have requested a read since the previous one. Thread-safe.
 */
final class CatalogReader {
  private static final long CONNECTION_INTERVAL_MILLIS = 1000;
  private static final int NETWORK_TIMEOUT_MILLIS = 60_000;

  private final SqlIdentity identity;

  /** {@link CatalogThread} holds its tasks weakly. */
  private final Runnable batchTask = this::readBatch;

  private final Set<ConstraintMonitor> pendingMonitors = new LinkedHashSet<>();
  private volatile Callable<Connection> connector;
  private @Nullable Read pendingRead;

  /**
   * Lags by up to one interval, so that a write just after an idle reader's read is not delayed.
   */
  private long nextStartMillis = Long.MIN_VALUE;

  /** A scheduled read. {@code startMillis} is a value of {@link #readClockMillis}. */
  record Read(long startMillis, CompletableFuture<@Nullable Void> completion) {}

  CatalogReader(SqlIdentity identity, Callable<Connection> connector) {
    this.identity = identity;
    this.connector = connector;
  }

  static long readClockMillis() {
    return System.nanoTime() / 1_000_000;
  }

  void setConnector(Callable<Connection> connector) {
    this.connector = connector;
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
    try (Activation ignored = Tracer.suppress();
        Connection connection = connector.call()) {
      connection.setNetworkTimeout(Runnable::run, NETWORK_TIMEOUT_MILLIS);
      SqlEndpoint.of(identity).refreshTarget(connection);
      while (!monitors.isEmpty()) {
        monitors.remove().readConstraints(connection);
      }
    } catch (Exception | Error failure) {
      monitors.forEach(monitor -> monitor.noteFailure(failure));
    } finally {
      if (read != null) {
        read.completion.complete(null);
      }
    }
  }
}
