package io.raceproof.protocol.witness;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The keys and key patterns that hold many of a queue's witnesses. N handlers on one key give about
 * N² classes, so every queue before a replay reserves a share for the witnesses outside them.
 */
public final class Backlogs {
  /** The smallest backlog, in witnesses of one anomaly. */
  public static final int MIN_WITNESS_COUNT = 128;

  /** A site with at most this many witnesses in the backlogs is rarely run code. */
  public static final int MAX_RARE_SITE_COUNT = 15;

  /** {@code id} is a key hash, a pattern id or a site id. */
  private record Group(Anomaly anomaly, long id) {}

  private final Map<Group, Integer> countsByKey = new HashMap<>();

  /** Omits the keys with a backlog, so that they do not delay other keys of their pattern. */
  private final Map<Group, Integer> countsByPattern = new HashMap<>();

  private final Map<Group, Integer> countsBySite = new HashMap<>();
  private int witnessCount;

  public Backlogs(List<Witness> waiting) {
    for (Witness witness : waiting) {
      incrementCount(countsByKey, witness, witness.keyHash());
    }
    for (Witness witness : waiting) {
      if (!hasKeyBacklog(witness)) {
        incrementCount(countsByPattern, witness, witness.signature().patternId());
      }
    }
    for (Witness witness : waiting) {
      if (containsWitness(witness)) {
        witnessCount++;
        incrementCount(countsBySite, witness, witness.signature().firstSiteId());
        incrementCount(countsBySite, witness, witness.signature().secondSiteId());
      }
    }
  }

  /** Whether {@code witness} is in a backlog, or would join one. */
  public boolean containsWitness(Witness witness) {
    return hasKeyBacklog(witness)
        || getCount(countsByPattern, witness, witness.signature().patternId()) >= MIN_WITNESS_COUNT;
  }

  /** Returns the number of witnesses in all backlogs. */
  public int getWitnessCount() {
    return witnessCount;
  }

  /**
   * Returns 0 outside the backlogs. Inside, the rank grows with the logarithm of the witness count
   * of the more frequent site, so that rarely run code precedes the code that causes a backlog.
   */
  public int getRank(Witness witness) {
    if (!containsWitness(witness)) {
      return 0;
    }
    return 1 + Integer.SIZE - Integer.numberOfLeadingZeros(countSiteWitnesses(witness));
  }

  public boolean hasRareSites(Witness witness) {
    return countSiteWitnesses(witness) <= MAX_RARE_SITE_COUNT;
  }

  private int countSiteWitnesses(Witness witness) {
    return Math.max(
        getCount(countsBySite, witness, witness.signature().firstSiteId()),
        getCount(countsBySite, witness, witness.signature().secondSiteId()));
  }

  private boolean hasKeyBacklog(Witness witness) {
    return getCount(countsByKey, witness, witness.keyHash()) >= MIN_WITNESS_COUNT;
  }

  private static void incrementCount(Map<Group, Integer> counts, Witness witness, long id) {
    counts.merge(new Group(witness.anomaly(), id), 1, Integer::sum);
  }

  private static int getCount(Map<Group, Integer> counts, Witness witness, long id) {
    return counts.getOrDefault(new Group(witness.anomaly(), id), 0);
  }
}
