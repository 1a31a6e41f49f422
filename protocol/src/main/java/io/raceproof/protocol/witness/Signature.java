package io.raceproof.protocol.witness;

import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.event.TaskState;

/**
 * A key pattern and the two code sites that conflict on it. Each site id here combines {@link
 * Site#id()} with {@link TaskState#rootEndpointId()}, and the smaller comes first.
 */
public record Signature(long patternId, long firstSiteId, long secondSiteId) {
  /** The pattern id of sites whose keys have too many patterns to tell apart. */
  public static final long ANY_PATTERN = 0;

  public static Signature of(long patternId, long siteId, long otherSiteId) {
    return new Signature(patternId, Math.min(siteId, otherSiteId), Math.max(siteId, otherSiteId));
  }
}
