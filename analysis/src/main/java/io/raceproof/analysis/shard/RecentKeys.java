package io.raceproof.analysis.shard;

import java.util.stream.LongStream;

/** The last distinct keys of one class's witnesses. Not thread-safe. */
final class RecentKeys {
  static final int MAX_KEY_COUNT = 16;

  /** Newest first. */
  private long[] keyHashes = {};

  /**
   * Returns {@link #MAX_KEY_COUNT} for the newest key, less for older ones, and 0 for any other.
   */
  int getRecency(long keyHash) {
    for (int index = 0; index < keyHashes.length; index++) {
      if (keyHashes[index] == keyHash) {
        return MAX_KEY_COUNT - index;
      }
    }
    return 0;
  }

  void addKey(long keyHash) {
    keyHashes =
        LongStream.concat(
                LongStream.of(keyHash), LongStream.of(keyHashes).filter(other -> other != keyHash))
            .limit(MAX_KEY_COUNT)
            .toArray();
  }
}
