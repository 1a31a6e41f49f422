package io.raceproof.replay.worker;

import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.ConflictSummary;
import java.util.Comparator;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Orders slots for one job by their warm services, worst first. A likely harmless job runs only the
 * services of its conflict. If no slot has those, it takes the emptiest, so that a backlog's
 * services spread over the memory of all slots.
 */
record SlotPreference(Set<String> conflictServices, Set<String> allServices, boolean likelyHarmless)
    implements Comparator<Set<String>> {
  static SlotPreference of(Candidate candidate) {
    return new SlotPreference(
        Stream.of(candidate.witness().first(), candidate.witness().second())
            .flatMap(id -> candidate.findEvent(id).stream())
            .map(event -> event.origin().service())
            .collect(Collectors.toSet()),
        candidate.getBuildDigests().keySet(),
        ConflictSummary.of(candidate).hints().likelyHarmless());
  }

  @Override
  public int compare(Set<String> first, Set<String> second) {
    return Comparator.comparingLong((Set<String> warm) -> countCommon(warm, conflictServices))
        .thenComparingLong(warm -> likelyHarmless ? -warm.size() : countCommon(warm, allServices))
        .compare(first, second);
  }

  private static long countCommon(Set<String> first, Set<String> second) {
    return first.stream().filter(second::contains).count();
  }
}
