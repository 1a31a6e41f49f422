package io.raceproof.collector.candidate;

import io.raceproof.protocol.cluster.OccurrenceTally;
import io.raceproof.protocol.cluster.WitnessOffer;
import io.raceproof.protocol.witness.Signature;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The tallies that wait for the next offer of their signature. Not thread-safe. */
final class UnsentTallies {
  /** It also bounds the tallies of one request. */
  static final int MAX_TALLY_COUNT = 1 << 16;

  private static final Logger LOGGER = LoggerFactory.getLogger(UnsentTallies.class);

  private final Map<Signature, Map<OccurrenceTally.Key, OccurrenceTally>> talliesBySignature =
      new HashMap<>();

  void addTally(OccurrenceTally.Key key, OccurrenceTally tally) {
    talliesBySignature
        .computeIfAbsent(key.signature(), unused -> new LinkedHashMap<>())
        .merge(key, tally, OccurrenceTally::mergeWith);
  }

  /** Moves the tallies of the offer's signature into the result. */
  WitnessOffer attachTallies(WitnessOffer offer) {
    Map<OccurrenceTally.Key, OccurrenceTally> tallies =
        talliesBySignature.remove(offer.witness().signature());
    return tallies == null ? offer : offer.withTallies(List.copyOf(tallies.values()));
  }

  /** Takes back the tallies of a failed request, which the leader may have received. */
  void restoreTallies(WitnessOffer offer) {
    for (OccurrenceTally tally : offer.tallies()) {
      addTally(tally.createKey(offer.witness().signature()), tally.markSent());
    }
  }

  /**
   * Forgets the tallies before {@code micros}, except those of {@code queuedSignatures}, and the
   * oldest ones past {@link #MAX_TALLY_COUNT}.
   */
  void evictBefore(long micros, Set<Signature> queuedSignatures) {
    talliesBySignature.forEach(
        (signature, tallies) -> {
          if (!queuedSignatures.contains(signature)) {
            tallies.keySet().removeIf(key -> key.startMicros() < micros);
          }
        });
    talliesBySignature.values().removeIf(Map::isEmpty);
    if (talliesBySignature.values().stream().mapToInt(Map::size).sum() > MAX_TALLY_COUNT) {
      trimTallies(Math.max(1, MAX_TALLY_COUNT / talliesBySignature.size()));
    }
  }

  private void trimTallies(int maxSignatureTallyCount) {
    long omittedCount = 0;
    for (Map<OccurrenceTally.Key, OccurrenceTally> tallies : talliesBySignature.values()) {
      Iterator<OccurrenceTally> oldest = tallies.values().iterator();
      while (tallies.size() > maxSignatureTallyCount) {
        omittedCount += oldest.next().newCount();
        oldest.remove();
      }
    }
    LOGGER.warn(
        "The findings' counts omit {} occurrences, because over {} tallies wait for the controller",
        omittedCount,
        MAX_TALLY_COUNT);
  }
}
