package io.raceproof.emitter;

import io.raceproof.protocol.codec.Bytes;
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
  private static final int MIN_TOKEN_LENGTH = 16;
  private static final long MAX_TOTAL_WEIGHT = 1 << 20;

  /** Keeps the extended accesses within half of those that a seal can list. */
  private static final long ACCESS_WEIGHT = 512;

  private final Map<EventHold, Long> deadlinesMicros = new WeakHashMap<>();

  /** The events that the current drain has kept. */
  private final Map<EventHold, Long> weights = new HashMap<>();

  static boolean needsExtension(Event event, EventHold hold) {
    return hold.requiresRelease()
        || event.kind() == EventKind.VALUES
        || mayContainToken(event.operation().request())
        || mayContainToken(event.operation().response());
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

  /** Of the long runs of Base64 characters, only names such as {@code last_login_time} cannot. */
  private static boolean mayContainToken(Bytes content) {
    int runLength = 0;
    boolean hasDigit = false;
    boolean hasUpperCase = false;
    boolean hasLowerCase = false;
    boolean hasSeparator = false;
    for (byte character : content.unwrap()) {
      if (character >= '0' && character <= '9') {
        hasDigit = true;
      } else if (character >= 'A' && character <= 'Z') {
        hasUpperCase = true;
      } else if (character >= 'a' && character <= 'z') {
        hasLowerCase = true;
      } else if (character == '_' || character == '-' || character == '+' || character == '/') {
        hasSeparator = true;
      } else {
        runLength = -1;
        hasDigit = hasUpperCase = hasLowerCase = hasSeparator = false;
      }
      if (++runLength >= MIN_TOKEN_LENGTH
          && (hasDigit || !hasSeparator || (hasUpperCase && hasLowerCase))) {
        return true;
      }
    }
    return false;
  }
}
