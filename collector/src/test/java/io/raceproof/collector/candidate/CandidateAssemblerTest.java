package io.raceproof.collector.candidate;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.analysis.window.Coverage;
import io.raceproof.analysis.window.WindowView;
import io.raceproof.collector.CollectorSettings;
import io.raceproof.collector.lookup.LookupClient;
import io.raceproof.collector.peer.ClusterClock;
import io.raceproof.collector.peer.PeerMessage;
import io.raceproof.collector.peer.Peers;
import io.raceproof.collector.platform.Platform;
import io.raceproof.collector.platform.Scheduler;
import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.cluster.ClusterMap;
import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.cluster.Role;
import io.raceproof.protocol.cluster.WitnessOffer;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.event.TaskState;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.SampleGroups;
import io.raceproof.protocol.witness.Signature;
import io.raceproof.protocol.witness.Witness;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CandidateAssemblerTest implements Scheduler {
  private static final long SECOND = 1_000_000;
  private static final Member HOLDER = new Member("a", 1, Set.of(Role.COLLECTOR), "a", "", "a");

  private final Queue<PeerMessage> requests = new ArrayDeque<>();
  private long nowMicros = SECOND;

  private LookupClient lookups;
  private CandidateAssembler assembler;

  @BeforeEach
  void createAssembler() {
    Peers peers =
        new Peers(HOLDER, (receiver, message) -> requests.add(message), new ClusterClock(this));
    peers.setMap(ClusterMap.EMPTY.rebalancePartitions(List.of(HOLDER), Set.of()));
    lookups = new LookupClient(peers, this);
    WindowView view = new WindowView(new Coverage(0, 20 * SECOND, List.of()), 0);
    assembler =
        new CandidateAssembler(
            new Platform(this, name -> null, null, null, null, null),
            lookups,
            () -> view,
            (offer, missing) -> {},
            gap -> {});
  }

  @Test
  void earlierTurnPrecedesRecentlyAcceptedAssemblies() {
    for (int traceId = 1; traceId <= 20; traceId++) {
      assembler.addAssembly(createAssembly(traceId), PatternTurns.MAX_TURN);
    }
    nowMicros += SECOND;
    assembler.addAssembly(createAssembly(100), 0);
    assembler.startLookups();

    assertThat(((PeerMessage.LookupRequest) requests.remove()).keys().get(0).id()).isEqualTo(100);
  }

  @Test
  void secondLookupOfARunningRequestPrecedesLaterAssemblies() {
    for (int traceId = 1; traceId <= 20; traceId++) {
      assembler.addAssembly(createAssembly(traceId), 0);
    }
    assembler.startLookups();

    List<Long> requestedTraceIds = new ArrayList<>();
    for (int addedTraceId = 21; addedTraceId <= 60; addedTraceId++) {
      nowMicros += SECOND;
      assembler.addAssembly(createAssembly(addedTraceId), 0);
      var request = (PeerMessage.LookupRequest) requests.remove();
      long traceId = request.keys().get(0).id();
      requestedTraceIds.add(traceId);
      lookups.handleReply(
          HOLDER,
          new PeerMessage.LookupReply(
              request.epoch(),
              request.requestId(),
              false,
              List.of(createCommand(traceId)),
              List.of(),
              List.of()));
    }

    assertThat(requestedTraceIds).containsSubsequence(1L, 20L, 1L, 30L);
  }

  @Test
  void expeditedAssembliesStartWhileABacklogUsesAllLookups() {
    for (int traceId = 1; traceId <= 200; traceId++) {
      assembler.addAssembly(createAssembly(traceId), 0);
    }
    assembler.startLookups();
    requests.clear();
    nowMicros += 20 * SECOND;
    for (int traceId = 1001; traceId <= 1003; traceId++) {
      assembler.addExpeditedAssembly(createAssembly(traceId), PatternTurns.MAX_TURN);
    }
    assembler.startLookups();
    assembler.startLookups();

    assertThat(requests)
        .extracting(request -> ((PeerMessage.LookupRequest) request).keys().get(0).id())
        .containsExactly(1001L, 1002L);
  }

  @Test
  void unsampledAnomalyHasLookupsBesideABacklogOfSampledOnes() {
    addSampledBacklog();
    assembler.startLookups();
    requests.clear();

    assembler.addExpeditedAssembly(createAssembly(1000), PatternTurns.MAX_TURN);
    assembler.startLookups();

    assertThat(requests)
        .extracting(request -> ((PeerMessage.LookupRequest) request).keys().get(0).id())
        .containsExactly(1000L);
  }

  @Test
  void unsampledAnomalyPrecedesOlderSampledOnes() {
    addSampledBacklog();
    nowMicros += 10 * SECOND;

    assembler.addExpeditedAssembly(createAssembly(1000), PatternTurns.MAX_TURN);
    assembler.startLookups();

    assertThat(((PeerMessage.LookupRequest) requests.remove()).keys().get(0).id()).isEqualTo(1000);
  }

  private void addSampledBacklog() {
    for (long traceId = 1; traceId <= 20; traceId++) {
      assembler.addExpeditedAssembly(
          createAssembly(traceId, new SampleGroups(List.of(traceId), List.of(traceId))), 0);
    }
  }

  private static CandidateAssembly createAssembly(long traceId) {
    return createAssembly(traceId, null);
  }

  private static CandidateAssembly createAssembly(long traceId, @Nullable SampleGroups groups) {
    EventId access = new EventId(traceId, StepPath.of(1));
    Witness witness =
        new Witness(
            Signature.of(1, 1, 2),
            0,
            Anomaly.NONE,
            0,
            access,
            access,
            List.of(),
            10 * SECOND,
            10 * SECOND);
    return new CandidateAssembly(
        new WitnessOffer(witness.withSampleGroups(groups), true, 1),
        CollectorSettings.DEFAULT,
        new ConsumerDirectory());
  }

  /** Returns the only event so far of a request that has not ended. */
  private static Event createCommand(long traceId) {
    return new Event(
        EventKind.COMMAND,
        new Origin(1, "inventory", "pod", "build"),
        Site.of("inventory", "POST /reserve", List.of()),
        new Position(traceId, Label.of(1), 10 * SECOND, 10 * SECOND, 10 * SECOND),
        new TaskState(1, false, 0, 0),
        new Operation(Protocol.REDIS, "redis", Bytes.EMPTY, Bytes.EMPTY, Completion.REPLIED),
        List.of(),
        List.of());
  }

  @Override
  public long getWallMicros() {
    return nowMicros;
  }

  @Override
  public long getMonotonicMicros() {
    return nowMicros;
  }

  @Override
  public void scheduleTask(long delayMicros, Runnable task) {}
}
