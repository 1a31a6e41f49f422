package io.raceproof.controller.leader;

import static io.raceproof.controller.leader.Samples.REFUTED;
import static io.raceproof.controller.leader.Samples.createAnomaly;
import static io.raceproof.controller.leader.Samples.createWitness;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.cluster.FindingStore;
import io.raceproof.protocol.cluster.OfferDecision;
import io.raceproof.protocol.cluster.ReplayInputs;
import io.raceproof.protocol.cluster.ReplayJob;
import io.raceproof.protocol.cluster.ReplayQueue;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.Signature;
import io.raceproof.protocol.witness.Witness;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReplaySchedulingTest {
  private TestLeader leader;

  @BeforeEach
  void startLeader() throws IOException {
    leader = new TestLeader();
    leader.reportWorker(TestLeader.WORKER, 1);
  }

  @Test
  void anomalyIsAdmittedAndLeasedFirstAmongThousandsOfBenignSignatures() throws IOException {
    for (int signature = 1; signature <= 3500; signature++) {
      Witness witness = Samples.moveWitness(createWitness(signature, 1, Anomaly.NONE), leader.now);
      if (leader.offerWitness(witness).accepted()) {
        leader.submitWitness(witness);
      }
    }
    assertThat(leader.getStatus().replayQueue().waiting()).isEqualTo(3072);
    assertThat(leader.getStatus().replayQueue().deferred()).isEqualTo(3500 - 3072);

    // The collector no longer has a witness that it submits.
    leader.submitWitness(Samples.moveWitness(createWitness(8000, 1, Anomaly.NONE), leader.now));
    assertThat(leader.getStatus().replayQueue().waiting()).isEqualTo(3073);
    assertThat(leader.getStatus().replayQueue().deferred()).isEqualTo(3500 - 3072);

    Witness anomaly = Samples.createAnomalyAt(9000, leader.now);
    assertThat(leader.offerWitness(anomaly).accepted()).isTrue();
    leader.submitWitness(anomaly);
    ReplayJob running = leader.leaseJob();
    assertThat(running.decodeCandidate().witness()).isEqualTo(anomaly);

    Witness repeat = createAnomaly(9000);
    leader.submitWitness(repeat);
    assertThat(leaseOneRotation()).doesNotContain(repeat);
    leader.completeJob(running, REFUTED);
    assertThat(leaseOneRotation()).contains(repeat);
  }

  @Test
  void decisionDatesTheFirstOfferOfItsClass() throws IOException {
    assertThat(leader.offerWitness(createAnomaly(1)).classAgeMillis()).isZero();
    leader.replayWitness(createAnomaly(1), REFUTED);
    leader.advanceSeconds(70);

    assertThat(leader.offerWitness(createAnomaly(1)).classAgeMillis()).isEqualTo(70_000);
  }

  @Test
  void onlyNewAnomaliesPassTheLimitOnAssemblies() throws IOException {
    for (int signature = 1; signature <= 64; signature++) {
      assertThat(leader.offerWitness(createWitness(signature, 1, Anomaly.NONE)).accepted())
          .isTrue();
    }
    Witness deferred = createWitness(65, 1, Anomaly.NONE);
    assertThat(leader.offerWitness(deferred).accepted()).isFalse();
    assertThat(leader.offerWitness(createAnomaly(66)).accepted()).isTrue();

    leader.advanceSeconds(5);
    assertThat(leader.offerWitness(deferred).accepted()).isTrue();
  }

  @Test
  void jobsOfDeepTracesUseEverySlot() throws IOException {
    submitLargeCandidate(createWitness(1, 1, Anomaly.NONE));
    submitLargeCandidate(createWitness(2, 1, Anomaly.NONE));

    assertThat(List.of(leaseWitness(), leaseWitness())).doesNotHaveDuplicates();
  }

  private List<Witness> leaseOneRotation() throws IOException {
    List<Witness> witnesses = new ArrayList<>();
    while (witnesses.size() < 4) {
      witnesses.add(leaseWitness());
    }
    return witnesses;
  }

  private void submitLargeCandidate(Witness witness) throws IOException {
    var traces =
        IntStream.range(0, 20)
            .mapToObj(index -> Samples.createCandidate(witness, "service-" + index, "build-1"))
            .flatMap(candidate -> candidate.traces().stream())
            .toList();
    leader.submitCandidate(new Candidate(witness, traces, List.of()));
  }

  @Test
  void refutedClassBacksOffButANewClassIsAdmittedAtOnce() throws IOException {
    leader.replayWitness(createWitness(1, 1, Anomaly.NONE), REFUTED);
    assertThat(leader.offerWitness(createWitness(1, 1, Anomaly.NONE)))
        .isEqualTo(new OfferDecision(false, 2000));
    leader.replayWitness(createWitness(1, 1, Anomaly.NONE), REFUTED);
    assertThat(leader.offerWitness(createWitness(1, 1, Anomaly.NONE)))
        .isEqualTo(new OfferDecision(false, 4000));

    assertThat(leader.offerWitness(createWitness(1, 2, Anomaly.NONE)).accepted()).isTrue();
    assertThat(leader.offerWitness(createWitness(1, 1, Anomaly.SHARED_CHECK)).accepted()).isTrue();
  }

  @Test
  void idleSandboxesResampleSooner() throws IOException {
    leader.replayWitness(createWitness(1, 1, Anomaly.NONE), REFUTED);
    leader.submitWitness(createAnomaly(2));
    leader.submitWitness(createAnomaly(3));
    leader.advanceSeconds(2);
    assertThat(leader.offerWitness(createWitness(1, 1, Anomaly.NONE)).accepted()).isFalse();

    leader.completeJob(leader.leaseJob(), REFUTED);

    assertThat(leader.offerWitness(createWitness(1, 1, Anomaly.NONE)).accepted()).isTrue();
  }

  @Test
  void orderedVerdictsLeaveTheClassUntestedUntilTheyRepeat() throws IOException {
    for (int attempt = 0; attempt < 4; attempt++) {
      Witness witness = createWitness(1, 1, Anomaly.NONE);
      assertThat(leader.offerWitness(witness).accepted()).isTrue();
      leader.replayWitness(witness, new Verdict.Ordered("ordered by a message"));
    }
    assertThat(leader.offerWitness(createWitness(1, 1, Anomaly.NONE)).accepted()).isFalse();
  }

  @Test
  void oneCollectorAtATimeAssemblesAClass() throws IOException {
    Witness first = createAnomaly(1);
    assertThat(leader.offerWitness(first).accepted()).isTrue();
    assertThat(leader.offerWitness(first).accepted()).as("a retried offer").isTrue();
    assertThat(leader.offerWitness(createAnomaly(1)).accepted()).isFalse();

    leader.advanceSeconds(6);

    assertThat(leader.offerWitness(createAnomaly(1)).accepted()).isTrue();
  }

  @Test
  void signatureWithManyClassesDoesNotDelayAnother() throws IOException {
    for (int classId = 1; classId <= 10; classId++) {
      leader.submitWitness(createWitness(1, classId, Anomaly.NONE));
    }
    leader.submitWitness(createWitness(2, 1, Anomaly.NONE));

    assertThat(List.of(leaseWitness(), leaseWitness()))
        .extracting(witness -> witness.signature().patternId())
        .containsExactly(1L, 2L);
  }

  @Test
  void workerGetsTheJobOfItsWarmService() throws IOException {
    leader.submitWitness(createAnomaly(1));
    Witness warm = createAnomaly(2);
    leader.submitCandidate(Samples.createCandidate(warm, "payments", "build-1"));

    assertThat(leader.leaseJob("payments").decodeCandidate().witness()).isEqualTo(warm);
  }

  @Test
  void newBuildOfRefutedSitesWaitsBehindUntestedSites() throws IOException {
    leader.replayWitness(createWitness(1, 1, Anomaly.NONE), REFUTED);
    Witness base = createWitness(1, 2, Anomaly.NONE);
    Witness rebuilt =
        new Witness(
            Signature.of(1, 3, 4),
            2,
            Anomaly.NONE,
            base.keyHash(),
            base.first(),
            base.second(),
            List.of(),
            0,
            0);
    leader.submitCandidate(Samples.createCandidate(rebuilt, Samples.SERVICE, "build-2"));
    Witness untested = createWitness(2, 1, Anomaly.NONE);
    leader.submitWitness(untested);

    assertThat(List.of(leaseWitness(), leaseWitness())).containsExactly(untested, rebuilt);
  }

  @Test
  void classOfANewBuildThatOccursOnceIsQueuedBeforeItsWitnessExpires() throws IOException {
    leader.replayWitness(createWitness(1, 1, Anomaly.NONE), REFUTED);
    List<Witness> rebuilt = new ArrayList<>();
    for (int classId = 1; classId <= 2; classId++) {
      Witness base = Samples.moveWitness(createWitness(1, classId, Anomaly.NONE), leader.now);
      rebuilt.add(
          new Witness(
              Signature.of(1, 3, 4),
              classId,
              Anomaly.NONE,
              base.keyHash(),
              base.first(),
              base.second(),
              List.of(),
              base.startMicros(),
              base.endMicros()));
    }
    leader.submitCandidate(Samples.createCandidate(rebuilt.get(0), Samples.SERVICE, "build-2"));
    for (int signature = 10; signature < 110; signature++) {
      leader.submitWitness(
          Samples.moveWitness(createWitness(signature, 1, Anomaly.NONE), leader.now));
    }

    assertThat(leader.offerWitness(rebuilt.get(1)).untested()).isTrue();
    leader.advanceSeconds(30);
    assertThat(leader.offerWitness(rebuilt.get(1)).accepted()).isTrue();
  }

  @Test
  void classesPastTheCapShareOneBackoff() throws IOException {
    for (int classId = 1; classId <= 129; classId++) {
      leader.replayWitness(createWitness(1, classId, Anomaly.NONE), REFUTED);
    }

    assertThat(leader.offerWitness(createWitness(1, 500, Anomaly.NONE)).accepted()).isFalse();
    assertThat(leader.offerWitness(createWitness(1, 500, Anomaly.SHARED_CHECK)).accepted())
        .isTrue();
  }

  @Test
  void jobSurvivesItsWorkerAndItsLeader() throws IOException {
    Witness witness = createAnomaly(1);
    leader.submitWitness(witness);
    leader.submitWitness(witness);
    ReplayJob job = leader.leaseJob();
    leader.startTerm();
    leader.getService(ReplayQueue.class).renewLease(TestLeader.WORKER, job.jobId());
    for (int second = 0; second < 9; second++) {
      leader.reportWorker(TestLeader.WORKER, 1);
      leader.advanceSeconds(1);
    }
    assertThat(leader.leaseJob()).isNull();

    leader.advanceSeconds(2);
    assertThat(leader.leaseJob()).isEqualTo(job);

    leader.completeJob(job, Samples.createConfirmed("cause"));
    leader.completeJob(job, REFUTED);
    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.CONFIRMED);
  }

  @Test
  void jobOutlivesManyKilledWorkersWithBackoff() throws IOException {
    leader.submitWitness(createAnomaly(1));
    ReplayJob job = leader.leaseJob();
    List<Integer> waitSeconds = new ArrayList<>();
    for (int kill = 0; kill < 7; kill++) {
      int seconds = 0;
      for (; leader.leaseJob() == null && seconds < 200; seconds++) {
        leader.advanceSeconds(1);
      }
      waitSeconds.add(seconds);
    }
    assertThat(waitSeconds).containsExactly(5, 5, 10, 15, 25, 45, 85);

    leader.completeJob(job, Samples.createConfirmed("cause"));
    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.CONFIRMED);
  }

  @Test
  void jobOfASlowWorkerGetsOneBackupOnAnotherWorker() throws IOException {
    ReplayQueue queue = leader.getService(ReplayQueue.class);
    leader.submitWitness(createAnomaly(1));
    ReplayJob job = queue.leaseJob("slow", Set.of());
    for (int second = 0; second <= LeaseTable.MIN_BACKUP_DELAY.toSeconds(); second++) {
      assertThat(queue.leaseJob("second", Set.of())).isNull();
      queue.renewLease("slow", job.jobId());
      leader.advanceSeconds(1);
    }

    assertThat(queue.leaseJob("slow", Set.of())).isNull();
    assertThat(queue.leaseJob("second", Set.of())).isEqualTo(job);
    assertThat(queue.leaseJob("third", Set.of())).isNull();
    queue.completeJob("second", job.jobId(), Samples.createConfirmed("cause"), ReplayInputs.NONE);
    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.CONFIRMED);
    leader.advanceSeconds(2);
    assertThat(queue.renewLease("slow", job.jobId())).isEqualTo(ReplayQueue.LeaseStatus.PREEMPTED);
    assertThat(queue.renewLease("second", job.jobId())).isEqualTo(ReplayQueue.LeaseStatus.RENEWED);
  }

  @Test
  void longJobOfAFastWorkerGetsNoBackupWhileOthersWait() throws IOException {
    ReplayQueue queue = leader.getService(ReplayQueue.class);
    leader.submitWitness(createAnomaly(1));
    ReplayJob longJob = queue.leaseJob("fast", Set.of());
    for (int second = 0; second <= LeaseTable.MIN_BACKUP_DELAY.toSeconds(); second++) {
      queue.renewLease("fast", longJob.jobId());
      leader.advanceSeconds(1);
    }
    leader.submitWitness(createAnomaly(2));
    queue.completeJob(
        "fast",
        queue.leaseJob("fast", Set.of()).jobId(),
        Samples.createConfirmed("cause"),
        ReplayInputs.NONE);
    Witness waiting = createWitness(3, 1, Anomaly.NONE);
    leader.submitWitness(waiting);

    assertThat(queue.leaseJob("second", Set.of()).decodeCandidate().witness()).isEqualTo(waiting);
    assertThat(queue.leaseJob("second", Set.of()).jobId()).isEqualTo(longJob.jobId());
  }

  @Test
  void otherKeyPatternOfReportedSitesWaitsButDoesNotStarve() throws IOException {
    leader.submitWitness(createAnomaly(1));
    Witness sibling = createAnomalyOnSites(2, createAnomaly(1).signature());
    leader.submitWitness(sibling);
    ReplayJob first = leader.leaseJob();
    assertThat(leader.leaseJob()).isNull();
    leader.completeJob(first, Samples.createConfirmed("cause"));
    for (int index = 0; index < 2 * JobSelector.LEASES_PER_REPORTED_JOB; index++) {
      leader.submitWitness(createWitness(10L + index, 1, Anomaly.NONE));
    }

    for (int count = 1; count < JobSelector.LEASES_PER_REPORTED_JOB; count++) {
      assertThat(leaseWitness()).isNotEqualTo(sibling);
    }
    assertThat(leaseWitness()).isEqualTo(sibling);
  }

  @Test
  void refutedAnomalyOnAnotherKeyPatternFollowsAnUntestedClass() throws IOException {
    leader.replayWitness(createAnomaly(1), REFUTED);
    Witness sibling = createAnomalyOnSites(2, createAnomaly(1).signature());
    Witness untested = createWitness(3, 1, Anomaly.NONE);
    leader.submitWitness(sibling);
    leader.submitWitness(untested);

    assertThat(List.of(leaseWitness(), leaseWitness())).containsExactly(untested, sibling);
  }

  @Test
  void untestedEndpointsPrecedeAnotherSignatureOfTestedOnes() throws IOException {
    leader.replayWitness(createWitness(1, 1, Anomaly.NONE), REFUTED);
    leader.submitWitness(createWitness(2, 1, Anomaly.NONE));
    Witness untested = createWitness(3, 1, Anomaly.NONE);
    leader.submitCandidate(
        Samples.createCandidate(untested, Samples.SERVICE, "build-1", /* rootEndpointId= */ 2));

    assertThat(leaseWitness()).isEqualTo(untested);
  }

  @Test
  void abridgedProofDoesNotRecreateADeletedReport() throws IOException {
    leader.replayWitness(createAnomaly(1), Samples.createConfirmed("cause"));
    String reportId = leader.getOnlyFinding().id();
    leader.submitWitness(Samples.createAnomalyAt(2, leader.now));
    ReplayJob job = leader.leaseJob();
    leader.getService(FindingStore.class).deleteFinding(reportId);
    leader.completeJob(job, Samples.createConfirmed("cause"));
    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.PENDING);

    leader.advanceSeconds(11);
    ReplayJob repeated = leader.leaseJob();
    assertThat(repeated.reportedProofs()).isEmpty();
    leader.completeJob(repeated, Samples.createConfirmed("cause"));
    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.CONFIRMED);
  }

  private static Witness createAnomalyOnSites(long patternId, Signature sites) {
    Witness base = createAnomaly(patternId);
    return new Witness(
        Signature.of(patternId, sites.firstSiteId(), sites.secondSiteId()),
        base.classId(),
        base.anomaly(),
        base.keyHash(),
        base.first(),
        base.second(),
        List.of(),
        base.startMicros(),
        base.endMicros());
  }

  private Witness leaseWitness() throws IOException {
    return leader.leaseJob().decodeCandidate().witness();
  }
}
