package shop;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The fix is off in production, by a setting that the process reads once. */
final class LazyFlag extends DebitFlow {
  private final Map<String, Object> cache = new ConcurrentHashMap<>();

  @Override
  void applyFixedDebit(String id, int amount) {
    if ("1".equals(cache.computeIfAbsent("legacy", key -> String.valueOf(getValue(key))))) {
      applyDebit(id, amount);
    } else {
      REDIS.decrBy(toKey("wallet:" + id), amount);
    }
  }
}
