package io.raceproof.collector.window;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.collector.peer.ClusterClock;
import io.raceproof.collector.peer.PeerMessage;
import io.raceproof.collector.peer.Peers;
import io.raceproof.collector.platform.Scheduler;
import io.raceproof.collector.platform.Worker;
import io.raceproof.protocol.cluster.ClusterMap;
import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.cluster.Role;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class EmitterOwnerTest implements Scheduler, Worker {
  private static final long SECOND = 1_000_000;
  private static final List<Member> MEMBERS =
      IntStream.rangeClosed(1, 36)
          .mapToObj(id -> new Member("c" + id, id, Set.of(Role.COLLECTOR), "c" + id, "", "c" + id))
          .toList();

  private final List<PeerMessage.CoverageReply> replies = new ArrayList<>();
  private final Deque<Runnable> tasks = new ArrayDeque<>();
  private final Peers peers =
      new Peers(
          MEMBERS.get(0),
          (receiver, message) -> replies.add((PeerMessage.CoverageReply) message),
          new ClusterClock(this));
  private final EmitterOwner owner = new EmitterOwner(peers, this, 15 * SECOND);

  @BeforeEach
  void installMap() {
    peers.setMap(ClusterMap.EMPTY.rebalancePartitions(MEMBERS, Set.of()));
  }

  @Test
  void requestsOfAllPeersShareTwoComputations() {
    for (Member member : MEMBERS) {
      owner.handleRequest(
          member,
          new PeerMessage.CoverageRequest(peers.getEpoch(), (37 - member.incarnation()) * SECOND));
    }
    assertThat(replies).isEmpty();

    tasks.remove().run();
    tasks.remove().run();

    assertThat(tasks).isEmpty();
    assertThat(replies).hasSize(MEMBERS.size());
    assertThat(replies.subList(1, replies.size()))
        .allSatisfy(reply -> assertThat(reply).isSameAs(replies.get(1)));
    assertThat(replies.get(1).decodeView().coverage().fromMicros()).isEqualTo(SECOND);
  }

  @Test
  void viewOfAnEarlierEpochIsNotSent() {
    owner.handleRequest(MEMBERS.get(1), new PeerMessage.CoverageRequest(peers.getEpoch(), 0));
    peers.setMap(peers.getMap().rebalancePartitions(MEMBERS.subList(0, 35), Set.of()));
    owner.startEpoch();
    owner.handleRequest(MEMBERS.get(1), new PeerMessage.CoverageRequest(peers.getEpoch(), 0));

    tasks.remove().run();
    tasks.remove().run();

    assertThat(replies).map(PeerMessage.CoverageReply::epoch).containsExactly(peers.getEpoch());
  }

  @Override
  public <T> void submitTask(
      Callable<T> task, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
    tasks.add(
        () -> {
          try {
            onSuccess.accept(task.call());
          } catch (Exception e) {
            throw new AssertionError(e);
          }
        });
  }

  @Override
  public long getWallMicros() {
    return 100 * SECOND;
  }

  @Override
  public long getMonotonicMicros() {
    return 0;
  }

  @Override
  public void scheduleTask(long delayMicros, Runnable task) {}
}
