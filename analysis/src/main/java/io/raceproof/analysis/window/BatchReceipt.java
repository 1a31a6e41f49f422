package io.raceproof.analysis.window;

import io.raceproof.protocol.batch.BatchHeader;
import java.util.Set;

/**
 * Evidence that a batch is durable and that shards have confirmed all its accesses.
 *
 * @param receivedMicros when a collector received this copy from the emitter
 * @param patternIds the key patterns of the batch's accesses
 */
public record BatchReceipt(BatchHeader header, long receivedMicros, Set<Long> patternIds) {
  long getSequence() {
    return header.id().sequence();
  }

  long getSealMicros() {
    return header.seal().throughMicros();
  }
}
