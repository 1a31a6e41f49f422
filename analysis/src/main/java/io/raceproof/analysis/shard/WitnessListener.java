package io.raceproof.analysis.shard;

import io.raceproof.protocol.witness.Witness;

/** Receives the output of a {@link ResourceShard}, on the thread that advances the shard. */
@FunctionalInterface
public interface WitnessListener {
  /**
   * Receives the best witness of one signature, class and anomaly, at most once per second of event
   * time.
   *
   * @param occurrenceCount the conflicts of that class since its previous witness; 0 for a witness
   *     that another class has counted
   */
  void onWitness(Witness witness, long occurrenceCount);

  /**
   * Whether this shard counts a conflict on {@code keyHash} that ended at {@code endMicros}. One
   * that another owner of the key counts may still become a witness here.
   */
  default boolean countsConflict(long keyHash, long endMicros) {
    return true;
  }
}
