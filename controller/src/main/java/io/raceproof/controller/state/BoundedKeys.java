package io.raceproof.controller.state;

import java.util.List;
import java.util.SortedSet;

/** Bounds a set of keys that suppressions must all match. */
final class BoundedKeys {
  private BoundedKeys() {}

  /**
   * Past {@code maxCount} the median is dropped, because a prefix that matches the first and last
   * key matches all between them.
   */
  static void addKey(SortedSet<String> keys, String key, int maxCount) {
    keys.add(key);
    if (keys.size() > maxCount) {
      keys.remove(List.copyOf(keys).get(maxCount / 2));
    }
  }
}
