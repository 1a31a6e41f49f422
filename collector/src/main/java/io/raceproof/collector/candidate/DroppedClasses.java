package io.raceproof.collector.candidate;

import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.MissingEvidence;
import io.raceproof.protocol.witness.Signature;
import io.raceproof.protocol.witness.Witness;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts the classes that a collector drops before the controller has seen them, and gives their
 * key patterns an incomplete finding. Confined to the candidates' thread.
 */
final class DroppedClasses {
  private static final Logger LOGGER = LoggerFactory.getLogger(DroppedClasses.class);

  /** Further patterns of one eviction are only counted, so that the findings need little room. */
  private static final int MAX_PATTERN_COUNT = 64;

  private static final MissingEvidence EVIDENCE =
      new MissingEvidence(
          MissingEvidence.Cause.EVICTED,
          0,
          -1,
          -1,
          "classes of this key pattern appeared faster than the controller took them, so a"
              + " collector dropped some without a replay");

  private static final long CLASS_ID = EVIDENCE.detail().hashCode();

  private final Map<Long, Witness> witnessesByPattern = new LinkedHashMap<>();
  private long totalCount;
  private long loggedCount;

  /** Whether {@code witness} stands for dropped classes. It needs no log. */
  static boolean isIncompleteWitness(Witness witness) {
    return witness.classId() == CLASS_ID;
  }

  /** Records the class of {@code witness}. */
  void addClass(Witness witness) {
    if (isIncompleteWitness(witness)) {
      return;
    }
    totalCount++;
    if (witnessesByPattern.size() < MAX_PATTERN_COUNT) {
      witnessesByPattern.putIfAbsent(witness.signature().patternId(), witness);
    }
  }

  long getCount() {
    return totalCount;
  }

  /** Returns a witness for each pattern that has lost a class since the previous call. */
  List<Witness> takeIncompleteWitnesses() {
    if (totalCount > loggedCount) {
      LOGGER.warn("Dropped {} classes before their first offer", totalCount - loggedCount);
      loggedCount = totalCount;
    }
    List<Witness> witnesses =
        witnessesByPattern.values().stream().map(DroppedClasses::createIncompleteWitness).toList();
    witnessesByPattern.clear();
    return witnesses;
  }

  private static Witness createIncompleteWitness(Witness dropped) {
    return new Witness(
        Signature.of(dropped.signature().patternId(), 0, 0),
        CLASS_ID,
        Anomaly.NONE,
        dropped.keyHash(),
        dropped.first(),
        dropped.second(),
        List.of(),
        dropped.startMicros(),
        dropped.endMicros(),
        List.of(EVIDENCE));
  }
}
