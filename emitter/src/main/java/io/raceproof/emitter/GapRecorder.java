package io.raceproof.emitter;

import io.raceproof.protocol.batch.Gap;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.event.LinkIds;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Accumulates lost events into one gap for each cause, in bounded memory. Thread-safe. */
final class GapRecorder {
  private static final int MAX_PATTERN_COUNT = 128;

  /** Has every cause, so that recording unknown events needs no allocation. */
  private final Map<Gap.Cause, OpenGap> gaps = new EnumMap<>(Gap.Cause.class);

  GapRecorder() {
    for (Gap.Cause cause : Gap.Cause.values()) {
      gaps.put(cause, new OpenGap());
    }
  }

  synchronized void addEvent(Gap.Cause cause, Event event) {
    OpenGap gap = extendGap(cause, event.position().startMicros(), event.position().endMicros());
    gap.eventCount += event.kind().eventCount();
    gap.omitsCalls = gap.omitsCalls || LinkIds.isOutsideWrite(event);
    for (Access access : event.accesses()) {
      if (!gap.allPatterns) {
        gap.patternIds.add(KeyPattern.hashPattern(access.resource().key()));
        gap.allPatterns = gap.patternIds.size() > MAX_PATTERN_COUNT;
      }
    }
  }

  synchronized void addUnknownEvents(Gap.Cause cause, long startMicros, long endMicros) {
    addUnbuiltEvents(
        cause, startMicros, endMicros, 0, /* hasAccesses= */ true, /* hasCalls= */ true);
  }

  /** Adds events that were counted but not built, so that their key patterns are unknown. */
  synchronized void addUnbuiltEvents(
      Gap.Cause cause,
      long startMicros,
      long endMicros,
      long eventCount,
      boolean hasAccesses,
      boolean hasCalls) {
    OpenGap gap = extendGap(cause, startMicros, endMicros);
    gap.eventCount += eventCount;
    gap.allPatterns |= hasAccesses;
    gap.omitsCalls |= hasCalls;
  }

  /** Starts or ends a gap of unknown events, which every batch in between continues. */
  synchronized void setOngoing(Gap.Cause cause, boolean ongoing, long nowMicros) {
    OpenGap gap = Objects.requireNonNull(gaps.get(cause));
    if (gap.ongoing != ongoing) {
      addUnknownEvents(cause, nowMicros, nowMicros);
      gap.ongoing = ongoing;
    }
  }

  /** Moves the open gaps after a correction of the clock that stamped them. */
  synchronized void shiftTimes(long correctionMicros) {
    for (OpenGap gap : gaps.values()) {
      if (!gap.isEmpty()) {
        gap.startMicros += correctionMicros;
        gap.endMicros += correctionMicros;
      }
    }
  }

  synchronized List<Gap> drainGaps(long nowMicros) {
    List<Gap> drained = new ArrayList<>();
    gaps.forEach(
        (cause, gap) -> {
          if (gap.ongoing) {
            addUnknownEvents(cause, nowMicros, nowMicros);
          }
          if (!gap.isEmpty()) {
            drained.add(
                new Gap(
                    cause,
                    gap.startMicros,
                    gap.endMicros,
                    gap.eventCount,
                    gap.allPatterns ? Set.of() : new HashSet<>(gap.patternIds),
                    gap.allPatterns,
                    !gap.omitsCalls));
          }
        });
    for (OpenGap gap : gaps.values()) {
      gap.clear();
    }
    return drained;
  }

  /** Undoes {@link #drainGaps}, because no batch holds {@code drained}. */
  synchronized void restoreGaps(List<Gap> drained) {
    for (Gap gap : drained) {
      addUnbuiltEvents(
          gap.cause(),
          gap.startMicros(),
          gap.endMicros(),
          gap.eventCount(),
          /* hasAccesses= */ true,
          !gap.keepsCalls());
    }
  }

  private OpenGap extendGap(Gap.Cause cause, long startMicros, long endMicros) {
    OpenGap gap = Objects.requireNonNull(gaps.get(cause));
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
    boolean omitsCalls;
    boolean ongoing;

    boolean isEmpty() {
      return startMicros > endMicros;
    }

    void clear() {
      patternIds.clear();
      eventCount = 0;
      allPatterns = ongoing;
      omitsCalls = ongoing;
      startMicros = ongoing ? endMicros : Long.MAX_VALUE;
      endMicros = ongoing ? endMicros : Long.MIN_VALUE;
    }
  }
}
