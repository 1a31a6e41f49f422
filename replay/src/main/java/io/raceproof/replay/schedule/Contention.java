package io.raceproof.replay.schedule;

import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.run.StoreState;
import java.util.List;
import java.util.Set;

/**
 * Stands for further requests that win against each attempt of an optimistic write. While {@code
 * actor} runs the command at {@code attemptSite}, the stores hold {@code competingEntries}.
 *
 * @param competingEntries what another actor writes when it runs alone
 * @param knownSites the sites of {@code actor} in runs with a real conflict. Another one may take a
 *     lock, so it ends the contention
 */
public record Contention(
    int actor, Site attemptSite, List<StoreState.Entry> competingEntries, Set<Site> knownSites) {
  /** An actor that still retries after this many operations is taken to have no retry limit. */
  public static final int MAX_OPERATION_COUNT = 500;
}
