package io.raceproof.protocol.cluster;

import io.raceproof.protocol.finding.Finding;
import org.jspecify.annotations.Nullable;

/**
 * A post that is due.
 *
 * @param previous the receiver's stored delivery, which equals {@code delivery} in a repeat
 */
public record WebhookPost(
    long urlHash, Finding finding, @Nullable Delivery previous, Delivery delivery) {
  public WebhookPost withFinding(Finding replacement) {
    return new WebhookPost(urlHash, replacement, previous, delivery);
  }
}
