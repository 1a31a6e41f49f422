package io.raceproof.protocol.cluster;

import java.util.Set;

/**
 * One node of the cluster.
 *
 * @param incarnation random, and new at each process start
 * @param dataAddress the {@code host:port} for emitters and peer collectors; empty without the
 *     collector role
 */
public record Member(
    String id,
    long incarnation,
    Set<Role> roles,
    String failureDomain,
    String apiUrl,
    String dataAddress) {
  /** As a receiver's incarnation, matches whichever process listens on its address. */
  public static final long ANY_INCARNATION = 0;

  public Member withAnyIncarnation() {
    return new Member(id, ANY_INCARNATION, roles, failureDomain, apiUrl, dataAddress);
  }

  public boolean matchesIncarnation(long receiverIncarnation) {
    return receiverIncarnation == incarnation || receiverIncarnation == ANY_INCARNATION;
  }
}
