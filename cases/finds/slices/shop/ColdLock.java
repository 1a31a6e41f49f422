package shop;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import redis.clients.jedis.params.SetParams;

/**
 * The wrong fix takes a Redis lock if the account's cached flag is set. A cache miss loads the
 * flag, and uses the default.
 */
final class ColdLock extends GuardedDebit {
  private final Map<String, Boolean> flagsById = new ConcurrentHashMap<>();

  @Override
  Runnable acquireGuard(String id) {
    if (!flagsById.containsKey(id)) {
      flagsById.put(id, CONTROL || getValue("locking-disabled") == null);
      return () -> {};
    }
    if (!flagsById.get(id)) {
      return () -> {};
    }
    while (REDIS.set(toKey("lock:" + id), "1", SetParams.setParams().nx()) == null) {
      sleepMillis(20);
    }
    return () -> REDIS.del(toKey("lock:" + id));
  }
}
