package io.raceproof.protocol.event;

/**
 * One incarnation of an instrumented process.
 *
 * @param emitterId random, and new at each process start
 * @param instanceId stable across restarts of one container, such as its pod name
 * @param buildDigest digest of the class path's content, followed by the image's tag or digest if
 *     the process knows it
 */
public record Origin(long emitterId, String service, String instanceId, String buildDigest) {}
