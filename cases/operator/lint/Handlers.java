package shop.wallet;

import redis.clients.jedis.Jedis;

/** Declares, for bin/lint-programs, the class that harness.py generates. */
final class Handlers {
  static native long dispatchRequest(String name, Jedis redis, String id, long amount)
      throws Exception;

  static native long depositzz(Jedis redis, String key, long amount) throws Exception;
}
