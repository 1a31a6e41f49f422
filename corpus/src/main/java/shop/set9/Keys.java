package shop.set9;

import java.util.List;
import shop.Context;

/** Reads whole Redis lists and hashes of the current entity. */
final class Keys {
  private Keys() {}

  static List<String> getElements(Context context, String part) {
    return context.redis.lrange(context.toKey(part), 0, -1);
  }

  static long sumFields(Context context, String part) {
    return context.redis.hvals(context.toKey(part)).stream().mapToLong(Long::parseLong).sum();
  }
}
