package io.raceproof.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClusterMapTest {
  private final List<Member> members =
      IntStream.range(0, 5).mapToObj(index -> createMember("node" + index, index + 1)).toList();
  private final ClusterMap map = ClusterMap.EMPTY.rebalancePartitions(members, Set.of());

  @Test
  void balancesPartitions() {
    assertThat(members)
        .allSatisfy(
            member ->
                assertThat(Collections.frequency(map.partitionOwners(), member.id()))
                    .isBetween(102, 103));
  }

  @Test
  void movesOnlyThePartitionsOfADrainingMember() {
    ClusterMap next = map.rebalancePartitions(members, Set.of("node2"));
    assertThat(next.partitionOwners()).doesNotContain("node2");
    assertMovedFrom("node2", next);
  }

  @Test
  void reassignsThePartitionsOfARestartedMember() {
    List<Member> restarted = new ArrayList<>(members);
    restarted.set(2, createMember("node2", 99));
    assertMovedFrom("node2", map.rebalancePartitions(restarted, Set.of()));
  }

  private void assertMovedFrom(String memberId, ClusterMap next) {
    assertThat(next.partitionEpochs())
        .isEqualTo(
            map.partitionOwners().stream().map(owner -> owner.equals(memberId) ? 2L : 1L).toList());
  }

  private static Member createMember(String id, long incarnation) {
    return new Member(id, incarnation, Set.of(Role.COLLECTOR), id, "", "");
  }
}
