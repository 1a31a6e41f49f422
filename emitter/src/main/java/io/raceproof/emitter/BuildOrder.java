package io.raceproof.emitter;

import io.raceproof.protocol.codec.Hashing;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Returns every trace's first event, then every second one, and so on. Events of one rank mostly
 * run the same code, which then stays in the processor's caches. It allocates nothing. Confined to
 * the emitter's thread.
 */
final class BuildOrder {
  /** Later events share the last rank, in their order of emission. */
  private static final int RANK_COUNT = 16;

  /** By the hash of the trace id. Traces that collide count as one. */
  private final byte[] nextRanks = new byte[2048];

  private final @Nullable DeferredEvent[] oldestByRank = new DeferredEvent[RANK_COUNT];
  private final @Nullable DeferredEvent[] newestByRank = new DeferredEvent[RANK_COUNT];
  private int currentRank;

  /** Adds the list that starts at {@code oldest}. All earlier events must have been taken. */
  void addEvents(@Nullable DeferredEvent oldest) {
    for (DeferredEvent event = oldest; event != null; event = event.next) {
      int slot = (int) Hashing.mixBits(event.hold.getTraceId()) & (nextRanks.length - 1);
      int rank = nextRanks[slot];
      nextRanks[slot] = (byte) Math.min(rank + 1, RANK_COUNT - 1);
      DeferredEvent previous = newestByRank[rank];
      if (previous == null) {
        oldestByRank[rank] = event;
      } else {
        previous.nextOfRank = event;
      }
      newestByRank[rank] = event;
    }
    Arrays.fill(nextRanks, (byte) 0);
    Arrays.fill(newestByRank, null);
    currentRank = 0;
  }

  @Nullable DeferredEvent takeNext() {
    for (; currentRank < RANK_COUNT; currentRank++) {
      DeferredEvent event = oldestByRank[currentRank];
      if (event != null) {
        oldestByRank[currentRank] = event.nextOfRank;
        event.nextOfRank = null;
        return event;
      }
    }
    return null;
  }
}
