package io.raceproof.analysis.shard;

import io.raceproof.protocol.batch.AccessSite;
import io.raceproof.protocol.event.Position;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** What a shard has learned about one code site. Its size is bounded. Not thread-safe. */
final class SiteProfile {
  /**
   * More patterns than this at one site are ids that pattern inference missed, as in {@code
   * cart:alice}.
   */
  static final int MAX_PATTERN_COUNT = 8;

  private static final int MAX_SHARED_SITE_COUNT = 32;
  private static final int MAX_PATH_COUNT = 4;

  private final List<AccessSite> sharedSites = new ArrayList<>();
  private final long[] patternIds = new long[MAX_PATTERN_COUNT];
  private final List<PathExample> paths = new ArrayList<>();
  private final ValueRange checkedRange = new ValueRange();
  private final Transitions transitions = new Transitions();
  private int patternCount;
  private boolean unboundedPatterns;

  /** The latest trace that started at this site and continued with one site sequence. */
  private static final class PathExample {
    long pathId;
    long traceId;
    long micros;
  }

  /** Returns an equal instance that log entries can share. */
  AccessSite internSite(AccessSite site) {
    for (AccessSite shared : sharedSites) {
      if (shared.equals(site)) {
        return shared;
      }
    }
    if (sharedSites.size() < MAX_SHARED_SITE_COUNT) {
      sharedSites.add(site);
    }
    if (!unboundedPatterns
        && Arrays.stream(patternIds, 0, patternCount).noneMatch(id -> id == site.patternId())) {
      unboundedPatterns = patternCount == MAX_PATTERN_COUNT;
      if (!unboundedPatterns) {
        patternIds[patternCount++] = site.patternId();
      }
    }
    return site;
  }

  boolean hasUnboundedPatterns() {
    return unboundedPatterns;
  }

  /** Returns the results that this site's writers expected from the numbers that they had read. */
  ValueRange getCheckedRange() {
    return checkedRange;
  }

  Transitions getTransitions() {
    return transitions;
  }

  void recordPath(long pathId, Position position) {
    PathExample example = findPathSlot(pathId);
    example.pathId = pathId;
    example.traceId = position.traceId();
    example.micros = position.endMicros();
  }

  /**
   * Returns a trace since {@code fromMicros} for each sequence that neither side of {@code
   * conflict} took.
   */
  List<Long> listOtherPathTraceIds(Conflict conflict, long fromMicros) {
    return paths.stream()
        .filter(
            path ->
                path.micros >= fromMicros
                    && path.pathId != conflict.earlier().getPathId()
                    && path.pathId != conflict.later().getPathId())
        .map(path -> path.traceId)
        .toList();
  }

  private PathExample findPathSlot(long pathId) {
    for (PathExample path : paths) {
      if (path.pathId == pathId) {
        return path;
      }
    }
    if (paths.size() < MAX_PATH_COUNT) {
      paths.add(new PathExample());
    }
    return Collections.min(paths, Comparator.comparingLong(path -> path.micros));
  }
}
