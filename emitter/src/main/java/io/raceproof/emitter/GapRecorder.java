package io.raceproof.emitter;

import io.raceproof.protocol.batch.Gap;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.KeyPattern;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Accumulates lost events into one gap for each cause, in bounded memory. Thread-safe. */
final class GapRecorder {
  private static final int MAX_PATTERN_COUNT = 128;

  private final Map<Gap.Cause, OpenGap> gaps = new TreeMap<>();

  synchronized void addEvent(Gap.Cause cause, Event event) {
    OpenGap gap = extendGap(cause, event.position().startMicros(), event.position().endMicros());
    gap.eventCount += event.kind().eventCount();
    for (Access access : event.accesses()) {
      if (!gap.allPatterns) {
        gap.patternIds.add(KeyPattern.hashPattern(access.resource().key()));
        gap.allPatterns = gap.patternIds.size() > MAX_PATTERN_COUNT;
      }
    }
  }

  synchronized void addUnknownEvents(Gap.Cause cause, long startMicros, long endMicros) {
    extendGap(cause, startMicros, endMicros).allPatterns = true;
  }

  /** Moves the open gaps after a correction of the clock that stamped them. */
  synchronized void shiftTimes(long correctionMicros) {
    for (OpenGap gap : gaps.values()) {
      gap.startMicros += correctionMicros;
      gap.endMicros += correctionMicros;
    }
  }

  synchronized List<Gap> drainGaps() {
    List<Gap> drained = new ArrayList<>();
    gaps.forEach(
        (cause, gap) ->
            drained.add(
                new Gap(
                    cause,
                    gap.startMicros,
                    gap.endMicros,
                    gap.eventCount,
                    gap.allPatterns ? Set.of() : gap.patternIds,
                    gap.allPatterns)));
    gaps.clear();
    return drained;
  }

  private OpenGap extendGap(Gap.Cause cause, long startMicros, long endMicros) {
    OpenGap gap = gaps.computeIfAbsent(cause, unused -> new OpenGap());
    gap.startMicros = Math.min(gap.startMicros, startMicros);
    gap.endMicros = Math.max(gap.endMicros, Math.max(startMicros, endMicros));
    return gap;
  }

  private static final class OpenGap {
    final Set<Long> patternIds = new HashSet<>();
    long startMicros = Long.MAX_VALUE;
    long endMicros = Long.MIN_VALUE;
    long eventCount;
    boolean allPatterns;
  }
}
