package io.raceproof.agent.hook.jdbc;

import java.sql.Connection;
import java.sql.Driver;
import java.sql.SQLException;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Opens connections with the URL and credentials of one of the service's. A server may lock an
 * account after failed logins, so refused credentials are not sent again until the service itself
 * has logged in with them. Thread-safe.
 */
final class CatalogLogin {
  /** The class of SQLSTATEs for an invalid authorization. */
  private static final String AUTHORIZATION_STATE = "28";

  /** With these, a login would recreate a dropped database, and a SHOW statement could block. */
  private static final String DISABLED_OPTIONS = "(?i:createDatabaseIfNotExist|useCursorFetch)";

  private static final Pattern DISABLED_SETTING =
      Pattern.compile("([?&]" + DISABLED_OPTIONS + "=)[^&]*");

  private static final int MAX_CAUSE_DEPTH = 8;

  /** One entry for each rotation that a reader has met. */
  private static final Set<Integer> REFUSED_HASHES = ConcurrentHashMap.newKeySet();

  private final Driver driver;
  private final String url;
  private final Properties properties;
  private final int hash;

  /** The service has just connected with these arguments. */
  CatalogLogin(Driver driver, String url, @Nullable Properties properties) {
    this.driver = driver;
    this.url = DISABLED_SETTING.matcher(url).replaceAll("$1false");
    this.properties = properties == null ? new Properties() : (Properties) properties.clone();
    this.properties.replaceAll(
        (name, value) -> name.toString().matches(DISABLED_OPTIONS) ? "false" : value);
    hash = 31 * url.hashCode() + this.properties.hashCode();
    REFUSED_HASHES.remove(hash);
  }

  Connection openConnection() throws SQLException {
    if (REFUSED_HASHES.contains(hash)) {
      throw new SQLException("the server has refused these credentials", "28000");
    }
    try {
      return driver.connect(url, (Properties) properties.clone());
    } catch (SQLException failure) {
      if (hasCause(
          failure, error -> String.valueOf(error.getSQLState()).startsWith(AUTHORIZATION_STATE))) {
        REFUSED_HASHES.add(hash);
      }
      throw failure;
    }
  }

  static boolean hasCause(Throwable failure, Predicate<SQLException> condition) {
    Throwable cause = failure;
    for (int depth = 0; cause != null && depth < MAX_CAUSE_DEPTH; depth++) {
      if (cause instanceof SQLException error && condition.test(error)) {
        return true;
      }
      cause = cause.getCause();
    }
    return false;
  }
}
