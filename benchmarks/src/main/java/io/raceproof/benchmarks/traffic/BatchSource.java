package io.raceproof.benchmarks.traffic;

import io.raceproof.protocol.batch.BatchId;
import io.raceproof.protocol.codec.ByteWriter;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Origin;

/** One emitter's sequence of batches. One thread at a time uses it, for one run. */
public interface BatchSource {
  /**
   * The part of a batch that its sender decides.
   *
   * @param startMicros when the run started
   * @param last whether the batch ends the emitter's life
   */
  record Stamp(BatchId id, long startMicros, long acknowledgedEventCount, boolean last) {}

  Origin getOrigin();

  /** Returns how long after the start the batch {@code sequence} is created. */
  long getDelayMicros(long sequence);

  /** Each sequence is first requested after its predecessor, and again for each resend. */
  Bytes createBatch(Stamp stamp, ByteWriter scratch);

  /** Returns the event count of the batch {@code sequence}, which is not requested again. */
  int releaseBatch(long sequence);
}
