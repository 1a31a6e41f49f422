package shop;

import redis.clients.jedis.Jedis;

/** Declares, for bin/lint-programs, the class that deep_build.py generates. */
final class Flows {
  static native String dispatchRequest(String name, Jedis redis, String id, String body)
      throws Exception;
}
