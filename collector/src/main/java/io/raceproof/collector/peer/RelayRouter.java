package io.raceproof.collector.peer;

import io.raceproof.collector.platform.Scheduler;
import io.raceproof.protocol.cluster.ClusterMap;
import io.raceproof.protocol.cluster.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends messages through a third collector while the direct link to a peer is silent in either
 * direction. Both ends of such a link stay in the map, and analysis needs every pair of members.
 * Confined to the collector's thread.
 */
public final class RelayRouter implements PeerNetwork {
  private static final long SILENCE_MICROS = 1_500_000;

  /** The relay changes this often, because its own link to the target may have failed too. */
  private static final long ROTATION_MICROS = 700_000;

  private static final class Link {
    long lastReceivedMicros;
    long relayUntilMicros;

    Link(long nowMicros) {
      lastReceivedMicros = nowMicros;
      relayUntilMicros = nowMicros;
    }
  }

  private final Member self;
  private final PeerNetwork network;
  private final Scheduler scheduler;
  private final BiConsumer<Member, PeerMessage> handler;
  private final Map<Long, Link> links = new HashMap<>();
  private ClusterMap map = ClusterMap.EMPTY;

  /** {@code handler} gets each message for {@code self} with its original sender. */
  public RelayRouter(
      Member self,
      PeerNetwork network,
      Scheduler scheduler,
      BiConsumer<Member, PeerMessage> handler) {
    this.self = self;
    this.network = network;
    this.scheduler = scheduler;
    this.handler = handler;
  }

  public void setMap(ClusterMap newMap) {
    // A backlog would congest an ejected collector's link for long after its ejection.
    for (Member member : map.collectors()) {
      if (newMap.findCollector(member.incarnation()).isEmpty()
          || newMap.findCollector(self.incarnation()).isEmpty()) {
        network.discardMessages(member);
      }
    }
    map = newMap;
    links.keySet().removeIf(incarnation -> map.findCollector(incarnation).isEmpty());
    for (Member member : map.collectors()) {
      if (member.incarnation() != self.incarnation()) {
        links.putIfAbsent(member.incarnation(), new Link(scheduler.getMonotonicMicros()));
      }
    }
  }

  @Override
  public void sendMessage(Member receiver, PeerMessage message) {
    if (receiver.incarnation() == self.incarnation()) {
      scheduler.scheduleTask(0, () -> handler.accept(self, message));
      return;
    }

    Link link = links.get(receiver.incarnation());
    // Members accept relayed messages only from members.
    if (link != null && !isHealthy(link) && map.findCollector(self.incarnation()).isPresent()) {
      Member relay = findRelay();
      if (relay != null) {
        network.sendMessage(
            relay,
            new PeerMessage.Relayed(
                self.incarnation(), receiver.incarnation(), isSilent(link), message));
        // Progress also goes directly, so that the receiver notices when the link recovers.
        if (!(message instanceof PeerMessage.Progress)) {
          return;
        }
      }
    }
    network.sendMessage(receiver, message);
  }

  public void receiveMessage(Member sender, PeerMessage message) {
    long now = scheduler.getMonotonicMicros();
    Link link = links.get(sender.incarnation());
    if (link != null) {
      link.lastReceivedMicros = now;
    }

    if (!(message instanceof PeerMessage.Relayed relayed)) {
      handler.accept(sender, message);
    } else if (relayed.targetIncarnation() != self.incarnation()) {
      map.findCollector(relayed.targetIncarnation())
          .ifPresent(target -> network.sendMessage(target, relayed));
    } else {
      Link sourceLink = links.get(relayed.sourceIncarnation());
      if (sourceLink != null && relayed.targetSilent()) {
        sourceLink.relayUntilMicros = now + SILENCE_MICROS;
      }
      map.findCollector(relayed.sourceIncarnation())
          .ifPresent(source -> handler.accept(source, relayed.message()));
    }
  }

  private @Nullable Member findRelay() {
    List<Member> relays =
        map.collectors().stream()
            .filter(
                member -> {
                  Link link = links.get(member.incarnation());
                  return link != null && isHealthy(link);
                })
            .toList();
    long rotation = self.incarnation() + scheduler.getMonotonicMicros() / ROTATION_MICROS;
    return relays.isEmpty() ? null : relays.get(Math.floorMod(rotation, relays.size()));
  }

  private boolean isSilent(Link link) {
    return scheduler.getMonotonicMicros() - link.lastReceivedMicros > SILENCE_MICROS;
  }

  private boolean isHealthy(Link link) {
    return !isSilent(link) && scheduler.getMonotonicMicros() >= link.relayUntilMicros;
  }
}
