package io.raceproof.agent.http;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The addresses that have sent this process a successful response, and never an instrumented one.
 * Any other status may come from a proxy in front of an instrumented service. Thread-safe.
 */
final class ThirdPartyTargets {
  static final int MAX_TARGET_COUNT = 1024;
  private static final int MAX_TARGET_LENGTH = 128;

  private final Map<String, Boolean> instrumentedByTarget = new ConcurrentHashMap<>();

  void recordResponse(String target, int status, boolean instrumented) {
    Boolean known = instrumentedByTarget.get(target);
    boolean changed =
        known == null
            ? (instrumented || status / 100 == 2)
                && target.length() <= MAX_TARGET_LENGTH
                && instrumentedByTarget.size() < MAX_TARGET_COUNT
            : instrumented && !known;
    if (changed) {
      instrumentedByTarget.merge(target, instrumented, Boolean::logicalOr);
    }
  }

  boolean isThirdParty(String target) {
    return !instrumentedByTarget.getOrDefault(target, true);
  }
}
