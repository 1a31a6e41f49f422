package io.raceproof.analysis.shard;

import java.util.Arrays;
import java.util.List;

/** What a shard has learned about one code site. Its size is bounded. Not thread-safe. */
final class SiteProfile {
  /**
   * More patterns than this at one site are ids that pattern inference missed, as in {@code
   * cart:alice}.
   */
  static final int MAX_PATTERN_COUNT = 8;

  /** What the sites with the same code share. */
  static final class CodeProfile {
    private final PathExamples paths = new PathExamples();
    private int siteCount;
  }

  private final long[] patternIds = new long[MAX_PATTERN_COUNT];

  private final PathExamples sitePaths = new PathExamples();

  /** Shared by the sites with the same code. Where ids are words, each entity has its own site. */
  private final CodeProfile code;

  private final ValueRange checkedRange = new ValueRange();
  private final Transitions transitions = new Transitions();
  private int patternCount;
  private boolean unboundedPatterns;
  private boolean seedOfConflict;

  SiteProfile(CodeProfile code) {
    this.code = code;
    code.siteCount++;
  }

  /** Returns the number of sites with this one's code, which differ in their endpoints. */
  int getCallerCount() {
    return code.siteCount;
  }

  void addPattern(long patternId) {
    if (!unboundedPatterns
        && Arrays.stream(patternIds, 0, patternCount).noneMatch(id -> id == patternId)) {
      unboundedPatterns = patternCount == MAX_PATTERN_COUNT;
      if (!unboundedPatterns) {
        patternIds[patternCount++] = patternId;
      }
    }
  }

  /** Whether {@link BoundaryTracker} has ever held a conflict that started with a read here. */
  boolean isSeedOfConflict() {
    return seedOfConflict;
  }

  void markSeedOfConflict() {
    seedOfConflict = true;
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
    sitePaths.recordPath(pathId, traceId, endMicros);
    code.paths.recordPath(pathId, traceId, endMicros);
  }

  /** Returns examples of other paths from this site or, if it has none, from the same code. */
  List<Long> listOtherPathTraceIds(Conflict conflict, long fromMicros) {
    List<Long> traceIds = sitePaths.listOtherPathTraceIds(conflict, fromMicros);
    return traceIds.isEmpty() ? code.paths.listOtherPathTraceIds(conflict, fromMicros) : traceIds;
  }
}
