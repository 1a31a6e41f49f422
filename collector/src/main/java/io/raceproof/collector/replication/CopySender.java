package io.raceproof.collector.replication;

import io.raceproof.collector.peer.PeerMessage;
import io.raceproof.collector.peer.Peers;
import io.raceproof.collector.platform.Scheduler;
import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.codec.Bytes;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Stores the second copy of each batch on an active collector in another failure domain and, unless
 * {@link ZoneFallback} is active, in another zone. It retries until one has stored it. A peer that
 * is slow or refuses is replaced. Confined to the collector's thread.
 */
final class CopySender {
  private static final long FIRST_TIMEOUT_MICROS = 700_000;
  private static final long MAX_TIMEOUT_MICROS = 8_000_000;
  private static final long OVERLOAD_TIMEOUT_MICROS = 2_000_000;
  private static final long REFUSAL_DELAY_MICROS = 200_000;
  private static final long DELAY_TOLERANCE_MICROS = 200_000;
  private static final long SUSPICION_MICROS = 3_000_000;

  private static final int MIN_BYPASS_FACTOR = 3;
  private static final double RECENT_MICROS = 700_000;

  private static final class Copy {
    final PeerMessage.CopyRequest request;
    final Consumer<Member> onStored;
    long peerIncarnation;
    long timeoutMicros = FIRST_TIMEOUT_MICROS;
    long sentMicros;
    long retryAtMicros;
    boolean refused;

    Copy(PeerMessage.CopyRequest request, Consumer<Member> onStored) {
      this.request = request;
      this.onStored = onStored;
    }
  }

  private final Peers peers;
  private final Scheduler scheduler;
  private final Standbys standbys;
  private final ZoneFallback zones;
  private final Map<Long, Copy> copies = new LinkedHashMap<>();
  private final Map<Long, Long> suspectedUntilMicros = new HashMap<>();
  private final Map<Long, Long> pendingBytesByPeer = new HashMap<>();
  private final Map<Long, Long> progressingUntilMicros = new HashMap<>();
  private @Nullable Member target;
  private List<Member> candidates = List.of();
  private Set<String> guessedPeerIds = Set.of();
  private boolean overloaded;
  private long rotation;
  private long nextCopyId;
  private long rotatedMicros;

  /** The confirmed bytes, each decayed exponentially with its age over {@link #RECENT_MICROS}. */
  private double recentBytes;

  CopySender(Peers peers, Scheduler scheduler, Standbys standbys) {
    this.standbys = standbys;
    this.peers = peers;
    this.zones = new ZoneFallback(peers);
    this.scheduler = scheduler;
    this.rotation = peers.getSelf().incarnation();
  }

  /** Passes {@code onStored} the peer that has fsynced {@code batch}. */
  void sendCopy(Bytes batch, long receivedMicros, Consumer<Member> onStored) {
    Copy copy =
        new Copy(new PeerMessage.CopyRequest(nextCopyId++, receivedMicros, batch), onStored);
    copies.put(copy.request.copyId(), copy);

    transmitCopy(copy);
    zones.takeProbeTarget().ifPresent(peer -> peers.sendMessage(peer, copy.request));
  }

  void startEpoch() {
    guessedPeerIds = ZoneGuess.selectPeerIds(peers.getSelf(), peers.getMap().collectors());
  }

  /** Whether new copies go to a peer in another zone. */
  boolean reachesOtherZone() {
    return target != null && peers.isInOtherZone(target) && !zones.isActive();
  }

  void handleReply(Member sender, PeerMessage.CopyReply reply) {
    if (reply.stored()) {
      zones.recordStoredCopy(sender);
      progressingUntilMicros.put(
          sender.incarnation(), scheduler.getMonotonicMicros() + FIRST_TIMEOUT_MICROS);
    }
    for (long copyId : reply.copyIds()) {
      Copy copy = copies.get(copyId);
      if (copy != null && reply.stored()) {
        copies.remove(copyId);
        recentBytes += copy.request.batch().length();
        addPendingBytes(copy, -1);

        copy.onStored.accept(sender);
      } else if (copy != null && copy.peerIncarnation == sender.incarnation()) {
        copy.retryAtMicros = scheduler.getMonotonicMicros() + REFUSAL_DELAY_MICROS;
        copy.refused = true;
      }
    }
  }

  /**
   * Moves on to the next peer and resends the overdue copies. One target at a time keeps writes
   * large, and rotating spreads a takeover over all collectors.
   *
   * @param localDelayMicros this collector's own write delay; a peer that is equally slow is not
   *     overdue
   */
  void rotateTarget(long localDelayMicros) {
    long now = scheduler.getMonotonicMicros();
    recentBytes *= Math.exp((rotatedMicros - now) / RECENT_MICROS);
    rotatedMicros = now;
    suspectedUntilMicros.values().removeIf(until -> until <= now);
    progressingUntilMicros.values().removeIf(until -> until <= now);
    overloaded = peers.isClusterOverloaded();

    List<Copy> overdue =
        copies.values().stream()
            .filter(
                copy ->
                    copy.retryAtMicros
                                + (copy.refused
                                    ? 0
                                    : 2 * localDelayMicros + getExtraTimeoutMicros(copy))
                            <= now
                        || !(peers.isActive(copy.peerIncarnation)
                            || standbys.isStandby(copy.peerIncarnation)))
            .toList();
    overdue.forEach(copy -> suspectedUntilMicros.put(copy.peerIncarnation, now + SUSPICION_MICROS));
    List<Member> eligible =
        zones.selectPeers(
            peers.getMap().collectors().stream()
                .filter(
                    member -> peers.isActive(member.incarnation()) && peers.isInOtherDomain(member))
                .toList());
    List<Member> responsive =
        eligible.stream().noneMatch(peers::isResponsive) && !standbys.listStandbys().isEmpty()
            ? preferMembers(standbys.listStandbys(), peers::isInOtherZone)
            : preferMembers(eligible, peers::isResponsive);
    candidates =
        preferMembers(
            preferMembers(
                responsive, member -> !peers.getMonitor().isLagging(member.incarnation())),
            member -> !suspectedUntilMicros.containsKey(member.incarnation()));
    long minDelayMicros = candidates.stream().mapToLong(peers::getWriteDelayMicros).min().orElse(0);
    List<Member> choices =
        preferMembers(
            preferMembers(
                candidates,
                member ->
                    peers.getWriteDelayMicros(member) < minDelayMicros + DELAY_TOLERANCE_MICROS),
            member -> guessedPeerIds.contains(member.id()));
    target = choices.isEmpty() ? null : choices.get(Math.floorMod(rotation++, choices.size()));
    overdue.stream().filter(this::gainsFromResend).forEach(this::transmitCopy);
  }

  boolean hasTarget() {
    return target != null;
  }

  /** Returns about what the peers have stored in the last 0.7 s. */
  long getRecentBytes() {
    return (long) recentBytes;
  }

  /** Returns the round trip to the peer that gets the next copy, or 0. */
  long getTargetDelayMicros() {
    return target == null ? 0 : peers.getMonitor().getDelayMicros(target.incarnation());
  }

  /**
   * A copy whose peer has echoed no later message still waits in that connection. Another request
   * would only lengthen the queues, unless it takes a much shorter one.
   */
  private boolean gainsFromResend(Copy copy) {
    long delayMicros = peers.getMonitor().getDelayMicros(copy.peerIncarnation);
    return copy.refused
        || delayMicros < scheduler.getMonotonicMicros() - copy.sentMicros
        || delayMicros > MIN_BYPASS_FACTOR * getTargetDelayMicros();
  }

  private void transmitCopy(Copy copy) {
    if (target != null) {
      // Reported delays are too old to keep every saturated disk busy.
      Member peer =
          overloaded
              ? Collections.min(
                  candidates,
                  Comparator.comparingLong(
                          (Member member) ->
                              pendingBytesByPeer.getOrDefault(member.incarnation(), 0L))
                      .thenComparingLong(peers::getWriteDelayMicros))
              : target;
      addPendingBytes(copy, -1);
      copy.peerIncarnation = peer.incarnation();
      addPendingBytes(copy, 1);
      copy.refused = false;
      copy.sentMicros = scheduler.getMonotonicMicros();
      copy.retryAtMicros = scheduler.getMonotonicMicros() + copy.timeoutMicros;
      copy.timeoutMicros = Math.min(MAX_TIMEOUT_MICROS, 2 * copy.timeoutMicros);
      zones.recordRequest(peer);
      peers.sendMessage(peer, copy.request);
    }
  }

  /**
   * A second request would only add to the queue of a busy cluster, or bypass a peer that makes
   * progress.
   */
  private long getExtraTimeoutMicros(Copy copy) {
    return overloaded
            || (progressingUntilMicros.containsKey(copy.peerIncarnation)
                && !peers.getMonitor().isLagging(copy.peerIncarnation))
        ? OVERLOAD_TIMEOUT_MICROS
        : 0;
  }

  private void addPendingBytes(Copy copy, long sign) {
    if (copy.peerIncarnation != 0) {
      pendingBytesByPeer.merge(
          copy.peerIncarnation,
          sign * copy.request.batch().length(),
          (total, added) -> total + added == 0 ? null : total + added);
    }
  }

  private static List<Member> preferMembers(List<Member> members, Predicate<Member> isPreferred) {
    List<Member> preferred = members.stream().filter(isPreferred).toList();
    return preferred.isEmpty() ? members : preferred;
  }
}
