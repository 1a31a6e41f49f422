package io.raceproof.emitter;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.WeakHashMap;

/**
 * Decides which events stay held past {@link EventHold#TIMEOUT_MICROS}: those that may hold a
 * secret which their request's response has yet to reveal. Others are not delayed further, because
 * the analysis orders accesses only within a bounded lateness. Confined to the emitter's thread.
 */
final class HoldExtensions {
  /** Lets an access to existing data arrive while the analysis still orders it. */
  private static final long STORED_WORD_TIMEOUT_MICROS = 10_000_000;

  private static final long MAX_TOTAL_WEIGHT = 1 << 20;

  /** A separate limit for events that only a code extends, so that ids displace no token. */
  private static final long MAX_CODE_WEIGHT = 512 << 10;

  /** Keeps the extended accesses within half of those that a seal can list. */
  private static final long ACCESS_WEIGHT = 512;

  private final TokenCandidates tokens = new TokenCandidates(TokenCandidates.Shape.TOKEN);
  private final TokenCandidates codes = new TokenCandidates(TokenCandidates.Shape.CODE);
  private final Map<EventHold, Long> deadlinesMicros = new WeakHashMap<>();

  /** The events that the current drain has kept. */
  private final Map<EventHold, Long> weights = new HashMap<>();

  private long codeWeight;

  private boolean needsExtension(Event event, EventHold hold) {
    return hold.requiresRelease()
        || event.kind() == EventKind.VALUES
        || tokens.containsCandidate(event);
  }

  /**
   * Returns whether {@code event} stays held. All events of one hold share the first's deadline.
   */
  boolean tryKeepEvent(Event event, EventHold hold, long sizeBytes, long nowMicros) {
    boolean extended = needsExtension(event, hold);
    if (!extended && !codes.containsCandidate(event)) {
      return false;
    }
    long ownDeadlineMicros = event.position().endMicros() + EventHold.EXTENDED_TIMEOUT_MICROS;
    if (extended) {
      deadlinesMicros.putIfAbsent(hold, ownDeadlineMicros);
    }
    long deadlineMicros =
        Math.min(ownDeadlineMicros, deadlinesMicros.getOrDefault(hold, Long.MAX_VALUE));
    if (nowMicros >= deadlineMicros) {
      return false;
    }
    boolean issuesToken = extended && tokens.mayContainIssuedToken(event, hold);
    boolean issuesCode = codes.mayContainIssuedToken(event, hold);
    boolean withinTimeout =
        event.accesses().isEmpty()
            || nowMicros - event.position().endMicros() < STORED_WORD_TIMEOUT_MICROS;
    long weight = sizeBytes + ACCESS_WEIGHT * event.accesses().size();
    if (hold.requiresRelease() || issuesToken || (extended && withinTimeout)) {
      weights.merge(hold, weight, Long::sum);
    } else if ((issuesCode || withinTimeout) && codeWeight + weight <= MAX_CODE_WEIGHT) {
      codeWeight += weight;
    } else {
      return false;
    }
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
    codeWeight = 0;
  }
}
