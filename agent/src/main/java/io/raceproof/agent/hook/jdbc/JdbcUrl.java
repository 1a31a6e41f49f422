package io.raceproof.agent.hook.jdbc;

import static java.util.Objects.requireNonNullElse;

import io.raceproof.stores.sql.model.SqlDialect;
import io.raceproof.stores.sql.model.SqlIdentity;
import java.net.InetAddress;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A connection URL. Of several hosts, the first stands for the database.
 *
 * @param product {@code postgresql}, {@code mariadb} or {@code mysql}
 */
record JdbcUrl(String product, String host, int port, String database, String query) {
  private static final Pattern FORMAT =
      Pattern.compile(
          "jdbc:(?<product>postgresql|mariadb|mysql)(?::\\w+)?://(?:[^/?]*@)?(?<host>\\[[^]]+]|[\\w.-]*)(?::(?<port>\\d{1,5}))?(?:,[^/?]*)?(?:/(?<database>[^?]*))?(?:\\?(?<query>.*))?");

  /** Credentials, TLS, server selection and real-time timeouts. */
  private static final Pattern PRODUCTION_OPTION =
      Pattern.compile(
          "(?i)(user|password\\d?|\\w*ssl\\w*|\\w*(key|trust)store\\w*|\\w*timeout|credentialType|authenticationPlugin\\w*|socketFactory\\w*|targetServerType|channelBinding)(=.*)?");

  static @Nullable JdbcUrl parseUrl(@Nullable String text) {
    Matcher url = FORMAT.matcher(requireNonNullElse(text, ""));
    if (!url.matches()) {
      return null;
    }
    String product = url.group("product");
    return new JdbcUrl(
        product,
        url.group("host").isEmpty() ? "localhost" : url.group("host"),
        Integer.parseInt(
            requireNonNullElse(url.group("port"), product.equals("postgresql") ? "5432" : "3306")),
        URLDecoder.decode(requireNonNullElse(url.group("database"), ""), StandardCharsets.UTF_8),
        requireNonNullElse(url.group("query"), ""));
  }

  static boolean appliesInSandbox(String option) {
    return !PRODUCTION_OPTION.matcher(option).matches();
  }

  SqlIdentity resolveIdentity() throws UnknownHostException {
    // A name with several addresses lists them in a different order for each client.
    String address =
        Stream.of(InetAddress.getAllByName(host))
            .map(InetAddress::getHostAddress)
            .min(
                Comparator.comparing((String text) -> text.contains(":"))
                    .thenComparing(Comparator.naturalOrder()))
            .orElseThrow();
    return new SqlIdentity(
        product.equals("postgresql") ? SqlDialect.POSTGRESQL : SqlDialect.MYSQL,
        address + ":" + port,
        database);
  }

  String toSandboxUrl(String privateDatabase) {
    String options =
        Stream.concat(
                Stream.of(query.split("&", -1)).filter(JdbcUrl::appliesInSandbox),
                product.equals("mariadb") ? Stream.of("sslMode=disable") : Stream.empty())
            .filter(option -> !option.isEmpty())
            .collect(Collectors.joining("&"));
    return "jdbc:"
        + product
        + "://"
        + host
        + ":"
        + port
        + "/"
        + URLEncoder.encode(privateDatabase, StandardCharsets.UTF_8)
        + (options.isEmpty() ? "" : "?" + options);
  }
}
