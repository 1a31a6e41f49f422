package io.raceproof.emitter;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.WeakHashMap;

/**
 * Decides which events' access records stay held past {@link EventHold#TIMEOUT_MICROS}: those whose
 * hashes may change, or help to guess a secret, once their request's response reveals it. Others
 * are not delayed further, because the analysis orders accesses only within a bounded lateness.
 * Confined to the emitter's thread.
 */
final class HoldExtensions {
  /** Lets an access to existing data arrive while the analysis still orders it. */
  private static final long STORED_WORD_TIMEOUT_MICROS = 10_000_000;

  private static final long MAX_TOTAL_WEIGHT = 1 << 20;

  /** A separate limit for events that only a code extends, so that ids displace no token. */
  private static final long MAX_CODE_WEIGHT = 512 << 10;

  /** A separate limit for the other values, so that they displace no code. */
  private static final long MAX_VALUE_WEIGHT = 256 << 10;

  /** The deadline of a hold that has exceeded {@link #MAX_TOTAL_WEIGHT}. */
  private static final long EVICTED = Long.MIN_VALUE;

  /** Keeps the extended accesses within half of those that a seal can list. */
  private static final long ACCESS_WEIGHT = 512;

  private final TokenCandidates tokens = new TokenCandidates(TokenCandidates.Shape.TOKEN);
  private final TokenCandidates codes = new TokenCandidates(TokenCandidates.Shape.CODE);
  private final TokenCandidates values = new TokenCandidates(TokenCandidates.Shape.VALUE);
  private final Map<EventHold, Long> deadlinesMicros = new WeakHashMap<>();

  /** The events that the current drain has kept. */
  private final Map<EventHold, Long> weights = new HashMap<>();

  private long codeWeight;
  private long valueWeight;

  enum Action {
    KEEP,
    SEND,
    /** Sends the event's outline, and leaves the event to {@link WithheldContents}. */
    SEND_OUTLINE,
    /** The same without the hashes of its values, which may hold a token. */
    SEND_OUTLINE_WITHOUT_VALUES,
    /** Replaces the event by a gap. */
    DROP
  }

  private boolean needsExtension(Event event, EventHold hold) {
    return hold.requiresRelease()
        || event.kind() == EventKind.VALUES
        || tokens.containsCandidate(event, hold);
  }

  /** {@code nowMicros} is {@link Long#MAX_VALUE} at the exit, after which no response follows. */
  Action chooseAction(Event event, EventHold hold, long sizeBytes, long nowMicros) {
    boolean extended = needsExtension(event, hold);
    boolean hasCode = codes.containsCandidate(event, hold);
    if (!extended && !hasCode && !values.containsCandidate(event, hold)) {
      return Action.SEND_OUTLINE;
    }
    long ownDeadlineMicros = event.position().endMicros() + EventHold.EXTENDED_TIMEOUT_MICROS;
    if (extended) {
      deadlinesMicros.putIfAbsent(hold, ownDeadlineMicros);
    }
    long sharedDeadlineMicros = deadlinesMicros.getOrDefault(hold, Long.MAX_VALUE);
    boolean expired = nowMicros >= Math.min(ownDeadlineMicros, sharedDeadlineMicros);
    if (expired && hold.requiresRelease()) {
      return Action.DROP;
    } else if (sharedDeadlineMicros == EVICTED || nowMicros == Long.MAX_VALUE) {
      return Action.SEND_OUTLINE;
    }
    boolean issuesToken = extended && tokens.mayContainIssuedToken(event, hold);
    if (issuesToken && event.kind() == EventKind.COMMAND) {
      if (nowMicros >= ownDeadlineMicros) {
        // A key that is redacted later would get another hash than its outline has.
        return tokens.containsCandidateInKey(event)
            ? Action.DROP
            : Action.SEND_OUTLINE_WITHOUT_VALUES;
      }
    } else if (expired) {
      return Action.SEND_OUTLINE;
    }
    boolean issuesCode = codes.mayContainIssuedToken(event, hold);
    boolean issuesValue = values.mayContainIssuedToken(event, hold);
    boolean withinTimeout =
        event.accesses().isEmpty()
            || nowMicros - event.position().endMicros() < STORED_WORD_TIMEOUT_MICROS;
    long weight = sizeBytes + ACCESS_WEIGHT * event.accesses().size();
    if (hold.requiresRelease() || issuesToken || (extended && withinTimeout)) {
      weights.merge(hold, weight, Long::sum);
    } else if (hasCode && (issuesCode || withinTimeout) && codeWeight + weight <= MAX_CODE_WEIGHT) {
      codeWeight += weight;
    } else if ((issuesValue || withinTimeout) && valueWeight + weight <= MAX_VALUE_WEIGHT) {
      valueWeight += weight;
    } else {
      return Action.SEND_OUTLINE;
    }
    return Action.KEEP;
  }

  /** Makes the largest holds time out at the next drain, until the others fit. */
  void endDrain() {
    long totalWeight = weights.values().stream().mapToLong(Long::longValue).sum();
    while (totalWeight > MAX_TOTAL_WEIGHT) {
      EventHold largest =
          Collections.max(weights.entrySet(), Map.Entry.comparingByValue()).getKey();
      totalWeight -= weights.getOrDefault(largest, 0L);
      weights.remove(largest);
      deadlinesMicros.put(largest, EVICTED);
    }
    weights.clear();
    codeWeight = 0;
    valueWeight = 0;
  }
}
