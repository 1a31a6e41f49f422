package shop;

import redis.clients.jedis.Jedis;

/** Declares, for bin/lint-programs, the class that harness.py generates. */
final class Handlers {
  static native long dispatchRequest(String name, Jedis redis, String id, long amount)
      throws Exception;
}
