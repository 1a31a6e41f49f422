package io.raceproof.agent.hook.jdbc;

import static io.raceproof.agent.hook.jdbc.CatalogReader.readClockMillis;

import io.raceproof.agent.context.Activation;
import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.sql.CatalogThread;
import io.raceproof.stores.sql.model.SqlIdentity;
import java.net.UnknownHostException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Learns the identity and the settings of one account's server, on a thread and a connection of the
 * agent's own. In record mode, the agent sends nothing on a service's connection and changes none
 * of its settings. Thread-safe.
 */
final class ServerMonitor {
  private static final long FIRST_PROBE_TIMEOUT_MILLIS = 3000;
  private static final long PROBE_INTERVAL_MILLIS = 1000;
  private static final long MAX_BACKOFF_MILLIS = 16_000;

  /** Applies if the server counts logins, of which each probe takes one. */
  private static final long METERED_INTERVAL_MILLIS = 600_000;

  /** Counts the moves of any account's connections to another host. */
  private static final AtomicLong RECONNECT_COUNT = new AtomicLong();

  private final JdbcUrl url;
  private final CatalogAccount account;
  private final AtomicBoolean probing = new AtomicBoolean();
  private final CountDownLatch firstProbe = new CountDownLatch(1);
  private final long creationMillis = readClockMillis();
  private volatile @Nullable ServerDescription description;
  private volatile long nextProbeMillis = Long.MIN_VALUE;
  private volatile long seenReconnectCount = RECONNECT_COUNT.get();

  /** Whether something has happened since the start of the last successful probe. */
  private volatile boolean stale;

  /** Confined to the thread that has set {@link #probing}. */
  private long backoffMillis = PROBE_INTERVAL_MILLIS;

  ServerMonitor(JdbcUrl url, CatalogAccount account) {
    this.url = url;
    this.account = account;
  }

  /** Returns the latest answer, or null if no probe has succeeded. */
  @Nullable ServerDescription getDescription() {
    return description;
  }

  static void noteReconnect() {
    RECONNECT_COUNT.incrementAndGet();
  }

  /** Whether a requested probe has not succeeded yet. */
  boolean isProbing() {
    return stale || probing.get();
  }

  /**
   * Call it for each command. Returns false if a gap must replace its event, because the server may
   * have an identity that this process does not know yet.
   */
  boolean checkIdentity(SqlEndpoint endpoint, boolean writes) {
    boolean failingOver = endpoint.isFailingOver();
    long reconnectCount = RECONNECT_COUNT.get();
    if (failingOver
        || (writes && endpoint.isPromotable())
        || (reconnectCount != seenReconnectCount && url.hasSeveralHosts())) {
      seenReconnectCount = reconnectCount;
      stale = true;
    }
    resumeProbe();
    return !(failingOver && writes);
  }

  /** Has the server asked again, as soon as the rate of probes allows. Never waits. */
  void requestProbe() {
    stale = true;
    resumeProbe();
  }

  /** Starts a requested probe, unless one is running or has just ended. */
  void resumeProbe() {
    if (stale && readClockMillis() >= nextProbeMillis && probing.compareAndSet(false, true)) {
      try {
        CatalogThread.startTask(this::runProbe);
      } catch (RuntimeException | Error failure) {
        probing.set(false);
        throw failure;
      }
    }
  }

  /**
   * Lets the account's first logins wait briefly, so that their first statements are recorded.
   *
   * @param loginTimeoutMillis the service's login timeout, or 0 if it has none
   */
  void awaitFirstProbe(int loginTimeoutMillis) {
    long timeoutMillis =
        Math.min(
            FIRST_PROBE_TIMEOUT_MILLIS,
            loginTimeoutMillis > 0 ? loginTimeoutMillis / 2 : Long.MAX_VALUE);
    try (Activation ignored = Tracer.suppress()) {
      var unused =
          firstProbe.await(
              creationMillis + timeoutMillis - readClockMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
    }
  }

  private void runProbe() {
    try (Activation ignored = Tracer.suppress()) {
      try {
        stale = false;
        probeServer();
        backoffMillis = PROBE_INTERVAL_MILLIS;
        nextProbeMillis =
            readClockMillis()
                + (account.countsLogins() ? METERED_INTERVAL_MILLIS : PROBE_INTERVAL_MILLIS);
      } catch (Exception | Error failure) {
        stale = true;
        nextProbeMillis = readClockMillis() + backoffMillis;
        backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
        if (description == null) {
          SqlCommand.countUnwatched(
              "server of database " + url.database() + ": " + failure.getClass().getName());
        }
      } finally {
        probing.set(false);
        firstProbe.countDown();
      }
      account.awaitHandOver();
    }
  }

  private void probeServer() throws SQLException, UnknownHostException {
    SqlIdentity address = url.resolveIdentity();
    boolean first = description == null;
    Connection connection = account.acquireProbeConnection(first);
    try {
      SqlEndpoint.of(address).refreshTarget(connection);
      description = new ServerDescription(address, ServerProbe.probeServer(connection, url));
    } finally {
      // The first catalog read follows at once.
      account.releaseConnection(connection, first && description != null);
    }
  }
}
