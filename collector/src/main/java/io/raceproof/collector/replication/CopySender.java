package io.raceproof.collector.replication;

import io.raceproof.collector.peer.PeerMessage;
import io.raceproof.collector.peer.Peers;
import io.raceproof.collector.platform.Scheduler;
import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.codec.Bytes;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Stores the second copy of each batch on an active collector in another failure domain, and
 * retries until one has stored it. A peer that is slow or refuses is replaced. Confined to the
 * collector's thread.
 */
final class CopySender {
  private static final long FIRST_TIMEOUT_MICROS = 700_000;
  private static final long MAX_TIMEOUT_MICROS = 8_000_000;
  private static final long REFUSAL_DELAY_MICROS = 200_000;
  private static final long DELAY_TOLERANCE_MICROS = 200_000;
  private static final long SUSPICION_MICROS = 3_000_000;

  private static final class Copy {
    final PeerMessage.CopyRequest request;
    final LongConsumer onStored;
    long peerIncarnation;
    long timeoutMicros = FIRST_TIMEOUT_MICROS;
    long retryAtMicros;
    boolean refused;

    Copy(PeerMessage.CopyRequest request, LongConsumer onStored) {
      this.request = request;
      this.onStored = onStored;
    }
  }

  private final Peers peers;
  private final Scheduler scheduler;
  private final Map<Long, Copy> copies = new LinkedHashMap<>();
  private final Map<Long, Long> suspectedUntilMicros = new HashMap<>();
  private @Nullable Member target;
  private long rotation;
  private long nextCopyId;

  CopySender(Peers peers, Scheduler scheduler) {
    this.peers = peers;
    this.scheduler = scheduler;
    this.rotation = peers.getSelf().incarnation();
  }

  /** Passes {@code onStored} the incarnation of the peer that has fsynced {@code batch}. */
  void sendCopy(Bytes batch, long receivedMicros, LongConsumer onStored) {
    Copy copy =
        new Copy(new PeerMessage.CopyRequest(nextCopyId++, receivedMicros, batch), onStored);
    copies.put(copy.request.copyId(), copy);

    transmitCopy(copy);
  }

  void handleReply(Member sender, PeerMessage.CopyReply reply) {
    for (long copyId : reply.copyIds()) {
      Copy copy = copies.get(copyId);
      if (copy != null && reply.stored()) {
        copies.remove(copyId);

        copy.onStored.accept(sender.incarnation());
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
    suspectedUntilMicros.values().removeIf(until -> until <= now);
    List<Copy> overdue =
        copies.values().stream()
            .filter(
                copy ->
                    copy.retryAtMicros + (copy.refused ? 0 : 2 * localDelayMicros) <= now
                        || !peers.isActive(copy.peerIncarnation))
            .toList();
    overdue.forEach(copy -> suspectedUntilMicros.put(copy.peerIncarnation, now + SUSPICION_MICROS));
    List<Member> eligible =
        peers.getMap().collectors().stream()
            .filter(
                member ->
                    peers.isActive(member.incarnation())
                        && !member.failureDomain().equals(peers.getSelf().failureDomain()))
            .toList();
    List<Member> choices =
        preferMembers(
            preferMembers(eligible, peers::isResponsive),
            member -> !suspectedUntilMicros.containsKey(member.incarnation()));
    long minDelayMicros = choices.stream().mapToLong(peers::getWriteDelayMicros).min().orElse(0);
    choices =
        preferMembers(
            choices,
            member -> peers.getWriteDelayMicros(member) < minDelayMicros + DELAY_TOLERANCE_MICROS);
    target = choices.isEmpty() ? null : choices.get(Math.floorMod(rotation++, choices.size()));
    overdue.forEach(this::transmitCopy);
  }

  boolean hasTarget() {
    return target != null;
  }

  private void transmitCopy(Copy copy) {
    if (target != null) {
      copy.peerIncarnation = target.incarnation();
      copy.refused = false;
      copy.retryAtMicros = scheduler.getMonotonicMicros() + copy.timeoutMicros;
      copy.timeoutMicros = Math.min(MAX_TIMEOUT_MICROS, 2 * copy.timeoutMicros);
      peers.sendMessage(target, copy.request);
    }
  }

  private static List<Member> preferMembers(List<Member> members, Predicate<Member> isPreferred) {
    List<Member> preferred = members.stream().filter(isPreferred).toList();
    return preferred.isEmpty() ? members : preferred;
  }
}
