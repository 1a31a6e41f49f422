package shop.wallet;

import redis.clients.jedis.Jedis;

/** Declares, for bin/lint-programs, the class that harness.py generates. */
final class Races {
  static native String dispatchRequest(String name, Jedis redis, String id, long amount)
      throws Exception;
}
