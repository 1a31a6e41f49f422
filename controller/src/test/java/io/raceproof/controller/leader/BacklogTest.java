package io.raceproof.controller.leader;

import static io.raceproof.controller.leader.Samples.createAnomaly;
import static io.raceproof.controller.leader.Samples.createAnomalyAt;
import static io.raceproof.controller.leader.Samples.createWitness;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raceproof.controller.state.StateCommand;
import io.raceproof.protocol.cluster.CandidateSink;
import io.raceproof.protocol.cluster.CollectorHealth;
import io.raceproof.protocol.cluster.CollectorHeartbeat;
import io.raceproof.protocol.cluster.CollectorRegistry;
import io.raceproof.protocol.cluster.FindingStore;
import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.cluster.OfferBacklog;
import io.raceproof.protocol.cluster.OfferDecision;
import io.raceproof.protocol.cluster.PackedCandidate;
import io.raceproof.protocol.cluster.Role;
import io.raceproof.protocol.cluster.WitnessOffer;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.finding.FindingQuery;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.status.ReplayQueueStatus;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.MissingEvidence;
import io.raceproof.protocol.witness.Witness;
import io.raceproof.testsupport.KnownBug;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** More anomalous classes than the replay queue holds. */
class BacklogTest {
  private static final int CLASS_COUNT = 5000;

  private final List<WitnessOffer> offers =
      IntStream.rangeClosed(1, CLASS_COUNT)
          .mapToObj(signature -> new WitnessOffer(createAnomaly(signature), true, 1))
          .toList();
  private TestLeader leader;
  private CandidateSink sink;

  @BeforeEach
  void startLeader() throws IOException {
    leader = new TestLeader();
    sink = leader.getService(CandidateSink.class);
  }

  @Test
  void newBugIsAcceptedAndLeasedAheadOfTheBacklog() throws IOException {
    fillQueue();
    assertThat(getQueue().waiting()).isEqualTo(3584);

    Witness bug = createAnomalyAt(CLASS_COUNT + 1, leader.now);
    assertThat(leader.offerWitness(bug).accepted()).isTrue();
    leader.submitWitness(bug);

    assertThat(leader.leaseJob().decodeCandidate().witness()).isEqualTo(bug);
    assertThat(leader.leaseJob().decodeCandidate().witness().first())
        .isEqualTo(offers.get(0).witness().first());
  }

  @Test
  @KnownBug("unsaved-counts")
  void classesThatExpireAcrossALeaderChangeAreShed() throws IOException {
    sink.offerWitnesses(offers.subList(0, 200));
    int deferredCount = getQueue().deferred();

    leader.startTerm();
    leader.advanceSeconds(120);

    assertThat(getQueue().shed()).isPositive().isEqualTo(deferredCount);
  }

  @Test
  void classThatOccursOnceIsQueuedBeforeItsWitnessExpires() throws IOException {
    fillQueue();
    Witness rare = Samples.moveWitness(createWitness(CLASS_COUNT + 1, 1, Anomaly.NONE), leader.now);
    for (int second = 0; second < 30; second++) {
      assertThat(leader.offerWitness(rare))
          .matches(decision -> !decision.accepted() && decision.untested());
      leader.advanceSeconds(1);
    }

    assertThat(leader.offerWitness(rare).accepted()).isTrue();
    leader.submitWitness(rare);

    assertThat(leader.state.getJobs().listJobs()).anyMatch(job -> job.witness().equals(rare));
  }

  /** The collector that holds the reservation may fail before it submits its candidate. */
  @Test
  void witnessIsKeptWhileItsUntestedClassIsReservedForAnother() throws IOException {
    Witness reserved = createAnomalyAt(1, leader.now);
    Witness other = createAnomalyAt(1, leader.now.minusSeconds(100));
    assertThat(leader.offerWitness(reserved).accepted()).isTrue();

    assertThat(leader.offerWitness(other))
        .matches(decision -> !decision.accepted() && decision.untested());

    leader.submitWitness(reserved);
    assertThat(leader.offerWitness(other).untested()).isFalse();
  }

  @Test
  void overflowTakesNoCapacityFromNewClasses() throws IOException {
    for (WitnessOffer offer : offers) {
      leader.submitWitness(offer.witness());
    }
    leader.startTerm();

    Witness fresh =
        Samples.moveWitness(createWitness(CLASS_COUNT + 1, 1, Anomaly.NONE), leader.now);

    assertThat(getQueue().waiting()).isEqualTo(CLASS_COUNT);
    assertThat(leader.offerWitness(fresh).accepted()).isTrue();
  }

  @Test
  void deferredClassesAreShedWhenTheirOffersStop() throws IOException {
    fillQueue();
    int deferredCount = CLASS_COUNT - getQueue().waiting();
    assertThat(getQueue().deferred()).isEqualTo(deferredCount);
    assertThat(getQueue().shed()).isZero();

    for (int second = 0; second < 120; second++) {
      assertThat(leader.offerWitness(createAnomalyAt(CLASS_COUNT, leader.now)).retained())
          .isFalse();
      leader.advanceSeconds(1);
    }

    assertThat(getQueue().deferred()).isEqualTo(1);
    assertThat(getQueue().shed()).isEqualTo(deferredCount - 1);
    assertThat(leader.getStatus().alerts())
        .anyMatch(alert -> alert.contains("expired without a replay"));

    leader.startTerm();
    assertThat(getQueue().shed()).isEqualTo(deferredCount - 1);
  }

  @Test
  void classesBehindTheBacklogOfACollectorAreDeferredUntilItFails() throws IOException {
    sink.offerWitnesses(offers);
    reportBacklog(new OfferBacklog(0, true, 0), 60);
    reportBacklog(new OfferBacklog(7, false, 0), 60);
    assertThat(getQueue().shed()).isZero();
    assertThat(getQueue().deferred()).isEqualTo(CLASS_COUNT - 128 + 7);

    leader.advanceSeconds(30);

    assertThat(getQueue().shed()).isEqualTo(CLASS_COUNT - 128);
    assertThat(getQueue().deferred()).isZero();
  }

  @Test
  void classesPastTheMaximumDeferralAreShedDuringABacklog() throws IOException {
    sink.offerWitnesses(offers);

    reportBacklog(new OfferBacklog(0, true, 0), OfferDecision.MAX_DEFERRAL.toSeconds() + 30);

    assertThat(getQueue().shed()).isEqualTo(CLASS_COUNT - 128);
  }

  @Test
  void classesThatACollectorDropsAreShedOnce() throws IOException {
    reportBacklog(OfferBacklog.EMPTY, 1);
    reportBacklog(new OfferBacklog(0, false, 5), 10);
    leader.startTerm();
    reportBacklog(new OfferBacklog(0, false, 5), 10);

    assertThat(getQueue().shed()).isEqualTo(5);
  }

  private void reportBacklog(OfferBacklog backlog, long seconds) throws IOException {
    Member collector = new Member("c", 1, Set.of(Role.COLLECTOR), "c", "http://c", "c:1");
    for (int second = 0; second < seconds; second++) {
      leader
          .getService(CollectorRegistry.class)
          .sendHeartbeat(
              new CollectorHeartbeat(
                  collector,
                  0,
                  0,
                  List.of(),
                  List.of(),
                  List.of(),
                  List.of(),
                  new CollectorHealth(Map.of(), 0, backlog, false, false, false),
                  null));
      leader.advanceSeconds(1);
    }
  }

  @Test
  void assembliesAreBoundedForAnomaliesToo() throws IOException {
    List<OfferDecision> decisions = sink.offerWitnesses(offers);

    assertThat(decisions).filteredOn(OfferDecision::accepted).hasSize(128);
    assertThat(decisions).filteredOn(OfferDecision::retained).hasSize(CLASS_COUNT - 128);
  }

  @Test
  void limitOnAssembliesGrowsWithTheCollectors() throws IOException {
    for (int index = 1; index <= 12; index++) {
      String id = "collector-" + index;
      leader.submitCommand(
          new StateCommand.AddCollector(
                  new Member(id, index, Set.of(Role.COLLECTOR), id, "http://" + id, id + ":1"),
                  0,
                  leader.now)
              .encode());
    }

    List<Integer> acceptedCounts = new ArrayList<>();
    for (int round = 0; round < 3; round++) {
      List<Witness> witnesses =
          LongStream.range(0, CLASS_COUNT)
              .mapToObj(
                  index -> Samples.createAnomaly(10_000 * (1L + acceptedCounts.size()) + index))
              .toList();
      int acceptedCount = 0;
      List<OfferDecision> decisions =
          sink.offerWitnesses(
              witnesses.stream().map(witness -> new WitnessOffer(witness, true, 1)).toList());
      for (int index = 0; index < witnesses.size(); index++) {
        if (decisions.get(index).accepted()) {
          leader.submitWitness(witnesses.get(index));
          acceptedCount++;
        }
      }
      acceptedCounts.add(acceptedCount);
    }

    assertThat(acceptedCounts).containsExactly(128, 3 * 128, 3 * 128);
  }

  @Test
  void queueGrowsWithTheSlots() throws IOException {
    for (WitnessOffer offer : offers) {
      leader.submitWitness(Samples.moveWitness(offer.witness(), leader.now));
    }
    Witness ordinary =
        Samples.moveWitness(createWitness(CLASS_COUNT + 1, 1, Anomaly.NONE), leader.now);
    assertThat(leader.offerWitness(ordinary).accepted()).isFalse();

    for (int index = 0; index < 32; index++) {
      leader.reportWorker("worker-" + index, 1);
    }

    assertThat(leader.offerWitness(ordinary).accepted()).isTrue();
  }

  @Test
  void everyIncompleteSignatureGetsItsFindingWithoutARateLimit() throws IOException {
    MissingEvidence gap = new MissingEvidence(MissingEvidence.Cause.GAP, 1, 2, 3, "");
    for (WitnessOffer offer : offers) {
      assertThat(sink.offerWitnesses(List.of(new WitnessOffer(offer.witness(), false, 1))))
          .allMatch(OfferDecision::accepted);
      leader.submitCandidate(
          Samples.createCandidate(offer.witness(), Samples.SERVICE, "build-1", gap));
    }

    assertThat(leader.state.getSignatures().listHistories()).hasSize(CLASS_COUNT);
  }

  @Test
  void repeatedOffersOfManyCollectorsAreLimitedTo2000PerSecond() throws IOException {
    leader.replayWitness(createAnomaly(1), Samples.createConfirmed("cause"));
    List<WitnessOffer> repeats =
        IntStream.range(0, 100_000).mapToObj(index -> offers.get(0)).toList();

    assertThat(
            sink.offerWitnesses(repeats).stream()
                .filter(decision -> decision.retryAfterMillis() < 10_000)
                .count())
        .isBetween(19_000L, 20_000L);
  }

  @Test
  void largeCandidatesFillTheQueueSoonerAndAreThenIncompleteWithoutAFailure() throws IOException {
    Bytes traces = Bytes.wrap(new byte[PackedCandidate.MAX_COMPRESSED_BYTES]);
    for (WitnessOffer offer : offers.subList(0, 514)) {
      PackedCandidate small =
          PackedCandidate.of(Samples.createCandidate(offer.witness(), Samples.SERVICE, "build-1"));
      sink.submitCandidate(
          new PackedCandidate(small.witness(), small.conflict(), List.of(), traces));
      leader.log.clear();
    }

    assertThat(getQueue().waiting()).isEqualTo(512);
    assertThat(getQueue().deferred()).isEqualTo(2);
    assertThat(
            leader
                .getService(FindingStore.class)
                .listFindings(FindingQuery.ofState(FindingState.INCOMPLETE))
                .findings())
        .hasSize(2)
        .allMatch(finding -> finding.reason().contains("overflow"));
  }

  @Test
  void stalledLeaderRefusesOffersInsteadOfQueueingThem()
      throws InterruptedException, ExecutionException {
    ExecutorService collectors = Executors.newCachedThreadPool();
    try {
      CompletionService<OfferDecision> replies = new ExecutorCompletionService<>(collectors);
      RequestQueue queue = leader.getService(BulkQueues.class).offers();
      leader.state.getLock().lock();
      try {
        for (WitnessOffer offer : offers.subList(0, 3)) {
          var unused =
              replies.submit(() -> queue.runRequest(() -> leader.offerWitness(offer.witness())));
        }
        assertThatThrownBy(replies.poll(1, TimeUnit.MINUTES)::get)
            .hasMessageContaining("the leader is overloaded");
      } finally {
        leader.state.getLock().unlock();
      }
      assertThat(replies.take().get().accepted()).isTrue();
    } finally {
      collectors.shutdownNow();
    }
  }

  /**
   * Offers a new occurrence of every class once per second, and submits the accepted ones. No job
   * completes.
   */
  private void fillQueue() throws IOException {
    for (int second = 0; second < 45; second++) {
      List<WitnessOffer> remaining =
          offers.subList(getQueue().waiting(), CLASS_COUNT).stream()
              .map(
                  offer ->
                      new WitnessOffer(Samples.moveWitness(offer.witness(), leader.now), true, 1))
              .toList();
      List<OfferDecision> decisions = sink.offerWitnesses(remaining);
      for (int index = 0; index < remaining.size(); index++) {
        if (decisions.get(index).accepted()) {
          leader.submitWitness(remaining.get(index).witness());
        }
      }
      leader.advanceSeconds(1);
    }
  }

  private ReplayQueueStatus getQueue() throws IOException {
    return leader.getStatus().replayQueue();
  }
}
