package io.raceproof.agent.hook.jdbc;

import static io.raceproof.agent.hook.jdbc.CatalogReader.readClockMillis;

import io.raceproof.agent.weave.HostException;
import java.sql.Connection;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;

/**
 * Repeats a login of the service that found no free connection slot, because the catalog reader of
 * this or another process may have held one for a moment. Thread-safe.
 */
final class LoginRetry {
  /** Outlasts a read of the catalog, and the end of the server's process. */
  private static final long RELEASE_MILLIS = 1000;

  private static final long MAX_RETRY_MILLIS = 10_000;
  private static final long FIRST_DELAY_MILLIS = 20;
  private static final long MAX_DELAY_MILLIS = 320;
  private static final long EXHAUSTION_MILLIS = 60_000;

  /** MySQL's ER_CON_COUNT_ERROR and ER_TOO_MANY_USER_CONNECTIONS. */
  private static final Set<Integer> REFUSAL_CODES = Set.of(1040, 1203);

  private static final ThreadLocal<Boolean> RETRYING = new ThreadLocal<>();

  private final CatalogAccount account;

  /** Until then, refusals count as the service's own, because retries have not helped. */
  private volatile long exhaustionEndMillis = Long.MIN_VALUE;

  LoginRetry(CatalogAccount account) {
    this.account = account;
  }

  static boolean isSlotRefusal(Throwable failure) {
    return CatalogLogin.hasCause(
        failure,
        error ->
            "53300".equals(error.getSQLState())
                || REFUSAL_CODES.contains(error.getErrorCode())
                || String.valueOf(error.getMessage()).contains("'max_user_connections'")
                || String.valueOf(error.getMessage()).contains("(max_client_conn)"));
  }

  /**
   * Returns null if the refusal stands.
   *
   * @param timeoutMillis the service's login timeout, or 0 if it has none
   */
  @Nullable Connection repeatLogin(Callable<Connection> login, int timeoutMillis) {
    if (RETRYING.get() != null) {
      return null;
    }
    account.suspendReader();
    RETRYING.set(true);
    try {
      return repeatUntilAccepted(
          login, timeoutMillis > 0 ? Math.min(timeoutMillis, MAX_RETRY_MILLIS) : MAX_RETRY_MILLIS);
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      return null;
    } finally {
      RETRYING.remove();
    }
  }

  private @Nullable Connection repeatUntilAccepted(Callable<Connection> login, long limitMillis)
      throws InterruptedException {
    long startMillis = readClockMillis();
    long delayMillis = FIRST_DELAY_MILLIS;
    while (mayAgentHoldSlot(startMillis)
        && readClockMillis() + delayMillis < startMillis + limitMillis) {
      Thread.sleep(delayMillis);
      try {
        return login.call();
      } catch (Exception failure) {
        if (!isSlotRefusal(failure)) {
          throw new HostException(failure);
        }
      }
      delayMillis = Math.min(2 * delayMillis, MAX_DELAY_MILLIS);
    }
    if (startMillis >= exhaustionEndMillis) {
      exhaustionEndMillis = readClockMillis() + EXHAUSTION_MILLIS;
    }
    return null;
  }

  private boolean mayAgentHoldSlot(long startMillis) {
    long nowMillis = readClockMillis();
    return account.hasHeldSlotSince(nowMillis - RELEASE_MILLIS)
        || (nowMillis >= exhaustionEndMillis && nowMillis < startMillis + RELEASE_MILLIS);
  }
}
