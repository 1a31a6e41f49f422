package io.raceproof.stores.sql.model;

import io.raceproof.protocol.codec.FormatException;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One database. Its text, such as {@code postgresql://10.0.0.5:5432/shop}, is the store identity.
 *
 * @param host the server's IP address, on which clients that use different DNS names agree
 */
public record SqlIdentity(SqlDialect dialect, String host, int port, String database) {
  private static final Pattern FORMAT =
      Pattern.compile("(postgresql|mysql)://([^/]+):(\\d{1,5})/(.*)");

  public static boolean isIdentity(String text) {
    return FORMAT.matcher(text).matches();
  }

  public static SqlIdentity valueOf(String text) {
    Matcher matcher = FORMAT.matcher(text);
    if (!matcher.matches()) {
      throw new FormatException("expected postgresql|mysql://HOST:PORT/DATABASE, found " + text);
    }
    return new SqlIdentity(
        SqlDialect.valueOf(matcher.group(1).toUpperCase(Locale.ROOT)),
        matcher.group(2),
        Integer.parseInt(matcher.group(3)),
        matcher.group(4));
  }

  @Override
  public String toString() {
    return dialect.name().toLowerCase(Locale.ROOT) + "://" + host + ":" + port + "/" + database;
  }
}
