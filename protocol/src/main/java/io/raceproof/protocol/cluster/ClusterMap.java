package io.raceproof.protocol.cluster;

import java.util.List;

/**
 * The live collectors and the shards that they own.
 *
 * @param epoch increases with every change and fences former owners
 * @param partitionOwners the owning member's id for each resource partition
 */
public record ClusterMap(long epoch, List<Member> collectors, List<String> partitionOwners) {}
