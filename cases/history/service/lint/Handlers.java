package shop.wallet;

import redis.clients.jedis.Jedis;

/** Declares, for bin/lint-programs, the class that build.py generates. */
final class Handlers {
  static native String dispatchRequest(String name, Jedis redis, String id, String body)
      throws Exception;
}
