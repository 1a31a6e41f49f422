package io.raceproof.protocol.cluster;

import java.util.Set;

/** Key patterns that {@code service} has accessed, which the silence of its emitters affects. */
public record ServicePatterns(String service, Set<Long> patternIds) {}
