package io.raceproof.controller.leader;

import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.Membership;
import io.raceproof.controller.state.StateCommand;
import io.raceproof.protocol.cluster.ClusterMap;
import io.raceproof.protocol.cluster.Member;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * Records when the examples of absent collectors have been copied again. Until then, such a
 * collector and the next that fails may hold both copies of one, and replays wait for them.
 */
record ReplacementReviewer(StateAccess access, NodeService nodes) {
  void markReplacedCollectors() throws IOException {
    Optional<StateCommand.MarkReplaced> command = access.callLocked(this::findReplacement);
    if (command.isPresent()) {
      access.commitCommand(command.get());
    }
  }

  private Optional<StateCommand.MarkReplaced> findReplacement(ControllerState state) {
    Membership membership = state.getMembership();
    ClusterMap map = membership.getMap();
    List<Member> absent = membership.listAbsentHolders();
    return state.hasFormat(5)
            && !absent.isEmpty()
            && hasSurvivingCopies(absent, map.collectors())
            && map.collectors().stream().allMatch(member -> hasRepaired(member, map))
        ? Optional.of(
            new StateCommand.MarkReplaced(absent.stream().map(Member::id).toList(), map.epoch()))
        : Optional.empty();
  }

  /** An example's two copies are in two zones, or else in two failure domains. */
  private static boolean hasSurvivingCopies(List<Member> absent, List<Member> present) {
    Member first = absent.get(0);
    boolean oneZone =
        absent.stream().allMatch(node -> node.getZoneOrDomain().equals(first.getZoneOrDomain()))
            && present.stream().allMatch(ReplacementReviewer::hasZone)
            && present.stream()
                .anyMatch(node -> !node.getZoneOrDomain().equals(first.getZoneOrDomain()));
    return (oneZone || absent.stream().allMatch(first::sharesFailureDomain))
        && present.stream().anyMatch(node -> !node.sharesFailureDomain(present.get(0)));
  }

  private static boolean hasZone(Member member) {
    return member.findZone().filter(zone -> !zone.equals(Member.NO_ZONE)).isPresent();
  }

  private boolean hasRepaired(Member member, ClusterMap map) {
    return nodes
        .findLiveReport(member.id())
        .filter(report -> report.member().incarnation() == member.incarnation())
        .filter(report -> report.exampleRepairEpoch() == map.epoch())
        .isPresent();
  }
}
