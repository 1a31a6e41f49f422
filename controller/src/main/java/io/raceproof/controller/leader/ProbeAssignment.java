package io.raceproof.controller.leader;

import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.Roster;
import io.raceproof.controller.state.StateCommand;
import io.raceproof.protocol.cluster.HeartbeatReply;
import io.raceproof.protocol.cluster.ProbeTarget;
import io.raceproof.protocol.cluster.RosterEntry;
import io.raceproof.protocol.codec.Hashing;
import java.util.List;

/**
 * Selects the emitters that one collector probes. Each emitter has several probers, so that its
 * death is dated while collectors fail too. Rendezvous hashing keeps them when the map changes.
 */
final class ProbeAssignment {
  private static final int PROBER_COUNT = 3;

  private final Roster roster;
  private final String collectorId;
  private final long ownHash;
  private final long[] collectorHashes;

  /** The caller holds the monitor of {@code state} while it uses this object. */
  ProbeAssignment(ControllerState state, String collectorId) {
    this.collectorId = collectorId;
    roster = state.getRoster();
    ownHash = Hashing.hashText(collectorId);
    collectorHashes =
        state.getMembership().getMap().collectors().stream()
            .mapToLong(member -> Hashing.hashText(member.id()))
            .toArray();
  }

  List<HeartbeatReply.AssignedProbe> listProbes() {
    return roster.listEntries().stream()
        .filter(entry -> entry.getState() == RosterEntry.State.LIVE)
        .map(
            entry ->
                new HeartbeatReply.AssignedProbe(
                    entry.registration().getProbeTarget(),
                    entry.answeredCollectorIds().contains(collectorId)))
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

  private boolean isSelected(long emitterId) {
    long ownScore = Hashing.combineHashes(emitterId, ownHash);
    int higherCount = 0;
    for (int index = 0; index < collectorHashes.length && higherCount < PROBER_COUNT; index++) {
      higherCount += Hashing.combineHashes(emitterId, collectorHashes[index]) > ownScore ? 1 : 0;
    }
    return higherCount < PROBER_COUNT;
  }
}
