package io.raceproof.controller.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.raceproof.controller.state.EpochMicros;
import io.raceproof.protocol.cluster.CandidateSink;
import io.raceproof.protocol.cluster.ClusterMap;
import io.raceproof.protocol.cluster.CollectorHealth;
import io.raceproof.protocol.cluster.CollectorHeartbeat;
import io.raceproof.protocol.cluster.CollectorRegistry;
import io.raceproof.protocol.cluster.CollectorStatus;
import io.raceproof.protocol.cluster.EmitterRegistration;
import io.raceproof.protocol.cluster.HeartbeatReply;
import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.cluster.NodeRegistry;
import io.raceproof.protocol.cluster.NodeReport;
import io.raceproof.protocol.cluster.OfferDecision;
import io.raceproof.protocol.cluster.Role;
import io.raceproof.protocol.cluster.WitnessOffer;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.status.NodeStatus;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.SampleGroups;
import io.raceproof.protocol.witness.Witness;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What a leader does while it is slow, and while others wait for it. */
class LeaderLoadTest {
  private static final Member FIRST = createCollector("first", 1);
  private static final Member SECOND = createCollector("second", 2);

  private final TestLeader leader = new TestLeader();
  private long nextSignature = 1;

  @Test
  void slowStorageReducesTheAcceptedOffersUntilItIsPromptAgain() throws IOException {
    leader.beforeCommit = () -> leader.now = leader.now.plusMillis(600);
    assertThat(storeAcceptedCandidates()).isEqualTo(128);

    leader.beforeCommit = () -> {};
    assertThat(storeAcceptedCandidates()).isEqualTo(16);

    leader.advanceSeconds(30);
    storeAcceptedCandidates();
    storeAcceptedCandidates();
    assertThat(storeAcceptedCandidates()).isEqualTo(128);
  }

  @Test
  void deferredAnomalyDoesNotWaitForTheRetriesOfHarmlessClasses() throws IOException {
    List<Witness> anomalies = createWitnesses(400, Anomaly.OVERWRITTEN_READ);
    offerWitnesses(anomalies);
    leader.advanceSeconds(16);
    List<OfferDecision> harmless = offerWitnesses(createWitnesses(20_000, Anomaly.NONE));

    List<OfferDecision> repeated = offerWitnesses(anomalies.subList(128, 400));

    assertThat(harmless.get(19_999).retryAfterMillis()).isGreaterThan(9000);
    assertThat(repeated).filteredOn(OfferDecision::accepted).hasSize(128);
    assertThat(repeated).allMatch(decision -> decision.retryAfterMillis() <= 1000);
  }

  @Test
  void singleSlowCandidatesDoNotReduceTheAcceptedOffers() throws IOException {
    AtomicInteger commitCount = new AtomicInteger();
    leader.beforeCommit =
        () -> leader.now = leader.now.plusMillis(commitCount.incrementAndGet() % 8 == 0 ? 1200 : 0);

    assertThat(storeAcceptedCandidates()).isEqualTo(128);
    assertThat(storeAcceptedCandidates()).isEqualTo(128);
  }

  @Test
  void staleCheckIsAcceptedAmongAnyNumberOfNewCacheFills() throws IOException {
    List<Witness> fills =
        createWitnesses(1000, Anomaly.OVERWRITTEN_READ).stream()
            .map(
                fill ->
                    fill.withSampleGroups(
                        new SampleGroups(List.of(nextSignature++), List.of(nextSignature++))))
            .toList();
    assertThat(offerWitnesses(fills)).filteredOn(OfferDecision::accepted).hasSize(128);

    assertThat(offerWitnesses(createWitnesses(10, Anomaly.OVERWRITTEN_READ)))
        .allMatch(OfferDecision::accepted);
  }

  @Test
  void secondWitnessOfAStaleCheckDoesNotWaitForTheRetriesOfHarmlessClasses() throws IOException {
    Witness first = createWitnesses(1, Anomaly.OVERWRITTEN_READ).get(0);
    leader.offerWitness(first);
    offerWitnesses(createWitnesses(20_000, Anomaly.NONE));

    OfferDecision second =
        leader.offerWitness(Samples.moveWitness(first, leader.now.plusMillis(1)));

    assertThat(second.accepted()).isFalse();
    assertThat(second.retryAfterMillis()).isEqualTo(1000);
  }

  private List<Witness> createWitnesses(int count, Anomaly anomaly) {
    return Stream.generate(
            () ->
                Samples.moveWitness(Samples.createWitness(nextSignature++, 1, anomaly), leader.now))
        .limit(count)
        .toList();
  }

  private List<OfferDecision> offerWitnesses(List<Witness> witnesses) throws IOException {
    return leader
        .getService(CandidateSink.class)
        .offerWitnesses(
            witnesses.stream().map(witness -> new WitnessOffer(witness, true, 1)).toList());
  }

  @Test
  void heartbeatPrecedesTheRequestsThatAlreadyWaitForTheLock() throws Exception {
    sendHeartbeat(FIRST, null, List.of(), null);
    AtomicInteger finishedCount = new AtomicInteger();
    StateAccess access = new StateAccess(leader, leader.state, leader.blobs, () -> leader.now);
    Future<Integer> heartbeat;
    leader.state.getLock().lock();
    try {
      for (int index = 0; index < 20; index++) {
        var unused =
            startBlocked(() -> access.callLocked(state -> finishedCount.incrementAndGet()));
      }
      heartbeat = startBlocked(() -> access.readWithPriority(state -> finishedCount.get()));
    } finally {
      leader.state.getLock().unlock();
    }

    assertThat(heartbeat.get()).isEqualTo(1);
  }

  @Test
  void collectorThatWaitsForItsReplyIsNotExpired() throws Exception {
    sendHeartbeat(FIRST, null, List.of(), null);
    sendHeartbeat(SECOND, null, List.of(), null);
    Semaphore commit = blockNextCommit();
    Future<HeartbeatReply> reply =
        startBlocked(() -> sendHeartbeat(SECOND, null, List.of(createEmitter(1)), null));
    await().until(commit::hasQueuedThreads);
    for (int second = 0; second < 4; second++) {
      leader.advanceSeconds(1);
      sendHeartbeat(FIRST, null, List.of(), null);
    }
    commit.release();

    assertThat(reply.get().assignment().map().collectors()).containsExactly(FIRST, SECOND);
  }

  @Test
  void countsAreSavedWhileAReviewWaits() throws Exception {
    offerWitnesses(createWitnesses(100, Anomaly.NONE));
    sendHeartbeat(FIRST, null, List.of(), createStatus(leader.now.getEpochSecond()));
    leader.now = leader.now.plusSeconds(5);
    Semaphore commit = blockNextCommit();
    Future<Boolean> review =
        startBlocked(
            () -> {
              leader.getServices().runReviews();
              return true;
            });
    await().until(commit::hasQueuedThreads);

    leader.getServices().runMaintenance();

    assertThat(leader.state.getMembership().getWindowCounts()).isNotEmpty();
    commit.release();
    review.get();
  }

  @Test
  void repeatedFirstHeartbeatAddsItsCollectorOnce() throws Exception {
    int commandCount = leader.log.size();
    Semaphore commit = blockNextCommit();
    Future<HeartbeatReply> original =
        startBlocked(() -> sendHeartbeat(FIRST, null, List.of(), null));
    await().until(commit::hasQueuedThreads);
    Future<HeartbeatReply> repeated =
        startBlocked(() -> sendHeartbeat(FIRST, null, List.of(), null));
    commit.release();

    assertThat(repeated.get()).isEqualTo(original.get());
    assertThat(leader.log).hasSize(commandCount + 1);
  }

  @Test
  void onlyTheCollectorsThatAnEmitterConcernsGetTheirAssignmentAgain() throws IOException {
    List<Member> collectors =
        LongStream.rangeClosed(1, 12)
            .mapToObj(index -> createCollector("c" + index, index))
            .toList();
    for (Member collector : collectors) {
      sendHeartbeat(collector, null, List.of(), null);
    }
    List<HeartbeatReply> held = new ArrayList<>();
    for (Member collector : collectors) {
      held.add(sendHeartbeat(collector, null, List.of(), null));
    }
    sendHeartbeat(collectors.get(0), null, List.of(createEmitter(1)), null);

    int sentCount = 0;
    for (int index = 1; index < collectors.size(); index++) {
      HeartbeatReply reply = sendHeartbeat(collectors.get(index), held.get(index), List.of(), null);
      HeartbeatReply.Assignment current =
          sendHeartbeat(collectors.get(index), null, List.of(), null).assignment();
      boolean concerned = !current.roster().isEmpty() || !current.probes().isEmpty();
      assertThat(reply.assignment()).isEqualTo(concerned ? current : null);
      sentCount += concerned ? 1 : 0;
    }
    assertThat(sentCount).isBetween(2, 4);
  }

  @Test
  void newLeaderSendsTheAssignmentAlthoughItsVersionIsKnown() throws IOException {
    HeartbeatReply held = sendHeartbeat(FIRST, null, List.of(), null);
    assertThat(sendHeartbeat(FIRST, held, List.of(), null).assignment()).isNull();

    leader.startTerm();

    assertThat(sendHeartbeat(FIRST, held, List.of(), null).assignment())
        .isEqualTo(held.assignment());
  }

  @Test
  void statusAlertsWhileNoWindowIsDecided() throws IOException {
    long decidedSecond = leader.now.getEpochSecond();
    for (int second = 0; second < 30; second++) {
      leader.advanceSeconds(1);
      sendHeartbeat(FIRST, null, List.of(), createStatus(decidedSecond));
    }
    assertThat(leader.getStatus().alerts())
        .anyMatch(alert -> alert.startsWith("The windows of the last 29 s are undecided"));

    sendHeartbeat(FIRST, null, List.of(), createStatus(leader.now.getEpochSecond() - 3));
    assertThat(leader.getStatus().alerts()).noneMatch(alert -> alert.contains("undecided"));
  }

  @Test
  void decidedSecondsOutlastTheirLeader() throws IOException {
    for (int second = 0; second < 130; second++) {
      sendHeartbeat(FIRST, null, List.of(), createStatus(leader.now.getEpochSecond()));
      leader.advanceSeconds(1);
    }
    List<CollectorStatus.WindowSecond> expected = leader.getStatus().windows().recentSeconds();

    leader.startTerm();

    assertThat(leader.getStatus().windows().recentSeconds()).hasSize(120).isEqualTo(expected);
  }

  @Test
  void repeatedHeartbeatDoesNotSetTheClusterTimeBack() throws IOException {
    CollectorStatus base = createStatus(leader.now.getEpochSecond());
    CollectorStatus status =
        new CollectorStatus(
            base.ingestion(),
            base.windows(),
            List.of(),
            Map.of(),
            List.of(),
            List.of(),
            false,
            EpochMicros.of(leader.now),
            List.of(),
            null,
            List.of());
    for (int attempt = 0; attempt < 15; attempt++) {
      sendHeartbeat(FIRST, null, List.of(), status);
      leader.advanceSeconds(2);
    }

    assertThat(leader.getStatus().alerts()).anyMatch(alert -> alert.contains("last 29 s"));
  }

  @Test
  void alertOnWindowsOutlastsTheCollectorsThatReportedThem() throws IOException {
    sendHeartbeat(FIRST, null, List.of(), createStatus(leader.now.getEpochSecond()));
    leader.advanceSeconds(30);
    sendHeartbeat(SECOND, null, List.of(), null);

    assertThat(leader.getStatus().alerts()).anyMatch(alert -> alert.contains("undecided"));
  }

  @Test
  void collectorThatSendsHeartbeatsIsUpWithoutANewReport() throws IOException {
    reportNode(FIRST);
    for (int second = 0; second < 10; second++) {
      leader.advanceSeconds(1);
      sendHeartbeat(FIRST, null, List.of(), null);
    }

    assertThat(getState(FIRST)).isEqualTo(NodeStatus.State.UP);
  }

  @Test
  void stalledLeaderWaitsForReportsBeforeItCallsANodeDown() throws IOException {
    leader.advanceSeconds(10);
    reportNode(FIRST);

    leader.now = leader.now.plusSeconds(10);
    assertThat(getState(FIRST)).isEqualTo(NodeStatus.State.UNKNOWN);
    leader.advanceSeconds(3);
    assertThat(getState(FIRST)).isEqualTo(NodeStatus.State.UNKNOWN);
    leader.advanceSeconds(2);
    assertThat(getState(FIRST)).isEqualTo(NodeStatus.State.DOWN);
  }

  /** Offers 200 new anomalies, submits the accepted ones and returns their number. */
  private int storeAcceptedCandidates() throws IOException {
    List<Witness> accepted = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      Witness witness = Samples.createAnomalyAt(nextSignature++, leader.now);
      if (leader.offerWitness(witness).accepted()) {
        accepted.add(witness);
      }
    }
    for (Witness witness : accepted) {
      leader.submitWitness(witness);
    }
    return accepted.size();
  }

  private Semaphore blockNextCommit() {
    Semaphore commit = new Semaphore(0);
    leader.beforeCommit =
        () -> {
          leader.beforeCommit = () -> {};
          commit.acquireUninterruptibly();
        };
    return commit;
  }

  /** Returns once {@code call} waits or has ended. */
  private static <T> Future<T> startBlocked(Callable<T> call) {
    FutureTask<T> task = new FutureTask<>(call);
    Thread thread = new Thread(task);
    thread.setDaemon(true);
    thread.start();
    await()
        .pollInterval(Duration.ofMillis(1))
        .until(() -> task.isDone() || thread.getState() == Thread.State.WAITING);
    return task;
  }

  private NodeStatus.State getState(Member member) throws IOException {
    return leader.getStatus().findNode(member.id()).orElseThrow().state();
  }

  private void reportNode(Member member) throws IOException {
    leader
        .getService(NodeRegistry.class)
        .reportNode(new NodeReport(member, 1, null, false, false, 0, 0));
  }

  /** {@code held} is the reply whose assignment the collector has. */
  private HeartbeatReply sendHeartbeat(
      Member member,
      @Nullable HeartbeatReply held,
      List<EmitterRegistration> registrations,
      @Nullable CollectorStatus status)
      throws IOException {
    return leader
        .getService(CollectorRegistry.class)
        .sendHeartbeat(
            new CollectorHeartbeat(
                member,
                held == null ? 0 : held.assignment().map().epoch(),
                held == null ? -1 : held.assignment().rosterVersion(),
                registrations,
                List.of(),
                List.of(),
                List.of(),
                CollectorHealth.NORMAL,
                status,
                held == null ? 0 : held.leaderId()));
  }

  private static CollectorStatus createStatus(long decidedSecond) {
    int partitionCount = ClusterMap.PARTITION_COUNT;
    return new CollectorStatus(
        new CollectorStatus.Ingestion(0, 0, 0, 0, 0, 0, false, "", 0, 0L),
        new CollectorStatus.Windows(
            partitionCount,
            partitionCount,
            0,
            List.of(new CollectorStatus.WindowSecond(decidedSecond, partitionCount, 0))),
        List.of(),
        Map.of(),
        List.of(),
        List.of(),
        false);
  }

  private EmitterRegistration createEmitter(long emitterId) {
    return new EmitterRegistration(
        new Origin(emitterId, Samples.SERVICE, "pod", "build-1"), EpochMicros.of(leader.now), "");
  }

  private static Member createCollector(String id, long incarnation) {
    return new Member(id, incarnation, Set.of(Role.COLLECTOR), id, "http://" + id, id + ":7450");
  }
}
