package io.raceproof.controller.leader;

import static io.raceproof.controller.leader.Samples.REFUTED;
import static io.raceproof.controller.leader.Samples.createAnomaly;
import static io.raceproof.controller.leader.Samples.createWitness;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.controller.blob.BlobId;
import io.raceproof.controller.state.JobTotals;
import io.raceproof.controller.state.StateCommand;
import io.raceproof.protocol.cluster.CandidateSink;
import io.raceproof.protocol.cluster.FindingStore;
import io.raceproof.protocol.cluster.PackedCandidate;
import io.raceproof.protocol.cluster.ReplayJob;
import io.raceproof.protocol.cluster.ReplayQueue;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.ConflictHints;
import io.raceproof.protocol.witness.ConflictSummary;
import io.raceproof.protocol.witness.Signature;
import io.raceproof.protocol.witness.Witness;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Hints, what verdicts teach about other jobs, fairness and placement. */
class JobOrderTest {
  private static final ConflictHints LIKELY_HARMLESS = new ConflictHints(1, true);

  private final TestLeader leader = new TestLeader();

  @ParameterizedTest
  @EnumSource(Anomaly.class)
  void bugPrecedesHundredsOfLikelyHarmlessAnomalies(Anomaly anomaly) throws IOException {
    for (int signature = 1; signature <= 100; signature++) {
      submitJob(createAnomaly(signature), Samples.SERVICE, LIKELY_HARMLESS);
      submitJob(createWitness(signature, 2, Anomaly.NONE), Samples.SERVICE, LIKELY_HARMLESS);
    }
    Witness bug = createWitness(1000, 1, anomaly);
    submitJob(bug, Samples.SERVICE, ConflictHints.NONE);

    assertThat(refuteJob()).isEqualTo(bug);
  }

  @Test
  void likelyHarmlessJobsGetAShareOfTheLeases() throws IOException {
    Witness harmless = createAnomaly(1);
    submitJob(harmless, Samples.SERVICE, LIKELY_HARMLESS);
    for (int signature = 2; signature < 50; signature++) {
      submitJob(createWitness(signature, 1, Anomaly.NONE), Samples.SERVICE, ConflictHints.NONE);
    }

    assertThat(refuteJobs(7)).endsWith(harmless);
  }

  @Test
  void likelyHarmlessJobsKeepAQuarterOfTheSlotsWhileANewAnomalyRuns() throws IOException {
    leader.reportWorker(TestLeader.WORKER, 1);
    leader.reportWorker("second", 1);
    submitJob(createAnomaly(100), Samples.SERVICE, ConflictHints.NONE);
    ReplayJob bug = leader.leaseJob();
    for (int signature = 1; signature <= 10; signature++) {
      submitJob(createAnomaly(signature), Samples.SERVICE, LIKELY_HARMLESS);
    }

    assertThat(leader.leaseJob()).isNotNull();
    assertThat(leader.leaseJob()).isNull();

    leader.completeJob(bug, REFUTED);
    assertThat(Stream.of(leader.leaseJob(), leader.leaseJob())).doesNotContainNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anomalyThatMinimizesOrHasYieldedKeepsNoFurtherSlotFree(boolean yields) throws IOException {
    leader.reportWorker(TestLeader.WORKER, 1);
    leader.reportWorker("second", 1);
    submitJob(createAnomaly(100), Samples.SERVICE, ConflictHints.NONE);
    ReplayJob bug = leader.leaseJob();
    for (int signature = 1; signature <= 10; signature++) {
      submitJob(createAnomaly(signature), Samples.SERVICE, LIKELY_HARMLESS);
    }
    leader.leaseJob();
    assertThat(leader.leaseJob()).isNull();

    ReplayQueue queue = leader.getService(ReplayQueue.class);
    if (yields) {
      queue.yieldJob(TestLeader.WORKER, bug.jobId());
    } else {
      queue.previewProof(
          TestLeader.WORKER, bug.jobId(), ReportPreviewTest.PROOF.proof(), bug.decodeCandidate());
    }

    assertThat(Stream.of(leader.leaseJob(), leader.leaseJob())).doesNotContainNull();
  }

  @Test
  void likelyHarmlessJobsLeaveAQuarterOfTheSlotsFree() throws IOException {
    leader.reportWorker(TestLeader.WORKER, 1);
    leader.reportWorker("second", 1);
    for (int signature = 1; signature <= 10; signature++) {
      submitJob(createAnomaly(signature), Samples.SERVICE, LIKELY_HARMLESS);
    }
    ReplayJob first = leader.leaseJob();
    assertThat(Stream.of(leader.leaseJob(), leader.leaseJob())).doesNotContainNull();
    assertThat(leader.leaseJob()).isNull();

    Witness bug = createAnomaly(100);
    submitJob(bug, Samples.SERVICE, ConflictHints.NONE);
    assertThat(refuteJob()).isEqualTo(bug);
    leader.completeJob(first, REFUTED);
    assertThat(leader.leaseJob()).isNotNull();
  }

  @Test
  void waveOfNewAnomaliesLeavesLikelyHarmlessJobsOneSlotIn16() throws IOException {
    for (int index = 0; index < 16; index++) {
      leader.reportWorker("worker-" + index, 1);
    }
    for (int signature = 1; signature <= 20; signature++) {
      submitJob(
          createAnomaly(signature),
          Samples.SERVICE,
          signature <= 6 ? ConflictHints.NONE : LIKELY_HARMLESS);
    }

    int leaseCount = 0;
    while (leader.leaseJob(Samples.SERVICE) != null) {
      leaseCount++;
    }

    assertThat(leaseCount).isEqualTo(6 + 2);
  }

  @ParameterizedTest
  @CsvSource({"10, false, 41", "80, false, 151", "10, true, 200"})
  void deepJobGetsItsBackupLaterAndNoneFromTheSlotsThatABacklogLeavesFree(
      int processCount, boolean hasBacklog, int expectedSeconds) throws IOException {
    ReplayQueue queue = leader.getService(ReplayQueue.class);
    submitJob(createAnomaly(1), Samples.SERVICE, ConflictHints.NONE, processCount);
    ReplayJob deep = leader.leaseJob();
    List<ReplayJob> running = new ArrayList<>(List.of(deep));
    if (hasBacklog) {
      submitJob(createAnomaly(2), Samples.SERVICE, LIKELY_HARMLESS);
      submitJob(createAnomaly(3), Samples.SERVICE, LIKELY_HARMLESS);
      running.add(leader.leaseJob());
    }

    int seconds = 0;
    do {
      for (ReplayJob job : running) {
        queue.renewLease(TestLeader.WORKER, job.jobId());
      }
      leader.reportWorker(TestLeader.WORKER, 1);
      leader.reportWorker("second", 1);
      leader.advanceSeconds(1);
    } while (++seconds < 200 && (seconds < 35 || queue.leaseJob("second", Set.of()) == null));

    assertThat(seconds).isEqualTo(expectedSeconds);
  }

  @Test
  void anomalyDoesNotWaitForAWeakerJobOfItsSites() throws IOException {
    leader.reportWorker(TestLeader.WORKER, 1);
    leader.reportWorker("second", 1);
    submitJob(createWitness(1, 1, Anomaly.NONE), Samples.SERVICE, ConflictHints.NONE);
    assertThat(leader.leaseJob()).isNotNull();
    submitJob(createWitness(1, 2, Anomaly.NONE), Samples.SERVICE, ConflictHints.NONE);
    assertThat(leader.leaseJob()).isNull();

    Witness stronger = createWitness(1, 3, Anomaly.OVERWRITTEN_READ);
    submitJob(stronger, Samples.SERVICE, ConflictHints.NONE);

    assertThat(leader.leaseJob())
        .isNotNull()
        .satisfies(job -> assertThat(job.decodeCandidate().witness()).isEqualTo(stronger));
  }

  @Test
  void untestedAnomalyDoesNotWaitForTheLongSearchOfANearMiss() throws IOException {
    leader.reportWorker(TestLeader.WORKER, 1);
    leader.submitWitness(createWitness(1, 1, Anomaly.SHARED_CHECK));
    ReplayJob nearMiss = leader.leaseJob();
    leader.submitWitness(createWitness(1, 1, Anomaly.SHARED_CHECK));
    Witness lastUnit = createWitness(1, 2, Anomaly.SHARED_CHECK);
    leader.submitWitness(lastUnit);
    assertThat(leader.leaseJob()).isNull();

    leader.getService(ReplayQueue.class).yieldJob(TestLeader.WORKER, nearMiss.jobId());

    assertThat(refuteJob()).isEqualTo(lastUnit);
    assertThat(leader.leaseJob()).isNull();
  }

  @Test
  void proofOverridesTheHintForItsCode() throws IOException {
    submitJob(createAnomaly(1), Samples.SERVICE, LIKELY_HARMLESS);
    leader.completeJob(leader.leaseJob(), Samples.createConfirmed("cause"));
    submitJob(createWitness(2, 1, Anomaly.NONE), Samples.SERVICE, ConflictHints.NONE);
    Witness sameCode = createAnomaly(3);
    submitJob(sameCode, "other", LIKELY_HARMLESS);

    assertThat(refuteJob()).isEqualTo(sameCode);
  }

  @Test
  void refutationsOfSharedCodeDemoteItsAnomaliesInOtherServices() throws IOException {
    for (int signature = 1; signature <= 40; signature++) {
      submitJob(createAnomaly(signature), "service-" + signature, new ConflictHints(7, false));
    }
    Witness bug = createWitness(100, 1, Anomaly.NONE);
    submitJob(bug, Samples.SERVICE, new ConflictHints(8, false));

    assertThat(refuteJobs(4)).endsWith(bug);
  }

  @Test
  void everySiteOfAKeyIsReplayedBeforeMostOfItsPairs() throws IOException {
    int siteCount = 14;
    for (int first = 0; first < siteCount; first++) {
      for (int second = first + 1; second < siteCount; second++) {
        Witness base = createWitness(1, 1, Anomaly.NONE);
        submitJob(
            new Witness(
                Signature.of(1, first, second),
                1,
                Anomaly.NONE,
                base.keyHash(),
                base.first(),
                base.second(),
                List.of(),
                0,
                0),
            Samples.SERVICE,
            ConflictHints.NONE);
      }
    }

    assertThat(
            refuteJobs(siteCount / 2).stream()
                .map(Witness::signature)
                .flatMap(signature -> Stream.of(signature.firstSiteId(), signature.secondSiteId())))
        .doesNotHaveDuplicates();
  }

  @Test
  void endlessNewAnomaliesDoNotStarveAnOldJob() throws IOException {
    Witness old = createWitness(1, 1, Anomaly.NONE);
    submitJob(old, Samples.SERVICE, LIKELY_HARMLESS);
    leader.advanceSeconds((int) JobSelector.OVERDUE_WAIT.toSeconds());
    for (int signature = 2; signature < 100; signature++) {
      submitJob(createAnomaly(signature), Samples.SERVICE, ConflictHints.NONE);
    }

    assertThat(refuteJobs(JobSelector.LEASES_PER_OVERDUE_JOB)).endsWith(old);
  }

  @Test
  void newClassPrecedesTheRetriesAfterADeployment() throws IOException {
    leader.reportWorker(TestLeader.WORKER, 1);
    for (int signature = 1; signature <= 10; signature++) {
      leader.replayWitness(createAnomaly(signature), new Verdict.Inconclusive("no start", ""));
    }
    leader.startTerm();
    leader.reportWorker(TestLeader.WORKER, 2);
    leader.advanceSeconds(2);
    assertThat(leader.state.getJobs().listJobs()).hasSize(10);
    Witness bug = createWitness(100, 1, Anomaly.NONE);
    leader.submitWitness(bug);

    assertThat(refuteJob()).isEqualTo(bug);
  }

  @Test
  void jobOfAKilledWorkerRegainsItsPosition() throws IOException {
    Witness bug = createWitness(1, 1, Anomaly.NONE);
    leader.submitWitness(bug);
    for (int signature = 2; signature < 50; signature++) {
      leader.submitWitness(createWitness(signature, 1, Anomaly.NONE));
    }
    assertThat(leader.leaseJob().decodeCandidate().witness()).isEqualTo(bug);

    leader.advanceSeconds(5);

    assertThat(refuteJob()).isEqualTo(bug);
  }

  @Test
  void workerMostlyGetsItsWarmServiceButNotOnlyThat() throws IOException {
    for (int signature = 1; signature <= 100; signature++) {
      submitJob(
          createWitness(signature, 1, Anomaly.NONE),
          signature > 80 ? "warm" : "cold",
          ConflictHints.NONE);
    }

    assertThat(refuteJobs(16, "warm"))
        .filteredOn(witness -> witness.signature().patternId() > 80)
        .hasSize(14);
  }

  /** A worker keeps the 12 services that it used last, and 40 services have 50 jobs each. */
  @Test
  void backlogOfLikelyHarmlessJobsStartsEachServiceAboutOnce() throws IOException {
    for (int signature = 0; signature < 2000; signature++) {
      submitJob(
          createWitness(signature, 1, Anomaly.NONE), "service-" + signature % 40, LIKELY_HARMLESS);
    }
    List<String> warmServices = new ArrayList<>();
    int startCount = 0;

    for (int jobCount = 0; jobCount < 2000; jobCount++) {
      Witness witness = refuteJobs(1, warmServices.toArray(String[]::new)).get(0);
      String service = "service-" + witness.signature().patternId() % 40;
      startCount += warmServices.remove(service) ? 0 : 1;
      warmServices.add(0, service);
      warmServices.subList(Math.min(12, warmServices.size()), warmServices.size()).clear();
    }

    assertThat(startCount).isBetween(40, 100);
  }

  @Test
  void likelyHarmlessJobOfAColdServiceDoesNotWaitForAllWarmOnes() throws IOException {
    Witness cold = createWitness(1, 1, Anomaly.NONE);
    submitJob(cold, "cold", LIKELY_HARMLESS);
    for (int signature = 2; signature < 100; signature++) {
      submitJob(createWitness(signature, 1, Anomaly.NONE), "warm", LIKELY_HARMLESS);
    }

    assertThat(refuteJobs(JobSelector.LEASES_PER_UNPLACED_HARMLESS_JOB, "warm")).endsWith(cold);
  }

  @Test
  void likelyHarmlessJobOfAWarmServiceTakesAReservedSlotUnlessANewAnomalyRuns() throws IOException {
    leader.reportWorker(TestLeader.WORKER, 1);
    leader.reportWorker("second", 1);
    for (int signature = 1; signature <= 10; signature++) {
      submitJob(createAnomaly(signature), Samples.SERVICE, LIKELY_HARMLESS);
    }
    assertThat(Stream.of(leader.leaseJob(), leader.leaseJob(), leader.leaseJob()))
        .doesNotContainNull();
    ReplayJob warm = leader.leaseJob(Samples.SERVICE);
    assertThat(warm).isNotNull();
    leader.completeJob(warm, REFUTED);
    Witness bug = createAnomaly(100);
    submitJob(bug, "cold", ConflictHints.NONE);

    assertThat(leader.leaseJob(Samples.SERVICE).decodeCandidate().witness()).isEqualTo(bug);
    assertThat(leader.leaseJob(Samples.SERVICE)).isNull();
  }

  @Test
  void newJobBrieflyWaitsForAnIdleWorkerThatHasItsServiceRunning() throws IOException {
    ReplayQueue queue = leader.getService(ReplayQueue.class);
    assertThat(queue.leaseJob("warm", Set.of(Samples.SERVICE))).isNull();
    leader.submitWitness(createAnomaly(1));
    leader.submitWitness(createAnomaly(2));

    assertThat(queue.leaseJob("cold", Set.of())).isNull();
    assertThat(queue.leaseJob("warm", Set.of(Samples.SERVICE))).isNotNull();
    leader.now = leader.now.plus(IdleWorkers.MAX_WAIT);
    assertThat(queue.leaseJob("cold", Set.of())).isNotNull();
  }

  @Test
  void newLeaderOfALongQueueLeasesTheLastAnomalyFirstAndThenEveryJob() throws IOException {
    PackedCandidate packed =
        PackedCandidate.of(Samples.createCandidate(createAnomaly(1), Samples.SERVICE, "build-1"));
    BlobId candidate = leader.blobs.storeBlob(packed.compressed().unwrap());
    int jobCount = 5000;
    for (int signature = jobCount; signature > 0; signature--) {
      leader.state.applyCommand(
          new StateCommand.EnqueueCandidate(
                  createWitness(
                      signature, 1, signature == 1 ? Anomaly.OVERWRITTEN_READ : Anomaly.NONE),
                  packed.conflict(),
                  candidate,
                  leader.now,
                  /* samplesReports= */ true)
              .encode());
    }
    leader.startTerm();

    assertThat(leader.leaseJob().jobId()).isEqualTo(leader.state.getJobs().getLastJobId());
    Set<Long> leasedIds = new HashSet<>();
    for (ReplayJob job = leader.leaseJob(); job != null; job = leader.leaseJob()) {
      assertThat(leasedIds.add(job.jobId())).isTrue();
    }
    assertThat(leasedIds).hasSize(jobCount - 1);
  }

  /** Leases expire, leaders change and findings are deleted while the queue drains. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void everyJobOfARandomQueueIsLeased(long seed) throws IOException {
    Random random = new Random(seed);
    List<ReplayJob> running = new ArrayList<>();
    for (int step = 0; step < 3000; step++) {
      int action = random.nextInt(100);
      if (action < 50) {
        submitJob(
            createWitness(
                random.nextInt(300),
                random.nextInt(3),
                List.of(Anomaly.values()).get(random.nextInt(4))),
            "service-" + random.nextInt(5),
            new ConflictHints(random.nextInt(9), random.nextBoolean()));
      } else if (action < 75) {
        Optional.ofNullable(leader.leaseJob("service-1")).ifPresent(running::add);
      } else if (action < 95 && !running.isEmpty()) {
        leader.completeJob(running.remove(random.nextInt(running.size())), REFUTED);
      } else if (action < 98) {
        leader.reportWorker(TestLeader.WORKER, 1);
        leader.advanceSeconds(3);
      } else if (action == 98) {
        leader.startTerm();
      } else {
        leader.getService(FindingStore.class).deleteFinding(leader.listFindings().get(0).id());
      }
    }
    assertThat(leader.state.getJobs().listJobs()).hasSizeGreaterThan(200);
    leader.advanceSeconds(600);

    for (ReplayJob job = leader.leaseJob(); job != null; job = leader.leaseJob()) {
      leader.completeJob(job, REFUTED);
    }

    assertThat(leader.state.getJobs().listJobs()).isEmpty();
    assertThat(leader.state.getJobs().getTotals())
        .isEqualTo(new JobTotals(0, 0, 0, 0, 0, 0, 0, 0, 0));
  }

  private void submitJob(Witness witness, String service, ConflictHints hints) throws IOException {
    submitJob(witness, service, hints, /* processCount= */ 1);
  }

  private void submitJob(Witness witness, String service, ConflictHints hints, int processCount)
      throws IOException {
    PackedCandidate packed =
        PackedCandidate.of(Samples.createCandidate(witness, service, "build-1"));
    ConflictSummary conflict = packed.conflict();
    leader
        .getService(CandidateSink.class)
        .submitCandidate(
            new PackedCandidate(
                witness,
                new ConflictSummary(
                    conflict.summary(),
                    conflict.resources(),
                    conflict.services(),
                    conflict.lineageId(),
                    conflict.buildId(),
                    conflict.endpointPairId(),
                    processCount,
                    conflict.sites(),
                    hints),
                List.of(),
                packed.compressed()));
  }

  private Witness refuteJob() throws IOException {
    return refuteJobs(1).get(0);
  }

  private List<Witness> refuteJobs(int jobCount, String... warmServices) throws IOException {
    List<Witness> witnesses = new ArrayList<>();
    while (witnesses.size() < jobCount) {
      ReplayJob job = leader.leaseJob(warmServices);
      leader.completeJob(job, REFUTED);
      witnesses.add(job.decodeCandidate().witness());
    }
    return witnesses;
  }
}
