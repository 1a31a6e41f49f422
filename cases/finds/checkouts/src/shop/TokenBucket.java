package shop;

import static shop.Shop.*;

import java.util.*;

/** The token bucket of Spring Cloud Gateway's RedisRateLimiter. */
class TokenBucket extends Filtered {
  static final String SCRIPT =
      """
      local rate = tonumber(ARGV[1])
      local capacity = tonumber(ARGV[2])
      local now = redis.call('TIME')[1]
      local ttl = math.floor(capacity / rate * 2)
      local last_tokens = tonumber(redis.call("get", KEYS[1])) or capacity
      local last_refreshed = tonumber(redis.call("get", KEYS[2])) or 0
      local filled_tokens = math.min(capacity, last_tokens + (math.max(0, now - last_refreshed) * rate))
      local allowed = filled_tokens >= 1
      local new_tokens = allowed and filled_tokens - 1 or filled_tokens
      redis.call("setex", KEYS[1], ttl, new_tokens)
      redis.call("setex", KEYS[2], ttl, now)
      return { allowed and 1 or 0, new_tokens }""";

  boolean admitRequest(Request request) {
    return ((List<?>)
            REDIS.eval(
                SCRIPT,
                List.of("tokenbucket:limit.{shop}.tokens", "tokenbucket:limit.{shop}.timestamp"),
                List.of("100", "200")))
        .get(0)
        .equals(1L);
  }

  Reply addAmount(Request request) throws Exception {
    return super.addAmount(request);
  }

  Reply readTotal(Request request) throws Exception {
    return super.readTotal(request);
  }
}
