package io.raceproof.collector.replication;

import io.raceproof.collector.peer.PeerMessage;
import io.raceproof.collector.peer.Peers;
import io.raceproof.protocol.cluster.Member;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Processes without partitions that store second copies while no active member can: a draining
 * collector, or a restarted one, which cannot join the map while the controllers have no majority.
 * Confined to the collector's thread.
 */
final class Standbys {
  private static final long TIMEOUT_MICROS = 2_000_000;

  private final Peers peers;
  private final Map<String, Member> knownMembersById = new LinkedHashMap<>();
  private final Map<Member, Long> expiryMicrosByMember = new LinkedHashMap<>();
  private long offeredUntilMicros;

  Standbys(Peers peers) {
    this.peers = peers;
  }

  /**
   * Requests standbys if they are needed, and returns whether one has expired. Call it at every
   * tick.
   */
  boolean refreshStandbys() {
    boolean needed = peers.isActive(peers.getSelf().incarnation());
    for (Member member : peers.getMap().collectors()) {
      if (peers.isInOtherDomain(member)) {
        knownMembersById.put(member.id(), member);
        needed &=
            !peers.isActive(member.incarnation())
                || peers.getMonitor().getDelayMicros(member.incarnation()) > TIMEOUT_MICROS;
      }
    }
    if (needed) {
      knownMembersById
          .values()
          .forEach(
              member ->
                  peers.sendMessage(member.withAnyIncarnation(), new PeerMessage.StandbyRequest()));
    }
    long now = peers.getClock().getMonotonicMicros();
    return expiryMicrosByMember.values().removeIf(expiryMicros -> expiryMicros < now);
  }

  void offerStandby(Member requester) {
    // By then the requester has let this standby expire, and repairs its copies.
    offeredUntilMicros = peers.getClock().getMonotonicMicros() + 2 * TIMEOUT_MICROS;
    peers.sendMessage(requester, new PeerMessage.StandbyOffer());
  }

  boolean isSelfStandby() {
    return peers.getClock().getMonotonicMicros() < offeredUntilMicros;
  }

  void addStandby(Member member) {
    if (peers.isInOtherDomain(member) && !peers.isActive(member.incarnation())) {
      expiryMicrosByMember.put(member, peers.getClock().getMonotonicMicros() + TIMEOUT_MICROS);
    }
  }

  List<Member> listStandbys() {
    return List.copyOf(expiryMicrosByMember.keySet());
  }

  boolean isStandby(long incarnation) {
    return expiryMicrosByMember.keySet().stream()
        .anyMatch(member -> member.incarnation() == incarnation);
  }
}
