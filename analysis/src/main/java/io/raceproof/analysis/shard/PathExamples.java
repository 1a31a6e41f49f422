package io.raceproof.analysis.shard;

import java.util.ArrayList;
import java.util.List;

/** A recent trace of each of the last few paths that started at one site. Not thread-safe. */
final class PathExamples {
  private static final int MAX_PATH_COUNT = 4;

  // The words of a path, after its id.
  private static final int TRACE_ID = 1;
  private static final int END_MICROS = 2;
  private static final int WORD_COUNT = 3;

  private final long[] paths = new long[MAX_PATH_COUNT * WORD_COUNT];

  void recordPath(long pathId, long traceId, long endMicros) {
    int offset = findPathOffset(pathId);

    paths[offset] = pathId;
    paths[offset + TRACE_ID] = traceId;
    paths[offset + END_MICROS] = endMicros;
  }

  /**
   * Returns a trace since {@code fromMicros} for each path that neither side of {@code conflict}
   * took.
   */
  List<Long> listOtherPathTraceIds(Conflict conflict, long fromMicros) {
    List<Long> traceIds = new ArrayList<>();
    for (int offset = 0; offset < paths.length; offset += WORD_COUNT) {
      if (paths[offset + TRACE_ID] != 0
          && paths[offset + END_MICROS] >= fromMicros
          && paths[offset] != conflict.earlier().pathId()
          && paths[offset] != conflict.later().pathId()) {
        traceIds.add(paths[offset + TRACE_ID]);
      }
    }
    return traceIds;
  }

  /** Returns the offset of {@code pathId}, or else of the oldest path. */
  private int findPathOffset(long pathId) {
    int oldestOffset = 0;
    for (int offset = 0; offset < paths.length; offset += WORD_COUNT) {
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
