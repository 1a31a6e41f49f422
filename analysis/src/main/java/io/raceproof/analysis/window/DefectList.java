package io.raceproof.analysis.window;

import io.raceproof.protocol.cluster.WindowDefect;
import io.raceproof.protocol.witness.MissingEvidence;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A list of defects that merges consecutive similar ones. Merging only widens. Not thread-safe. */
final class DefectList {
  /** Bounds how far merging spreads one defect's patterns in time. */
  private static final long MAX_MERGED_MICROS = 10 * Windows.LENGTH_MICROS;

  private final List<WindowDefect> defects = new ArrayList<>();

  void addDefect(WindowDefect defect) {
    int lastIndex = defects.size() - 1;
    if (lastIndex >= 0 && isContinuation(defects.get(lastIndex), defect)) {
      defects.set(lastIndex, mergeDefects(defects.get(lastIndex), defect));
    } else {
      defects.add(defect);
    }
  }

  void removeBefore(long micros) {
    defects.removeIf(defect -> defect.endMicros() < micros);
  }

  List<WindowDefect> getDefects() {
    return Collections.unmodifiableList(defects);
  }

  /**
   * Returns {@code defects} if there are at most {@code maxCount}. Otherwise those that share a
   * window become one, which names one of their emitters.
   */
  static List<WindowDefect> compactDefects(List<WindowDefect> defects, int maxCount) {
    if (defects.size() <= maxCount) {
      return defects;
    }
    record Kind(boolean keys, boolean openEnded, boolean permanent) {}
    Map<Kind, Deque<WindowDefect>> merged = new LinkedHashMap<>();
    for (WindowDefect defect :
        defects.stream().sorted(Comparator.comparingLong(WindowDefect::startMicros)).toList()) {
      Deque<WindowDefect> sameKind =
          merged.computeIfAbsent(
              new Kind(
                  defect.scope() == WindowDefect.Scope.KEYS,
                  defect.endMicros() == Long.MAX_VALUE,
                  defect.permanent()),
              unused -> new ArrayDeque<>());
      boolean overlaps =
          !sameKind.isEmpty()
              && sameKind.getLast().endMicros() >= Windows.getStart(defect.startMicros());
      sameKind.add(overlaps ? mergeDefects(sameKind.removeLast(), defect) : defect);
    }
    return merged.values().stream().flatMap(Deque::stream).toList();
  }

  private static boolean isContinuation(WindowDefect earlier, WindowDefect later) {
    return earlier.scope() == later.scope()
        && earlier.evidence().cause() == later.evidence().cause()
        && earlier.evidence().cause() != MissingEvidence.Cause.MISSING_BATCH
        && earlier.evidence().detail().equals(later.evidence().detail())
        && later.startMicros() >= earlier.startMicros()
        && Windows.getStart(later.startMicros()) - Windows.LENGTH_MICROS <= earlier.endMicros()
        && (later.endMicros() - earlier.startMicros() <= MAX_MERGED_MICROS
            || earlier.ids().equals(later.ids()));
  }

  private static WindowDefect mergeDefects(WindowDefect first, WindowDefect second) {
    MissingEvidence evidence = first.evidence();
    MissingEvidence other = second.evidence();
    boolean sameEmitter = evidence.emitterId() == other.emitterId();
    if (sameEmitter) {
      evidence =
          new MissingEvidence(
              evidence.cause(),
              evidence.emitterId(),
              Math.min(evidence.firstSequence(), other.firstSequence()),
              Math.max(evidence.lastSequence(), other.lastSequence()),
              evidence.detail());
    }
    boolean keepsScope =
        first.scope() == second.scope()
            && (sameEmitter || first.scope() == WindowDefect.Scope.KEYS);
    Set<Long> ids = new HashSet<>();
    if (keepsScope) {
      ids.addAll(first.ids());
      ids.addAll(second.ids());
    }
    return new WindowDefect(
        evidence,
        Math.min(first.startMicros(), second.startMicros()),
        Math.max(first.endMicros(), second.endMicros()),
        keepsScope ? first.scope() : WindowDefect.Scope.ALL,
        ids,
        first.permanent());
  }
}
