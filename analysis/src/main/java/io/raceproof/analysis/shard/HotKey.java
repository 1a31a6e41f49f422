package io.raceproof.analysis.shard;

/** A frequently accessed key. {@code accessesPerSecond} is a lower bound. */
public record HotKey(long keyHash, long patternId, long accessesPerSecond) {}
