package io.raceproof.agent.site;

import io.raceproof.protocol.event.Site;
import org.jspecify.annotations.Nullable;

/**
 * The site that one call path has had so far. It is trusted once backtraces have confirmed it, is
 * still checked now and then, and is never trusted after a contradiction. Thread-safe: a lost
 * update of the counter only shifts the next check.
 */
final class SitePrediction {
  private static final int INITIAL_CHECK_COUNT = 64;

  /** A prime, so that no short cycle of operations always evades the check. */
  private static final int CHECK_INTERVAL = 127;

  private volatile @Nullable Site site;
  private int useCount = -INITIAL_CHECK_COUNT;

  SitePrediction(Site site) {
    this.site = site;
  }

  /** Returns null if the caller must take a backtrace and pass its site to {@link #checkSite}. */
  @Nullable Site predictSite() {
    int count = useCount + 1;
    useCount = count >= CHECK_INTERVAL ? 0 : count;
    return count > 1 ? site : null;
  }

  void checkSite(@Nullable Site actual) {
    if (actual == null || !actual.equals(site)) {
      site = null;
    }
  }
}
