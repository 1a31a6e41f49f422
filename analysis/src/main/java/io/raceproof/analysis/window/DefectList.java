package io.raceproof.analysis.window;

import io.raceproof.protocol.cluster.WindowDefect;
import io.raceproof.protocol.witness.MissingEvidence;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One emitter's defects, with consecutive similar ones merged. Merging only widens. Not
 * thread-safe.
 */
final class DefectList {
  /** Bounds how far merging spreads one defect's patterns in time. */
  private static final long MAX_MERGED_MICROS = 10 * Windows.LENGTH_MICROS;

  private final List<WindowDefect> defects = new ArrayList<>();
  private final Map<WindowDefect.Scope, Integer> lastIndexByScope =
      new EnumMap<>(WindowDefect.Scope.class);

  /**
   * The ids of each scope's last defect, while only this list has them. A merge adds to them in
   * place, because a copy for each of a late emitter's keys would take quadratic time.
   */
  private final Map<WindowDefect.Scope, Set<Long>> unsharedIdsByScope =
      new EnumMap<>(WindowDefect.Scope.class);

  DefectList() {}

  DefectList(DefectList source) {
    defects.addAll(source.getDefects());
    lastIndexByScope.putAll(source.lastIndexByScope);
  }

  void addDefect(WindowDefect defect) {
    Integer lastIndex = lastIndexByScope.get(defect.scope());
    if (lastIndex != null && isContinuation(defects.get(lastIndex), defect)) {
      WindowDefect last = defects.get(lastIndex);
      Set<Long> ids =
          unsharedIdsByScope.computeIfAbsent(defect.scope(), unused -> new HashSet<>(last.ids()));
      ids.addAll(defect.ids());
      defects.set(lastIndex, mergeDefects(List.of(last, defect), ids));
    } else {
      unsharedIdsByScope.remove(defect.scope());
      lastIndexByScope.put(defect.scope(), defects.size());
      defects.add(defect);
    }
  }

  void removeBefore(long micros) {
    if (defects.removeIf(defect -> defect.endMicros() < micros)) {
      lastIndexByScope.clear();
    }
  }

  List<WindowDefect> getDefects() {
    unsharedIdsByScope.clear();
    return Collections.unmodifiableList(defects);
  }

  /**
   * Returns {@code defects} if there are at most {@code maxCount}. Otherwise those with the same
   * cause, scope and windows become one, which names one of their emitters. That changes the state
   * of no window for any pattern, key or emitter.
   */
  static List<WindowDefect> compactDefects(List<WindowDefect> defects, int maxCount) {
    if (defects.size() <= maxCount) {
      return defects;
    }
    record GroupKey(
        MissingEvidence.Cause cause,
        WindowDefect.Scope scope,
        boolean keepsCalls,
        long firstWindowMicros,
        long lastWindowMicros) {}
    Map<GroupKey, List<WindowDefect>> groups = new LinkedHashMap<>();
    for (WindowDefect defect : defects) {
      groups
          .computeIfAbsent(
              new GroupKey(
                  defect.evidence().cause(),
                  defect.scope(),
                  defect.keepsCalls(),
                  Windows.getStart(defect.startMicros()),
                  Windows.getStart(defect.endMicros())),
              unused -> new ArrayList<>())
          .add(defect);
    }
    return groups.values().stream().map(DefectList::mergeDefects).toList();
  }

  private static boolean isContinuation(WindowDefect earlier, WindowDefect later) {
    return earlier.scope() == later.scope()
        && earlier.evidence().cause() == later.evidence().cause()
        && earlier.evidence().cause() != MissingEvidence.Cause.MISSING_BATCH
        && earlier.evidence().detail().equals(later.evidence().detail())
        && earlier.keepsCalls() == later.keepsCalls()
        && later.startMicros() >= earlier.startMicros()
        && Windows.getStart(later.startMicros()) - Windows.LENGTH_MICROS <= earlier.endMicros()
        && (later.endMicros() - earlier.startMicros() <= MAX_MERGED_MICROS
            || earlier.ids().equals(later.ids()));
  }

  /** Merges defects of one cause and scope. */
  private static WindowDefect mergeDefects(List<WindowDefect> group) {
    if (group.size() == 1) {
      return group.get(0);
    }
    Set<Long> ids = new HashSet<>();
    group.forEach(defect -> ids.addAll(defect.ids()));
    return mergeDefects(group, ids);
  }

  /** {@code ids} is the union of the ids of {@code group}. */
  private static WindowDefect mergeDefects(List<WindowDefect> group, Set<Long> ids) {
    WindowDefect first = group.get(0);
    MissingEvidence evidence = first.evidence();
    Set<Long> otherEmitterIds = new HashSet<>();
    for (WindowDefect defect : group) {
      MissingEvidence other = defect.evidence();
      if (other.emitterId() == evidence.emitterId()) {
        evidence =
            new MissingEvidence(
                evidence.cause(),
                evidence.emitterId(),
                Math.min(evidence.firstSequence(), other.firstSequence()),
                Math.max(evidence.lastSequence(), other.lastSequence()),
                evidence.detail());
      } else {
        otherEmitterIds.add(other.emitterId());
      }
    }
    return new WindowDefect(
        evidence,
        group.stream().mapToLong(WindowDefect::startMicros).min().orElseThrow(),
        group.stream().mapToLong(WindowDefect::endMicros).max().orElseThrow(),
        first.scope(),
        ids,
        first.permanent(),
        otherEmitterIds,
        first.keepsCalls());
  }
}
