package io.raceproof.analysis.shard;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * A bounded map of two generations. When the current one fills, the entries that were not used
 * during it expire. Not thread-safe.
 */
final class GenerationalMap<V> {
  private final int generationSize;
  private Map<Long, V> current = new HashMap<>();
  private Map<Long, V> previous = new HashMap<>();

  GenerationalMap(int generationSize) {
    this.generationSize = generationSize;
  }

  V getOrCreate(long id, Supplier<V> factory) {
    V value = current.get(id);
    if (value == null) {
      value = Objects.requireNonNullElseGet(previous.remove(id), factory);
      if (current.size() == generationSize) {
        previous = current;
        current = new HashMap<>();
      }
      current.put(id, value);
    }
    return value;
  }
}
