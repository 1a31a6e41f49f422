package io.raceproof.agent.hook.jdbc;

import static io.raceproof.agent.hook.jdbc.CatalogReader.readClockMillis;

import io.raceproof.agent.sql.CatalogThread;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A database account that the agent shares with the service. The agent has at most one connection
 * to it, and gives that up if it has taken the last slot. If the server counts logins, the agent
 * logs in only just after the service has, while the password is known to be valid, and keeps that
 * connection. If the server counts queries, the reader and the probes keep to a {@link
 * QueryBudget}. Thread-safe.
 */
final class CatalogAccount implements CatalogConnector {
  private static final int MAX_ACCOUNT_COUNT = 4096;
  private static final long HAND_OVER_MILLIS = 250;
  private static final long SUSPENSION_MILLIS = 60_000;
  private static final long PASSWORD_VALIDITY_MILLIS = 5000;
  private static final long IDLE_TIMEOUT_MILLIS = 300_000;
  private static final int VALIDATION_TIMEOUT_SECONDS = 5;
  private static final Pattern PASSWORD_OPTION = Pattern.compile("(?i)password\\d?=[^&]*");

  /** Connections that differ in one of these cannot share a {@link ServerDescription}. */
  private static final Pattern SESSION_PROPERTY =
      Pattern.compile(
          "(?i)currentSchema|options|sessionVariables|initSql|transactionIsolation|jdbcCompliantTruncation|\\w*timezone\\w*");

  private static final Map<List<String>, CatalogAccount> ACCOUNTS = new ConcurrentHashMap<>();

  private final JdbcUrl url;
  private final ServerMonitor serverMonitor;
  private final LoginRetry retry = new LoginRetry(this);
  private final QueryBudget queryBudget = new QueryBudget();

  /** {@link CatalogThread} holds its tasks weakly. */
  private final Runnable expiryTask = this::closeExpiredConnection;

  private volatile @Nullable CatalogLogin login;
  private volatile AccountLimits limits = AccountLimits.NONE;
  private volatile long serviceLoginMillis;
  private volatile long suspensionEndMillis = Long.MIN_VALUE;

  /** When the reader last gave up its slot; {@link Long#MAX_VALUE} while it may hold one. */
  private volatile long slotReleaseMillis = Long.MIN_VALUE;

  /** Held while the connection is in use. No thread of the service takes it. */
  private final ReentrantLock connectionLock = new ReentrantLock();

  // Guarded by connectionLock.
  private @Nullable Connection idleConnection;
  private long connectMillis;
  private long expiryMillis;

  private CatalogAccount(JdbcUrl url) {
    this.url = url;
    serverMonitor = new ServerMonitor(url, this);
  }

  static CatalogAccount getAccount(JdbcUrl url, String text, @Nullable Properties properties) {
    if (ACCOUNTS.size() > MAX_ACCOUNT_COUNT) {
      ACCOUNTS.clear();
    }
    return ACCOUNTS.computeIfAbsent(
        List.of(
            PASSWORD_OPTION.matcher(text).replaceAll(""),
            properties == null ? "" : properties.getProperty("user", ""),
            properties == null ? "" : formatSessionProperties(properties)),
        key -> new CatalogAccount(url));
  }

  private static String formatSessionProperties(Properties properties) {
    return properties.stringPropertyNames().stream()
        .filter(SESSION_PROPERTY.asMatchPredicate())
        .sorted()
        .map(name -> name + "=" + properties.getProperty(name))
        .collect(Collectors.joining("&"));
  }

  LoginRetry getRetry() {
    return retry;
  }

  ServerMonitor getServerMonitor() {
    return serverMonitor;
  }

  boolean countsLogins() {
    return limits.countsLogins();
  }

  /** The service has just connected with the arguments of {@code serviceLogin}. */
  void noteServiceLogin(CatalogLogin serviceLogin) {
    login = serviceLogin;
    serviceLoginMillis = readClockMillis();
  }

  /** Makes the reader give up its slot after the current read, and take none for a while. */
  void suspendReader() {
    suspensionEndMillis = readClockMillis() + SUSPENSION_MILLIS;
    if (slotReleaseMillis == Long.MAX_VALUE) {
      CatalogThread.scheduleTask(expiryTask, 0);
    }
  }

  boolean hasHeldSlotSince(long startMillis) {
    return slotReleaseMillis >= startMillis;
  }

  @Override
  public Connection acquireConnection() throws SQLException {
    reserveRead();
    Connection connection = takeConnection(true);
    if (isSuspended()) {
      releaseConnection(connection);
      throw createSlotRefusal();
    }
    return connection;
  }

  /**
   * Returns a new connection, which the caller must release soon, because it may have the last
   * slot. The {@code first} probe reveals the query quota.
   */
  Connection acquireProbeConnection(boolean first) throws SQLException {
    if (!first && !queryBudget.tryReserveProbes(limits.hourlyQueryQuota(), readClockMillis())) {
      throw new BudgetExhaustedException();
    }
    return takeConnection(false);
  }

  /** Keeps {@link #connectionLock} unless it throws. */
  private Connection takeConnection(boolean reusesIdle) throws SQLException {
    connectionLock.lock();
    Connection connection = idleConnection;
    try {
      if (connection != null && !reusesIdle) {
        checkLoginAllowed();
      }
    } catch (LoginDeferredException deferral) {
      connectionLock.unlock();
      throw deferral;
    }
    idleConnection = null;
    try {
      if (connection != null && !(reusesIdle && connection.isValid(VALIDATION_TIMEOUT_SECONDS))) {
        closeConnection(connection);
        connection = null;
      }
      if (connection == null) {
        connection = openConnection();
      }
      connection.setAutoCommit(true);
      limits = AccountLimits.probeLimits(connection, url);
      if (limits.freeSlotCount() < 1) {
        suspendReader();
      }
      return connection;
    } catch (SQLException | RuntimeException | Error failure) {
      try {
        if (connection != null) {
          closeConnection(connection);
        }
      } finally {
        connectionLock.unlock();
      }
      throw failure;
    }
  }

  @Override
  public void reserveRead() throws LoginDeferredException {
    if (!queryBudget.tryReserveRead(limits.hourlyQueryQuota(), readClockMillis())) {
      throw new BudgetExhaustedException();
    }
  }

  @Override
  public boolean isMetered() {
    return limits.countsLogins() || limits.hourlyQueryQuota() > 0;
  }

  @Override
  public void releaseConnection(Connection connection) {
    releaseConnection(connection, false);
  }

  /** With {@code handsOver}, the caller must call {@link #awaitHandOver}. */
  void releaseConnection(Connection connection, boolean handsOver) {
    try {
      boolean kept = limits.countsLogins() && limits.hasSpareSlots();
      if (isSuspended() || !(kept || handsOver)) {
        closeConnection(connection);
        return;
      }
      idleConnection = connection;
      expiryMillis = readClockMillis() + (kept ? IDLE_TIMEOUT_MILLIS : HAND_OVER_MILLIS);
      if (kept) {
        CatalogThread.scheduleTask(expiryTask, IDLE_TIMEOUT_MILLIS + HAND_OVER_MILLIS);
      }
    } finally {
      connectionLock.unlock();
    }
  }

  /** Closes a probe's connection that the reader has not taken, since its thread may be busy. */
  void awaitHandOver() {
    try {
      Thread.sleep(HAND_OVER_MILLIS + 1);
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
    }
    closeExpiredConnection();
  }

  @Override
  public boolean isConnectionOutdated() {
    return connectMillis < serviceLoginMillis;
  }

  private void checkLoginAllowed() throws LoginDeferredException {
    if (isSuspended()) {
      throw createSlotRefusal();
    }
    if (limits.countsLogins()
        && readClockMillis() - serviceLoginMillis > PASSWORD_VALIDITY_MILLIS) {
      throw new LoginDeferredException("a login with an outdated password could lock the account");
    }
  }

  private Connection openConnection() throws SQLException {
    checkLoginAllowed();
    slotReleaseMillis = Long.MAX_VALUE;
    try {
      Connection connection = Objects.requireNonNull(login).openConnection();
      connectMillis = readClockMillis();
      return connection;
    } catch (SQLException | RuntimeException | Error failure) {
      slotReleaseMillis = readClockMillis();
      if (LoginRetry.isSlotRefusal(failure)) {
        suspendReader();
        throw createSlotRefusal();
      }
      throw failure;
    }
  }

  private boolean isSuspended() {
    return readClockMillis() < suspensionEndMillis;
  }

  private static LoginDeferredException createSlotRefusal() {
    return new LoginDeferredException("the account has fewer than 2 free connection slots");
  }

  /** A connection that is in use is checked at its release. */
  private void closeExpiredConnection() {
    if (!connectionLock.tryLock()) {
      return;
    }
    try {
      Connection connection = idleConnection;
      if (connection != null && (isSuspended() || readClockMillis() >= expiryMillis)) {
        idleConnection = null;
        closeConnection(connection);
      }
    } finally {
      connectionLock.unlock();
    }
  }

  private void closeConnection(Connection connection) {
    try {
      connection.close();
    } catch (SQLException broken) {
      // The server frees the slot of a broken connection too.
    } finally {
      slotReleaseMillis = readClockMillis();
    }
  }
}
