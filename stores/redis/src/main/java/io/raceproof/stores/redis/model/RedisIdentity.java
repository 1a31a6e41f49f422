package io.raceproof.stores.redis.model;

import io.raceproof.protocol.codec.FormatException;
import java.util.regex.Pattern;

/**
 * One logical database. Its text, such as {@code redis://10.0.0.5:6379/0}, is the store identity.
 *
 * @param host the server's IP address, on which clients that use different DNS names agree
 */
public record RedisIdentity(String host, int port, int database) {
  private static final Pattern FORMAT = Pattern.compile("redis://(.+):(\\d{1,5})/(\\d{1,9})");

  public static boolean isIdentity(String text) {
    return FORMAT.matcher(text).matches();
  }

  public static RedisIdentity valueOf(String text) {
    var matcher = FORMAT.matcher(text);
    if (!matcher.matches()) {
      throw new FormatException("expected redis://HOST:PORT/DATABASE, found " + text);
    }
    return new RedisIdentity(
        matcher.group(1), Integer.parseInt(matcher.group(2)), Integer.parseInt(matcher.group(3)));
  }

  @Override
  public String toString() {
    return "redis://" + host + ":" + port + "/" + database;
  }
}
