package io.raceproof.analysis.shard;

import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.witness.Witness;
import java.util.List;
import java.util.stream.LongStream;

/** Remembers recent witnesses, so that the ordered pass repeats none. Not thread-safe. */
final class PublishedWitnesses {
  private static final int GENERATION_SIZE = 1 << 15;

  private final GenerationalMap<Object> markers = new GenerationalMap<>(GENERATION_SIZE);

  /**
   * Records {@code witness} and returns whether it is new.
   *
   * @param actorTraceIds its related traces without the path examples, which change over time
   */
  boolean addWitness(Witness witness, List<Long> actorTraceIds) {
    long id =
        LongStream.of(
                witness.signature().hashCode(),
                witness.classId(),
                witness.anomaly().name().hashCode(),
                witness.keyHash(),
                witness.first().hashCode(),
                witness.second().hashCode(),
                witness.missingEvidence().size(),
                actorTraceIds.hashCode())
            .reduce(0, Hashing::combineHashes);
    Object marker = new Object();
    return markers.getOrCreate(id, () -> marker).equals(marker);
  }
}
