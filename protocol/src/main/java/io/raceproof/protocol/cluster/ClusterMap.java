package io.raceproof.protocol.cluster;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * The live collectors and the partitions that they own. A partition holds the resources and the
 * emitters that hash to it, so one epoch fences both shard ownership and emitter ownership.
 *
 * @param epoch increases with every change and fences former owners
 * @param partitionOwners the owning member's id for each partition; empty without collectors
 * @param partitionEpochs for each partition, the epoch at which its owner's incarnation acquired it
 */
public record ClusterMap(
    long epoch, List<Member> collectors, List<String> partitionOwners, List<Long> partitionEpochs) {
  public static final int PARTITION_COUNT = 512;
  public static final ClusterMap EMPTY = new ClusterMap(0, List.of(), List.of(), List.of());

  /** Returns the partition of a key hash or an emitter id. */
  public static int getPartition(long hash) {
    return (int) ((hash * 0x9e3779b97f4a7c15L) >>> 40) % PARTITION_COUNT;
  }

  /** Whether {@code memberId} owns the partition of {@code hash}, a key hash or an emitter id. */
  public boolean isOwner(String memberId, long hash) {
    return !partitionOwners.isEmpty() && partitionOwners.get(getPartition(hash)).equals(memberId);
  }

  public Optional<Member> findCollector(long incarnation) {
    return collectors.stream().filter(member -> member.incarnation() == incarnation).findFirst();
  }

  /**
   * Returns the next epoch's map, balanced with the fewest partition moves.
   *
   * @param drainingIds the members of {@code liveCollectors} that get no partition, unless all
   *     drain
   */
  public ClusterMap rebalancePartitions(List<Member> liveCollectors, Set<String> drainingIds) {
    long nextEpoch = epoch + 1;
    List<Member> members =
        liveCollectors.stream().sorted(Comparator.comparing(Member::id)).toList();
    if (members.isEmpty()) {
      return new ClusterMap(nextEpoch, members, List.of(), List.of());
    }
    List<Member> active =
        members.stream().filter(member -> !drainingIds.contains(member.id())).toList();
    List<Member> owners = active.isEmpty() ? members : active;
    String[] nextOwners = new String[PARTITION_COUNT];
    List<Long> nextEpochs = new ArrayList<>(Collections.nCopies(PARTITION_COUNT, nextEpoch));
    Deque<String> vacancies = new ArrayDeque<>();
    for (int index = 0; index < owners.size(); index++) {
      Member owner = owners.get(index);
      int quota = (PARTITION_COUNT + index) / owners.size();
      boolean hasState = findCollector(owner.incarnation()).isPresent();
      for (int partition = 0; hasState && quota > 0 && partition < PARTITION_COUNT; partition++) {
        if (partitionOwners.get(partition).equals(owner.id())) {
          nextOwners[partition] = owner.id();
          nextEpochs.set(partition, partitionEpochs.get(partition));
          quota--;
        }
      }
      vacancies.addAll(Collections.nCopies(quota, owner.id()));
    }
    Arrays.setAll(
        nextOwners,
        partition -> Objects.requireNonNullElseGet(nextOwners[partition], vacancies::remove));
    return new ClusterMap(nextEpoch, members, List.of(nextOwners), List.copyOf(nextEpochs));
  }
}
