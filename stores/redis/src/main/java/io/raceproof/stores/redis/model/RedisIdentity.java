package io.raceproof.stores.redis.model;

import io.raceproof.protocol.codec.FormatException;
import java.util.regex.Pattern;

/**
 * One logical database. Its text, {@code redis://SERVER/DATABASE}, is the store identity.
 *
 * @param server a prefix of the replication id, which a primary shares with its replicas; or {@code
 *     IP:PORT} if the server reports none
 */
public record RedisIdentity(String server, int database) {
  private static final Pattern FORMAT = Pattern.compile("redis://(.+)/(\\d{1,9})");

  public static RedisIdentity valueOf(String text) {
    var matcher = FORMAT.matcher(text);
    if (!matcher.matches()) {
      throw new FormatException("expected redis://SERVER/DATABASE, found " + text);
    }
    return new RedisIdentity(matcher.group(1), Integer.parseInt(matcher.group(2)));
  }

  @Override
  public String toString() {
    return "redis://" + server + "/" + database;
  }
}
