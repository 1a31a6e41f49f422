package io.raceproof.emitter;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.WeakHashMap;

/**
 * Decides which events stay held past {@link EventHold#TIMEOUT_MICROS}: those that may hold a token
 * which their request's response has yet to reveal. Others are not delayed further, because the
 * analysis orders accesses only within a bounded lateness. Confined to the emitter's thread.
 */
final class HoldExtensions {
  /** Leaves an access to existing data 5 s to arrive before its window's deadline. */
  private static final long STORED_WORD_TIMEOUT_MICROS = 10_000_000;

  private static final long MAX_TOTAL_WEIGHT = 1 << 20;

  /** Keeps the extended accesses within half of those that a seal can list. */
  private static final long ACCESS_WEIGHT = 512;

  private final TokenCandidates candidates = new TokenCandidates();
  private final Map<EventHold, Long> deadlinesMicros = new WeakHashMap<>();

  /** The events that the current drain has kept. */
  private final Map<EventHold, Long> weights = new HashMap<>();

  static boolean needsExtension(Event event, EventHold hold) {
    return hold.requiresRelease()
        || event.kind() == EventKind.VALUES
        || !TokenCandidates.listHashes(event).isEmpty();
  }

  /**
   * Returns whether {@code event} stays held. All events of one hold share the first's deadline.
   */
  boolean tryKeepEvent(Event event, EventHold hold, long sizeBytes, long nowMicros) {
    long deadlineMicros =
        deadlinesMicros.computeIfAbsent(
            hold, unused -> event.position().endMicros() + EventHold.EXTENDED_TIMEOUT_MICROS);
    if (nowMicros >= deadlineMicros) {
      return false;
    }
    if (!hold.requiresRelease()
        && !candidates.mayContainIssuedToken(event, hold)
        && !event.accesses().isEmpty()
        && nowMicros - event.position().endMicros() >= STORED_WORD_TIMEOUT_MICROS) {
      return false;
    }
    weights.merge(hold, sizeBytes + ACCESS_WEIGHT * event.accesses().size(), Long::sum);
    return true;
  }

  /** Makes the largest holds time out at the next drain, until the others fit. */
  void endDrain() {
    long totalWeight = weights.values().stream().mapToLong(Long::longValue).sum();
    while (totalWeight > MAX_TOTAL_WEIGHT) {
      EventHold largest =
          Collections.max(weights.entrySet(), Map.Entry.comparingByValue()).getKey();
      totalWeight -= weights.getOrDefault(largest, 0L);
      weights.remove(largest);
      deadlinesMicros.put(largest, Long.MIN_VALUE);
    }
    weights.clear();
  }
}
