package io.raceproof.stores.sql.model;

import io.raceproof.protocol.codec.FormatException;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One database. Its text, {@code DIALECT://SERVER/DATABASE}, is the store identity.
 *
 * @param server an id that a primary shares with its replicas, or {@code IP:PORT} if the server
 *     reports none
 */
public record SqlIdentity(SqlDialect dialect, String server, String database) {
  private static final Pattern FORMAT = Pattern.compile("(postgresql|mysql)://([^/]+)/(.*)");

  public static boolean isIdentity(String text) {
    return FORMAT.matcher(text).matches();
  }

  public static SqlIdentity valueOf(String text) {
    Matcher matcher = FORMAT.matcher(text);
    if (!matcher.matches()) {
      throw new FormatException("expected postgresql|mysql://SERVER/DATABASE, found " + text);
    }
    return new SqlIdentity(
        SqlDialect.valueOf(matcher.group(1).toUpperCase(Locale.ROOT)),
        matcher.group(2),
        matcher.group(3));
  }

  public SqlIdentity withDatabase(String replacement) {
    return new SqlIdentity(dialect, server, replacement);
  }

  @Override
  public String toString() {
    return dialect.name().toLowerCase(Locale.ROOT) + "://" + server + "/" + database;
  }
}
