package io.raceproof.protocol.cluster;

import java.util.Map;

/**
 * What a collector measures of its peers, or of itself while it is ejected.
 *
 * @param slowPeerDelayMillis the round trip of each peer that is an outlier, by incarnation
 * @param probationMillis for how long an ejected collector has carried a member's traffic in time
 */
public record CollectorHealth(Map<Long, Long> slowPeerDelayMillis, long probationMillis) {
  public static final CollectorHealth NORMAL = new CollectorHealth(Map.of(), 0);
}
