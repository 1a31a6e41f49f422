package io.raceproof.protocol.cluster;

import io.raceproof.protocol.finding.Severity;
import java.util.List;

/**
 * The findings that a receiver gets. Several routes may have one URL.
 *
 * @param owners empty for all teams
 */
public record WebhookRoute(long urlHash, Severity minSeverity, List<String> owners) {
  /** Ignores letter case, as the filter by owner does. */
  public boolean servesAny(List<String> teams) {
    return owners.isEmpty()
        || teams.stream().anyMatch(team -> owners.stream().anyMatch(team::equalsIgnoreCase));
  }
}
