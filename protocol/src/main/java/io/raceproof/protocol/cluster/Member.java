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
    String dataAddress) {}
