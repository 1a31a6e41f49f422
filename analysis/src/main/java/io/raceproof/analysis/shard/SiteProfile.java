package io.raceproof.analysis.shard;

import io.raceproof.protocol.batch.AccessSite;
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

  /** A site refreshes the examples of its code about once per second. */
  private static final int REFRESH_SHIFT = 20;

  private final List<AccessSite> sharedSites = new ArrayList<>();
  private final long[] patternIds = new long[MAX_PATTERN_COUNT];

  private final PathExamples sitePaths = new PathExamples();

  /** Shared by the sites with the same code. Where ids are words, each entity has its own site. */
  private final PathExamples codePaths;

  private final ValueRange checkedRange = new ValueRange();
  private final Transitions transitions = new Transitions();
  private int patternCount;
  private boolean unboundedPatterns;

  SiteProfile(PathExamples codePaths) {
    this.codePaths = codePaths;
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

  void recordPath(long pathId, long traceId, long endMicros) {
    long previousMicros = sitePaths.recordPath(pathId, traceId, endMicros);
    if (previousMicros >> REFRESH_SHIFT != endMicros >> REFRESH_SHIFT) {
      codePaths.recordPath(pathId, traceId, endMicros);
    }
  }

  /** Returns examples of other paths from this site or, if it has none, from the same code. */
  List<Long> listOtherPathTraceIds(Conflict conflict, long fromMicros) {
    List<Long> traceIds = sitePaths.listOtherPathTraceIds(conflict, fromMicros);
    return traceIds.isEmpty() ? codePaths.listOtherPathTraceIds(conflict, fromMicros) : traceIds;
  }
}
