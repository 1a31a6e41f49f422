package io.raceproof.protocol.cluster;

import java.util.Set;

/** Key patterns that one emitter has accessed in the store whose identity is {@code store}. */
public record StoreUsage(long emitterId, String store, Set<Long> patternIds) {}
