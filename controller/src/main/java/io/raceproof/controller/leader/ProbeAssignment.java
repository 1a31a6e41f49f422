package io.raceproof.controller.leader;

import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.Roster;
import io.raceproof.controller.state.StateCommand;
import io.raceproof.protocol.cluster.HeartbeatReply;
import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.cluster.ProbeTarget;
import io.raceproof.protocol.cluster.RosterEntry;
import io.raceproof.protocol.codec.Hashing;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Selects the emitters that one collector probes. Each emitter has several probers, so that its
 * death is dated while collectors fail too. Rendezvous hashing keeps them when the map changes.
 */
final class ProbeAssignment {
  private static final int PROBER_COUNT = 3;

  private final Roster roster;
  private final String collectorId;
  private final long ownHash;
  private final Set<String> collectorIds;
  private final long[] collectorHashes;

  /** The caller holds the monitor of {@code state} while it uses this object. */
  ProbeAssignment(ControllerState state, String collectorId) {
    this.collectorId = collectorId;
    roster = state.getRoster();
    ownHash = Hashing.hashText(collectorId);
    collectorIds =
        state.getMembership().getMap().collectors().stream()
            .map(Member::id)
            .collect(Collectors.toSet());
    collectorHashes = collectorIds.stream().mapToLong(Hashing::hashText).toArray();
  }

  List<HeartbeatReply.AssignedProbe> listProbes() {
    Set<String> reachableHosts =
        roster.listEntries().stream()
            .filter(entry -> entry.answeredCollectorIds().contains(collectorId))
            .map(ProbeAssignment::getProbeHost)
            .collect(Collectors.toSet());
    return roster.listEntries().stream()
        .filter(entry -> entry.getState() == RosterEntry.State.LIVE)
        .map(
            entry ->
                new HeartbeatReply.AssignedProbe(
                    entry.registration().getProbeTarget(),
                    entry.answeredCollectorIds().contains(collectorId)
                        || (hasLostProbers(entry) && reachableHosts.contains(getProbeHost(entry)))))
        .filter(probe -> probe.answered() || isSelected(probe.target().emitterId()))
        .toList();
  }

  /** Every collector probes after a hello, but of those only the first stays a prober. */
  List<StateCommand.ProbeAnswer> selectAnswers(List<ProbeTarget> answeredTargets) {
    return answeredTargets.stream()
        .flatMap(
            target ->
                roster
                    .findEntry(target.emitterId())
                    .filter(entry -> entry.registration().getProbeTarget().equals(target))
                    .stream())
        .filter(entry -> entry.answeredCollectorIds().isEmpty() || isSelected(entry.getEmitterId()))
        .map(entry -> new StateCommand.ProbeAnswer(entry.getEmitterId(), collectorId))
        .toList();
  }

  /**
   * Whether the emitter has answered only collectors that are gone, as after a restore beside new
   * ones. An answer from its host then shows that no firewall causes a refusal.
   */
  private boolean hasLostProbers(RosterEntry entry) {
    return !entry.answeredCollectorIds().isEmpty()
        && Collections.disjoint(collectorIds, entry.answeredCollectorIds());
  }

  private static String getProbeHost(RosterEntry entry) {
    String address = entry.registration().getProbeTarget().address();
    return address.substring(0, address.lastIndexOf(':') + 1);
  }

  private boolean isSelected(long emitterId) {
    long ownScore = Hashing.combineHashes(emitterId, ownHash);
    int higherCount = 0;
    for (int index = 0; index < collectorHashes.length && higherCount < PROBER_COUNT; index++) {
      higherCount += Hashing.combineHashes(emitterId, collectorHashes[index]) > ownScore ? 1 : 0;
    }
    return higherCount < PROBER_COUNT;
  }
}
