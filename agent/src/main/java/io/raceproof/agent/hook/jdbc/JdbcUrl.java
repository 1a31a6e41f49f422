package io.raceproof.agent.hook.jdbc;

import static java.util.Objects.requireNonNullElse;

import io.raceproof.stores.sql.model.SqlDialect;
import io.raceproof.stores.sql.model.SqlIdentity;
import java.net.InetAddress;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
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
record JdbcUrl(
    String product, String host, int port, String database, String query, boolean hasSeveralHosts) {
  private static final Pattern FORMAT =
      Pattern.compile(
          "jdbc:(?<product>postgresql|mariadb|mysql)(?::\\w+)?://(?:[^/?]*@)?(?<host>\\[[^]]+]|[\\w.-]*)(?::(?<port>\\d{1,5}))?(?<others>,[^/?]*)?(?:/(?<database>[^?]*))?(?:\\?(?<query>.*))?");

  /** An option that overrides the database in the URL's path. */
  private static final Pattern DATABASE_OPTION =
      Pattern.compile("(?i)(?:^|&)(?:pg)?dbname=([^&]+)");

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
    String query = requireNonNullElse(url.group("query"), "");
    Matcher option = DATABASE_OPTION.matcher(query);
    return new JdbcUrl(
        product,
        url.group("host").isEmpty() ? "localhost" : url.group("host"),
        Integer.parseInt(
            requireNonNullElse(url.group("port"), product.equals("postgresql") ? "5432" : "3306")),
        URLDecoder.decode(
            option.find() ? option.group(1) : requireNonNullElse(url.group("database"), ""),
            StandardCharsets.UTF_8),
        query,
        url.group("others") != null);
  }

  static boolean appliesInSandbox(String option) {
    return !PRODUCTION_OPTION.matcher(option).matches();
  }

  /**
   * A driver connects to a later host if the first has left DNS. That host then gets an address in
   * the reserved block 240.0.0.0/8, which only a sandbox routes.
   */
  InetAddress[] resolveHost() throws UnknownHostException {
    try {
      return InetAddress.getAllByName(host);
    } catch (UnknownHostException unresolved) {
      byte[] address = ByteBuffer.allocate(4).putInt(host.hashCode()).put(0, (byte) 240).array();
      return new InetAddress[] {InetAddress.getByAddress(address)};
    }
  }

  SqlIdentity resolveIdentity() throws UnknownHostException {
    // A name with several addresses lists them in a different order for each client.
    String address =
        Stream.of(resolveHost())
            .map(InetAddress::getHostAddress)
            .min(
                Comparator.comparing((String text) -> text.contains(":"))
                    .thenComparing(Comparator.naturalOrder()))
            .orElseThrow();
    return createIdentity(address);
  }

  SqlIdentity createIdentity(String address) {
    return new SqlIdentity(
        product.equals("postgresql") ? SqlDialect.POSTGRESQL : SqlDialect.MYSQL,
        address + ":" + port,
        database);
  }

  String toSandboxUrl(String privateDatabase) {
    String options =
        Stream.concat(
                Stream.of(query.split("&", -1))
                    .filter(JdbcUrl::appliesInSandbox)
                    .filter(DATABASE_OPTION.asPredicate().negate()),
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
