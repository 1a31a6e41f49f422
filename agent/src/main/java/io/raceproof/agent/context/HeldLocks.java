package io.raceproof.agent.context;

import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.KeyPattern;
import java.util.HashMap;
import java.util.Map;

/** The store locks that one entry holds. Not thread-safe. */
final class HeldLocks {
  /** Further locks are ignored. The digest only sorts witnesses into classes. */
  private static final int MAX_COUNT = 64;

  private final Map<Long, Long> patternsByKeyHash = new HashMap<>(4);
  private final Map<Long, Integer> countsByPattern = new HashMap<>(4);

  boolean isEmpty() {
    return patternsByKeyHash.isEmpty();
  }

  /** Each pattern counts once, so that the digest does not depend on the number of keys. */
  int computeDigest() {
    return countsByPattern.keySet().hashCode();
  }

  void addLock(String key) {
    if (patternsByKeyHash.size() < MAX_COUNT) {
      long pattern = KeyPattern.hashPattern(key);
      if (patternsByKeyHash.putIfAbsent(Hashing.hashText(key), pattern) == null) {
        countsByPattern.merge(pattern, 1, Integer::sum);
      }
    }
  }

  void removeLock(String key) {
    Long pattern = patternsByKeyHash.remove(Hashing.hashText(key));
    if (pattern != null) {
      countsByPattern.computeIfPresent(pattern, (unused, count) -> count == 1 ? null : count - 1);
    }
  }
}
