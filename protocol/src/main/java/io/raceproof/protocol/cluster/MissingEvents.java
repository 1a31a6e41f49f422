package io.raceproof.protocol.cluster;

import java.util.Set;

/**
 * The services whose events of one time range are not all in the collectors' logs.
 *
 * @param lostServices those with events that will never arrive
 * @param pendingServices those with an emitter whose batches may still arrive
 */
public record MissingEvents(Set<String> lostServices, Set<String> pendingServices) {
  public static final MissingEvents NONE = new MissingEvents(Set.of(), Set.of());
}
