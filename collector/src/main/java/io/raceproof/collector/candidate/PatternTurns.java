package io.raceproof.collector.candidate;

import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.Signature;
import io.raceproof.protocol.witness.Witness;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Lets key patterns take turns at assembly. A cache or a log that many requests share has hundreds
 * of classes, and the first class of another pattern must not wait for them. Confined to the
 * candidates' thread.
 */
final class PatternTurns {
  /** Classes past this turn are equal, so none waits without limit. */
  static final int MAX_TURN = 8;

  /** A pattern's first anomalies precede the other patterns' classes without one. */
  private static final int FIRST_ORDINARY_TURN = 2;

  private static final long PERIOD_MICROS = 60_000_000;

  private record Group(long patternId, long siteId, Anomaly anomaly) {
    static Group of(Witness witness) {
      Signature signature = witness.signature();
      return new Group(
          signature.patternId(),
          signature.patternId() == Signature.ANY_PATTERN ? signature.firstSiteId() : 0,
          witness.anomaly());
    }
  }

  private final Map<Group, Integer> acceptedCounts = new HashMap<>();
  private long periodEndMicros = Long.MIN_VALUE;

  /** Returns the turn that the accepted {@code witness} has taken. */
  int takeTurn(Witness witness, long monotonicMicros) {
    if (monotonicMicros >= periodEndMicros) {
      acceptedCounts.clear();
      periodEndMicros = monotonicMicros + PERIOD_MICROS;
    }
    return countTurn(acceptedCounts, witness, 0);
  }

  /** Sorts {@code offers} by the turns that they would take in their given order. It is stable. */
  List<OfferSelector.DueOffer> sortByTurn(List<OfferSelector.DueOffer> offers) {
    Map<Group, Integer> offeredCounts = new HashMap<>();
    Map<Integer, List<OfferSelector.DueOffer>> offersByTurn = new TreeMap<>();
    for (OfferSelector.DueOffer due : offers) {
      Witness witness = due.offer().witness();
      offersByTurn
          .computeIfAbsent(
              countTurn(offeredCounts, witness, acceptedCounts.getOrDefault(Group.of(witness), 0)),
              unused -> new ArrayList<>())
          .add(due);
    }
    return offersByTurn.values().stream().flatMap(List::stream).toList();
  }

  private static int countTurn(Map<Group, Integer> counts, Witness witness, int earlierCount) {
    int turn = earlierCount + counts.merge(Group.of(witness), 1, Integer::sum) - 1;
    return Math.min(MAX_TURN, turn + (witness.anomaly() == Anomaly.NONE ? FIRST_ORDINARY_TURN : 0));
  }
}
