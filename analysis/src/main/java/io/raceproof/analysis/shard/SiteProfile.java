package io.raceproof.analysis.shard;

import io.raceproof.protocol.batch.AccessSite;
import io.raceproof.protocol.event.Position;
import java.util.ArrayList;
import java.util.Arrays;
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
  private static final int PATH_WORD_COUNT = 3;
  private static final int TRACE_ID = 1;
  private static final int END_MICROS = 2;

  private final List<AccessSite> sharedSites = new ArrayList<>();
  private final long[] patternIds = new long[MAX_PATTERN_COUNT];

  /**
   * For each site sequence that has followed this site: its id, its latest trace and that trace's
   * time.
   */
  private final long[] paths = new long[MAX_PATH_COUNT * PATH_WORD_COUNT];

  private final ValueRange checkedRange = new ValueRange();
  private final Transitions transitions = new Transitions();
  private int patternCount;
  private boolean unboundedPatterns;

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
    int offset = findPathOffset(pathId);
    paths[offset] = pathId;
    paths[offset + TRACE_ID] = position.traceId();
    paths[offset + END_MICROS] = position.endMicros();
  }

  /**
   * Returns a trace since {@code fromMicros} for each sequence that neither side of {@code
   * conflict} took.
   */
  List<Long> listOtherPathTraceIds(Conflict conflict, long fromMicros) {
    List<Long> traceIds = new ArrayList<>();
    for (int offset = 0; offset < paths.length; offset += PATH_WORD_COUNT) {
      if (paths[offset + TRACE_ID] != 0
          && paths[offset + END_MICROS] >= fromMicros
          && paths[offset] != conflict.earlier().getPathId()
          && paths[offset] != conflict.later().getPathId()) {
        traceIds.add(paths[offset + TRACE_ID]);
      }
    }
    return traceIds;
  }

  /** Returns the offset of {@code pathId}, or else of the oldest path. */
  private int findPathOffset(long pathId) {
    int oldestOffset = 0;
    for (int offset = 0; offset < paths.length; offset += PATH_WORD_COUNT) {
      if (paths[offset] == pathId) {
        return offset;
      }
      if (paths[offset + END_MICROS] < paths[oldestOffset + END_MICROS]) {
        oldestOffset = offset;
      }
    }
    return oldestOffset;
  }
}
