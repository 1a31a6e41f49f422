package io.raceproof.protocol.status;

import io.raceproof.protocol.cluster.CollectorStatus;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's windows: one second of one partition each.
 *
 * @param recentSeconds oldest first
 * @param defects what invalidates recent windows
 */
public record WindowStatus(
    long open,
    long complete,
    long incomplete,
    List<CollectorStatus.WindowSecond> recentSeconds,
    List<Defect> defects) {
  /** Missing evidence of one service and cause. {@code endAt} is null while the range is open. */
  public record Defect(
      String service, String description, Instant startAt, @Nullable Instant endAt) {}
}
