package io.raceproof.protocol.cluster;

import io.raceproof.protocol.event.RedactionKeyIds;
import java.util.Set;

/**
 * Key patterns that one emitter has accessed in the store whose identity is {@code store}.
 *
 * @param redactionKeyId see {@link RedactionKeyIds}
 */
public record StoreUsage(long emitterId, String store, Set<Long> patternIds, int redactionKeyId) {
  public StoreUsage(long emitterId, String store, Set<Long> patternIds) {
    this(emitterId, store, patternIds, RedactionKeyIds.NONE);
  }
}
