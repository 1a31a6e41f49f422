package io.raceproof.replay.experiment;

import io.raceproof.protocol.event.Site;

/**
 * A probe's run ended without the response that its recording has, or with another doubt. Its
 * result is unknown.
 */
final class UnansweredProbeException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  UnansweredProbeException(Site site, String reason) {
    super("the probe of " + site.service() + " " + site.endpoint() + " has no result: " + reason);
  }
}
