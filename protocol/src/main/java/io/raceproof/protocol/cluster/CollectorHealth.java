package io.raceproof.protocol.cluster;

import java.util.Map;
import java.util.Objects;

/**
 * What a collector measures of its peers and of itself.
 *
 * @param slowPeerDelayMillis the round trip of each peer that is an outlier, by incarnation
 * @param probationMillis for how long an ejected collector has carried a member's traffic in time
 * @param offerBacklog empty from a collector of an earlier release
 * @param rebuilding whether it has acquired partitions whose analysis has not caught up yet
 * @param saturated whether its own thread or disk has recently limited its ingestion
 * @param starved whether its analysis is behind and gets far less of a CPU than its peers
 */
public record CollectorHealth(
    Map<Long, Long> slowPeerDelayMillis,
    long probationMillis,
    OfferBacklog offerBacklog,
    boolean rebuilding,
    boolean saturated,
    boolean starved) {
  public static final CollectorHealth NORMAL =
      new CollectorHealth(Map.of(), 0, OfferBacklog.EMPTY, false, false, false);

  public CollectorHealth {
    offerBacklog = Objects.requireNonNullElse(offerBacklog, OfferBacklog.EMPTY);
  }
}
