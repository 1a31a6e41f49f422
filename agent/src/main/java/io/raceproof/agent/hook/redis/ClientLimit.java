package io.raceproof.agent.hook.redis;

import io.raceproof.stores.redis.model.RedisValue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads from {@code INFO clients} whether the service may soon need the probe's connection slot.
 */
final class ClientLimit {
  private static final int MIN_FREE_COUNT = 4;
  private static final int FREE_SHARE_DIVISOR = 10;
  private static final Pattern COUNTS =
      Pattern.compile("(?s)connected_clients:(\\d{1,9}).*maxclients:(\\d{1,9})");

  private ClientLimit() {}

  /** Returns false if {@code reply} does not say, as before Redis 6.2. */
  static boolean isNearlyReached(@Nullable RedisValue reply) {
    Matcher counts =
        COUNTS.matcher(reply instanceof RedisValue.Text text ? text.value().toUtf8() : "");
    if (!counts.find()) {
      return false;
    }
    int limit = Integer.parseInt(counts.group(2));
    return limit - Integer.parseInt(counts.group(1))
        < Math.max(MIN_FREE_COUNT, limit / FREE_SHARE_DIVISOR);
  }
}
