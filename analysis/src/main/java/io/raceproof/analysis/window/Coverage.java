package io.raceproof.analysis.window;

import io.raceproof.protocol.cluster.WindowDefect;
import java.util.List;
import java.util.stream.Stream;

/**
 * An aggregated seal: every access that a set of emitters started from {@code fromMicros} and
 * before {@code throughMicros} reached its shard in time, or lies in one of {@code defects}.
 */
public record Coverage(long fromMicros, long throughMicros, List<WindowDefect> defects) {
  /** Returns the coverage of both sets of emitters together. */
  public Coverage mergeWith(Coverage other) {
    return new Coverage(
        Math.max(fromMicros, other.fromMicros),
        Math.min(throughMicros, other.throughMicros),
        Stream.concat(defects.stream(), other.defects.stream()).toList());
  }
}
