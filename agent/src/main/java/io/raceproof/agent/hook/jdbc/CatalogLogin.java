package io.raceproof.agent.hook.jdbc;

import io.raceproof.stores.sql.model.CatalogSession;
import java.sql.Connection;
import java.sql.Driver;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Opens connections with the URL and credentials of one of the service's. A server may lock an
 * account after failed logins, so refused credentials are not sent again until the service itself
 * has logged in with them. Thread-safe.
 */
final class CatalogLogin {
  /** The class of SQLSTATEs for an invalid authorization. */
  private static final String AUTHORIZATION_STATE = "28";

  private static final String CONNECTION_STATE = "08";

  /** Exceeds the server's own timeout for a catalog query. */
  private static final int NETWORK_TIMEOUT_SECONDS = CatalogSession.STATEMENT_TIMEOUT_SECONDS + 1;

  /**
   * With these, a login would recreate a dropped database, take a connection of the service's pool
   * or a WAL sender, or outlive its timeout, and a SHOW statement could block.
   */
  private static final String DISABLED_OPTIONS =
      "(?i:createDatabaseIfNotExist|useCursorFetch|pool|replication|autoReconnect|autoReconnectForPools)";

  /** The scheme without its failover mode, the hosts, and the rest. */
  private static final Pattern MYSQL_URL =
      Pattern.compile("(jdbc:(?:mysql|mariadb))(?::\\w+)?://([^/?]*)(.*)");

  private static final Pattern HOST_SEPARATOR = Pattern.compile(",(?![^(]*\\))");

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
    List<String> hostUrls = listHostUrls(url);
    for (String hostUrl : hostUrls.subList(0, hostUrls.size() - 1)) {
      try {
        return connectTo(hostUrl);
      } catch (SQLException failure) {
        if (!String.valueOf(failure.getSQLState()).startsWith(CONNECTION_STATE)) {
          throw failure;
        }
      }
    }
    return connectTo(hostUrls.get(hostUrls.size() - 1));
  }

  /**
   * With several hosts in a URL, the drivers of MariaDB and MySQL put a host that has failed one
   * connection on a static list, which the service's connections then avoid. pgJDBC does so for any
   * URL, which {@link HostStatusAdvice} prevents.
   */
  private static List<String> listHostUrls(String url) {
    Matcher parts = MYSQL_URL.matcher(url);
    return parts.matches()
        ? HOST_SEPARATOR
            .splitAsStream(parts.group(2))
            .map(host -> parts.group(1) + "://" + host + parts.group(3))
            .toList()
        : List.of(url);
  }

  /** Some drivers prefer an option of the URL, and others a property. */
  private Connection connectTo(String hostUrl) throws SQLException {
    boolean postgresql = hostUrl.startsWith("jdbc:postgresql:");
    String timeout = Integer.toString(NETWORK_TIMEOUT_SECONDS * (postgresql ? 1 : 1000));
    // With a login timeout, pgJDBC logs in on another thread. A named statement would stay on a
    // pooler's server connection.
    Map<String, String> options =
        postgresql
            ? Map.of(
                "connectTimeout",
                timeout,
                "socketTimeout",
                timeout,
                "loginTimeout",
                "0",
                "prepareThreshold",
                "0")
            : Map.of("connectTimeout", timeout, "socketTimeout", timeout);
    Properties ownProperties = (Properties) properties.clone();
    ownProperties.putAll(options);
    String query =
        options.entrySet().stream()
            .map(option -> option.getKey() + "=" + option.getValue())
            .collect(Collectors.joining("&"));
    try {
      return driver.connect(hostUrl + (hostUrl.contains("?") ? "&" : "?") + query, ownProperties);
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
