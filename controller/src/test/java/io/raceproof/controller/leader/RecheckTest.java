package io.raceproof.controller.leader;

import static io.raceproof.controller.leader.Samples.createAnomaly;
import static io.raceproof.controller.leader.Samples.createAssessment;
import static io.raceproof.controller.leader.Samples.createOutcome;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.controller.state.EpochMicros;
import io.raceproof.controller.state.StateCommand;
import io.raceproof.protocol.cluster.CandidateSink;
import io.raceproof.protocol.cluster.CollectorHealth;
import io.raceproof.protocol.cluster.CollectorHeartbeat;
import io.raceproof.protocol.cluster.CollectorRegistry;
import io.raceproof.protocol.cluster.CollectorStatus;
import io.raceproof.protocol.cluster.EmitterRegistration;
import io.raceproof.protocol.cluster.EmitterRoster;
import io.raceproof.protocol.cluster.FindingStore;
import io.raceproof.protocol.cluster.LaterCalls;
import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.cluster.MissingEvents;
import io.raceproof.protocol.cluster.PackedCandidate;
import io.raceproof.protocol.cluster.ReaderRegistry;
import io.raceproof.protocol.cluster.ReplayJob;
import io.raceproof.protocol.cluster.ReplayQueue;
import io.raceproof.protocol.cluster.Role;
import io.raceproof.protocol.cluster.ServicePatterns;
import io.raceproof.protocol.cluster.WindowDefect;
import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.event.DestinationIds;
import io.raceproof.protocol.event.LinkIds;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.finding.Assessment;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.finding.ProofKind;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.ConsultedReaders;
import io.raceproof.protocol.witness.KeyTemplate;
import io.raceproof.protocol.witness.MissingEvidence;
import io.raceproof.protocol.witness.ReaderSite;
import io.raceproof.protocol.witness.Witness;
import io.raceproof.testsupport.KnownBug;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecheckTest {
  private static final Assessment DUPLICATE =
      createAssessment("charged_twice", 1, false, ProofKind.DUPLICATE_EFFECT);
  private static final Verdict PROVEN = Samples.createDuplicateEffect(DUPLICATE);
  private static final Verdict OFFSET =
      Samples.createDuplicateEffect(DUPLICATE.markOffset("production refunded one charge"));

  private final TestLeader leader = new TestLeader();

  @Test
  void offsetWithinMaxStalenessWithdrawsTheReportOnce() throws IOException {
    replayNewWitness(PROVEN);
    postFinding(FindingState.CONFIRMED);
    assertThat(leaseAfter(59)).isNull();
    leader.startTerm();

    leader.completeJob(leaseAfter(7), OFFSET);
    assertThat(leader.getOnlyFinding().reason())
        .isEqualTo("the report was withdrawn: production refunded one charge");
    postFinding(FindingState.ANOMALY);

    replayNewWitness(PROVEN);
    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.ANOMALY);
    leader.completeJob(leaseAfter(66), OFFSET);
    assertThat(listPosts()).isEmpty();
    assertThat(leaseAfter(66)).isNull();
  }

  @Test
  void occurrenceWithoutAnOffsetReopensAWithdrawnReport() throws IOException {
    replayNewWitness(PROVEN);
    leader.completeJob(leaseAfter(66), OFFSET);
    assertThat(listPosts()).isEmpty();

    replayNewWitness(PROVEN);
    leader.completeJob(leaseAfter(66), PROVEN);
    postFinding(FindingState.CONFIRMED);
    assertThat(leaseAfter(66)).isNull();
  }

  @Test
  void secondReplayThatDecidesNothingKeepsTheReport() throws IOException {
    replayNewWitness(PROVEN);
    leader.completeJob(
        leaseAfter(66),
        Samples.createDuplicateEffect(DUPLICATE.markUnwitnessed("a collector is down")));

    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.CONFIRMED);
    assertThat(leaseAfter(66)).isNull();
  }

  @Test
  void queuedJobGetsTheCallsThatTheLogsHadInItsTime() throws IOException {
    List<LaterCalls> found =
        List.of(new LaterCalls(1, 0, List.of("POST /refunds"), 0, false, true));
    List<Instant> searchTimes = new ArrayList<>();
    leader.searcher =
        (candidate, known, complete, losses) -> {
          searchTimes.add(leader.now);
          return found;
        };
    Instant raceAt = leader.now;
    leader.submitWitness(Samples.createAnomalyAt(1, raceAt));
    leader.advanceSeconds(30);
    leader.startTerm();

    assertThat(leaseAfter(300).laterCalls()).isEqualTo(found);
    assertThat(searchTimes).hasSize(1);
    assertThat(searchTimes.get(0)).isBetween(raceAt.plusSeconds(60), raceAt.plusSeconds(70));
  }

  @Test
  void newLeaderSearchesNothingBeforeItHasTheCollectorsTime() throws IOException {
    List<Boolean> completions = new ArrayList<>();
    leader.searcher =
        (candidate, known, complete, losses) -> {
          completions.add(complete);
          return List.of();
        };
    sendDefects(List.of());
    replayNewWitness(PROVEN);

    leader.now = leader.now.plusSeconds(900);
    leader.startTerm();
    leader.advanceSeconds(1);

    assertThat(completions).isEmpty();
    assertThat(leader.state.getLaterCalls().listPending()).hasSize(1);
  }

  @Test
  void secondReplayOfAHighReportDoesNotWaitForHarmlessClasses() throws IOException {
    Witness reported = Samples.createAnomalyAt(1, leader.now);
    leader.reportWorker(TestLeader.WORKER, 1);
    leader.replayWitness(reported, PROVEN);
    leader.advanceSeconds(66);
    leader.reportWorker(TestLeader.WORKER, 1);
    for (int signature = 2; signature < 40; signature++) {
      leader.submitWitness(
          Samples.moveWitness(Samples.createWitness(signature, 1, Anomaly.NONE), leader.now));
    }

    List<Witness> replayed = new ArrayList<>();
    while (replayed.size() < 8) {
      ReplayJob job = leader.leaseJob();
      replayed.add(job.decodeCandidate().witness());
      leader.completeJob(job, new Verdict.Refuted("no harm"));
    }

    assertThat(replayed).contains(reported);
  }

  @Test
  void queuedWorkflowGetsItsLaterCallsToo() throws IOException {
    List<LaterCalls> found = List.of(new LaterCalls(1, 0, List.of(), 0, false, true));
    leader.searcher = (candidate, known, complete, losses) -> found;
    Witness base = Samples.createAnomalyAt(1, leader.now);
    leader.submitWitness(
        new Witness(
            base.signature(),
            base.classId(),
            Anomaly.NONE,
            base.keyHash(),
            base.first(),
            base.second(),
            List.of(77L),
            base.startMicros(),
            base.endMicros()));

    assertThat(leaseAfter(300).laterCalls()).isEqualTo(found);
  }

  @Test
  void secondReplayWaitsForTheBatchesOfASilentEmitter() throws IOException {
    leader.searcher =
        (candidate, known, complete, losses) ->
            List.of(new LaterCalls(1, 0, List.of(), 0, false, complete));
    Origin refunder = new Origin(7, "refunder", "refunder-0", "build-1");
    leader.submitCommand(
        new StateCommand.UpdateRoster(
                List.of(new EmitterRegistration(refunder, EpochMicros.of(leader.now), "")),
                List.of(),
                List.of(),
                List.of())
            .encode());
    replayNewWitness(PROVEN);
    assertThat(leaseAfter(90)).isNull();

    leader.getService(EmitterRoster.class).retireEmitter("refunder-0");

    assertThat(leaseAfter(2).laterCalls()).singleElement().matches(LaterCalls::complete);
  }

  @ParameterizedTest
  @CsvSource({
    "true, 10, 11, false, ANOMALY",
    "true, -10, -9, false, CONFIRMED",
    "true, -400, 11, false, ANOMALY",
    "true, 10, 11, true, CONFIRMED",
    "false, 10, 11, false, CONFIRMED"
  })
  void gapLeavesTheRefundUnknownOnlyIfItMayHideACallToTheProvider(
      boolean callsProvider,
      int fromSecond,
      int toSecond,
      boolean keepsCalls,
      FindingState expectedState)
      throws IOException {
    Instant raceAt = leader.now;
    leader.searcher =
        (candidate, known, complete, losses) -> {
          boolean hasGap =
              losses.stream()
                  .anyMatch(
                      loss ->
                          loss.lastCallMicros() >= EpochMicros.of(raceAt)
                              && loss.mayCallTarget("provider:443", Set.of()));
          return List.of(new LaterCalls(1, 0, List.of(), 0, hasGap, true));
        };
    long calleeId =
        DestinationIds.fromCallee(LinkIds.hashTarget(callsProvider ? "provider:443" : "mail:443"));
    leader.submitCommand(
        new StateCommand.UpdateRoster(
                List.of(
                    new EmitterRegistration(
                        new Origin(7, "refunder", "refunder-0", "build-1"), 0, "")),
                List.of(),
                List.of(),
                List.of(new ServicePatterns("refunder", Set.of(99L, calleeId))))
            .encode());
    replayNewWitness(PROVEN);
    // The collector stops listing the gap before the search is due.
    for (int second = 0; second < 70; second++) {
      sendDefects(
          second < 12 || second > 40
              ? List.of()
              : List.of(
                  new WindowDefect(
                      new MissingEvidence(MissingEvidence.Cause.GAP, 7, 3, 3, ""),
                      EpochMicros.of(raceAt.plusSeconds(fromSecond)),
                      EpochMicros.of(raceAt.plusSeconds(toSecond)),
                      WindowDefect.Scope.PATTERNS,
                      Set.of(),
                      true,
                      Set.of(),
                      keepsCalls)));
      if (second == 60) {
        leader.startTerm();
      }
      leader.advanceSeconds(1);
    }

    ReplayJob job = leaseAfter(1);
    leader.completeJob(
        job,
        job.laterCalls().get(0).hasGap()
            ? Samples.createDuplicateEffect(DUPLICATE.markUnwitnessed(LaterCalls.GAP_REASON))
            : PROVEN);

    assertThat(leader.getOnlyFinding().state()).isEqualTo(expectedState);
  }

  @Test
  void silentEmitterHasPendingEventsAndAGapHasLostOnes() throws IOException {
    long startMicros = EpochMicros.of(leader.now);
    long endMicros = EpochMicros.of(leader.now.plusSeconds(2));
    ReplayQueue queue = leader.getService(ReplayQueue.class);
    Origin origin = new Origin(7, "backoffice", "backoffice-0", "build-1");
    leader.submitCommand(
        new StateCommand.UpdateRoster(
                List.of(new EmitterRegistration(origin, startMicros, "")),
                List.of(),
                List.of(),
                List.of())
            .encode());
    assertThat(queue.getMissingEvents(startMicros, endMicros))
        .isEqualTo(new MissingEvents(Set.of(), Set.of("backoffice")));
    assertThat(queue.getMissingEvents(0, startMicros)).isEqualTo(MissingEvents.NONE);

    sendDefects(
        List.of(
            new WindowDefect(
                new MissingEvidence(MissingEvidence.Cause.GAP, 7, 3, 3, ""),
                endMicros,
                endMicros,
                WindowDefect.Scope.ALL,
                Set.of(),
                /* permanent= */ true)));

    assertThat(queue.getMissingEvents(startMicros, endMicros).lostServices())
        .containsExactly("backoffice");
    assertThat(queue.getMissingEvents(0, startMicros)).isEqualTo(MissingEvents.NONE);
  }

  @Test
  void searchLastsUntilMaxStalenessAfterALateEffect() throws IOException {
    long repliedMicros = EpochMicros.of(leader.now.plusSeconds(57));
    leader.searcher =
        (candidate, known, complete, losses) ->
            List.of(new LaterCalls(1, 0, List.of(), 0, false, complete, repliedMicros, false));
    replayNewWitness(PROVEN);

    assertThat(leaseAfter(115)).isNull();
    assertThat(leaseAfter(10).laterCalls()).singleElement().matches(LaterCalls::complete);
  }

  @ParameterizedTest
  @CsvSource({"POST /captures, true", "POST /refunds, false"})
  void earlyOffsetIsReplayedOnceIfItsCallGoesOnToFollowEachEffect(String route, boolean replayed)
      throws IOException {
    leader.searcher =
        (candidate, known, complete, losses) ->
            List.of(
                new LaterCalls(1, 0, List.of("POST /captures"), 0, false, complete),
                new LaterCalls(2, 0, List.of(route), 0, false, complete));
    replayNewWitness(OFFSET);
    assertThat(leaseAfter(30)).isNull();

    ReplayJob retry = leaseAfter(40);
    assertThat(retry != null).isEqualTo(replayed);
    if (replayed) {
      leader.completeJob(retry, OFFSET);
    }
    assertThat(leaseAfter(70)).isNull();
  }

  @Test
  void rollbackOfAFixDoesNotReportARefundedDuplicate() throws IOException {
    leader.searcher =
        (candidate, known, complete, losses) ->
            List.of(
                new LaterCalls(1, 0, List.of(), 0, false, complete),
                new LaterCalls(2, 0, List.of("POST /refunds"), 0, false, complete));
    replayNewWitness(PROVEN);
    leader.reportWorker(TestLeader.WORKER, 2);
    leader.advanceSeconds(2);
    leader.completeJob(leader.leaseJob(), new Verdict.Refuted("no harm"));
    for (int count = 0; count < 15; count++) {
      leader.reportWorker(TestLeader.WORKER, 2);
      leader.advanceSeconds(5);
    }
    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.FIXED);

    leader.reportWorker(TestLeader.WORKER, 1);
    leader.completeJob(leaseAfter(2), PROVEN);

    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.ANOMALY);
  }

  @Test
  void refundOfOneOccurrenceLeavesTheReportOfAnother() throws IOException {
    replayNewWitness(PROVEN);
    postFinding(FindingState.CONFIRMED);
    leader.advanceSeconds(20);
    Witness unrefunded = Samples.createAnomalyAt(1, leader.now);
    leader.replayWitness(unrefunded, PROVEN);

    leader.completeJob(leaseAfter(46), OFFSET);
    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.CONFIRMED);
    ReplayJob recheck = leaseAfter(21);
    assertThat(recheck.reportedProofs()).isEmpty();
    leader.completeJob(recheck, PROVEN);

    Finding report = leader.getOnlyFinding();
    assertThat(report.reason()).isEqualTo("a replay reproduced the harm");
    assertThat(leader.getService(FindingStore.class).getBundle(report.id()).candidate().witness())
        .isEqualTo(unrefunded);
    assertThat(listPosts()).isEmpty();
  }

  @Test
  void seriesOfRefundedDuplicatesDoesNotPostponeTheWithdrawal() throws IOException {
    replayNewWitness(PROVEN);
    for (int count = 0; count < 5; count++) {
      ReplayJob recheck = leaseAfter(count == 0 ? 40 : 27);
      if (recheck != null) {
        leader.completeJob(recheck, OFFSET);
      }
      replayNewWitness(PROVEN);
    }

    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.ANOMALY);
  }

  @Test
  void recheckRunsOnTheDeployedBuildAndFindsARefundWithoutAReplay() throws IOException {
    leader.searcher =
        (candidate, known, complete, losses) ->
            List.of(
                new LaterCalls(1, 0, List.of(), 0, false, false),
                new LaterCalls(2, 0, List.of("POST /refunds"), 0, false, false));
    replayNewWitness(PROVEN);
    Origin successor = new Origin(7, Samples.SERVICE, "pod-2", "build-2");
    leader.submitCommand(
        new StateCommand.UpdateRoster(
                List.of(new EmitterRegistration(successor, EpochMicros.of(leader.now), "")),
                List.of(),
                List.of(),
                List.of())
            .encode());

    ReplayJob recheck = leaseAfter(66);
    leader.completeJob(recheck, new Verdict.Inconclusive("the build does not start", "repair it"));

    assertThat(recheck.deployedDigests()).containsEntry(Samples.SERVICE, "build-2");
    assertThat(leader.getOnlyFinding().reason()).contains("withdrawn", "POST /refunds");
  }

  @ParameterizedTest
  @CsvSource({"2, ANOMALY", "3, CONFIRMED"})
  void inconclusiveRecheckIsRepeatedTwice(int failureCount, FindingState expectedState)
      throws IOException {
    replayNewWitness(PROVEN);
    leader.advanceSeconds(65);
    for (int count = 0; count < failureCount; count++) {
      leader.completeJob(leaseAfter(1), new Verdict.Inconclusive("a start timed out", "wait"));
    }

    ReplayJob last = leaseAfter(1);
    if (last != null) {
      leader.completeJob(last, OFFSET);
    }

    assertThat(leader.getOnlyFinding().state()).isEqualTo(expectedState);
  }

  @ParameterizedTest
  @CsvSource({"true, NONE", "false, OVERWRITTEN_READ"})
  void repeatedCallWithoutAnAnomalyAndAJobFromFormat4GetTheirSearch(
      boolean hasFormat5, Anomaly anomaly) throws IOException {
    List<LaterCalls> found = List.of(new LaterCalls(1, 0, List.of(), 0, false, true));
    leader.searcher = (candidate, known, complete, losses) -> found;
    leader.state.resetState();
    leader.submitCommand(new StateCommand.UpgradeFormat(hasFormat5 ? 5 : 4, 0).encode());
    submitRepeatedCall(anomaly);
    leader.submitCommand(new StateCommand.UpgradeFormat().encode());

    assertThat(leaseAfter(300).laterCalls()).isEqualTo(found);
  }

  @Test
  void anomalyIsSearchedBeforeAnEarlierCandidateThatOnlyRepeatsACall() throws IOException {
    List<Anomaly> searched = new ArrayList<>();
    leader.searcher =
        (candidate, known, complete, losses) -> {
          searched.add(candidate.witness().anomaly());
          return List.of();
        };
    for (Anomaly anomaly : List.of(Anomaly.NONE, Anomaly.OVERWRITTEN_READ)) {
      submitRepeatedCall(anomaly);
    }

    leader.advanceSeconds(70);

    assertThat(searched).containsExactly(Anomaly.OVERWRITTEN_READ, Anomaly.NONE);
  }

  @Test
  void searchOfAMalformedCandidateIsNotRepeated() throws IOException {
    leader.searcher =
        (candidate, known, complete, losses) -> {
          throw new FormatException("truncated input");
        };
    submitRepeatedCall(Anomaly.OVERWRITTEN_READ);

    leader.advanceSeconds(70);

    assertThat(leader.state.getLaterCalls().listPending()).isEmpty();
  }

  @Test
  void format4WithdrawsAReportByItsShownOccurrenceAlone() throws IOException {
    leader.state.resetState();
    leader.submitCommand(new StateCommand.UpgradeFormat(4, 0).encode());
    replayNewWitness(PROVEN);
    postFinding(FindingState.CONFIRMED);
    replayNewWitness(PROVEN);

    leader.completeJob(leaseAfter(66), OFFSET);

    postFinding(FindingState.ANOMALY);
    assertThat(leader.log)
        .noneMatch(command -> new String(command, StandardCharsets.UTF_8).contains("delivery"));
  }

  @Test
  void newRepairJobWithdrawsTheReport() throws IOException {
    leader.readers = new ConsultedReaders(List.of(new Resource("redis", "stock:7", "")), Map.of());
    replayNewWitness(createOutcome("overwritten", ProofKind.LOST_WRITE));
    postFinding(FindingState.CONFIRMED);
    leader
        .getService(ReaderRegistry.class)
        .reportReaderSites(
            "collector",
            new ReaderRegistry.SitePage(
                List.of(new ReaderSite(1, "redis", new KeyTemplate("stock:{}", false), 1)), 0, 1));

    leader.completeJob(leaseAfter(66), new Verdict.Benign("a job repairs it"));
    assertThat(leader.getOnlyFinding().reason()).contains("withdrawn", "a job repairs it");
    postFinding(FindingState.BENIGN);
  }

  @Test
  void newLeaderWaitsForTheSitesOfACollectorThatStartsLater() throws IOException {
    Member collector =
        new Member("collector", 1, Set.of(Role.COLLECTOR), "host", "http://host", "host:7450");
    leader.submitCommand(new StateCommand.RegisterNode(collector).encode());
    leader.readers = new ConsultedReaders(List.of(new Resource("redis", "stock:7", "")), Map.of());
    replayNewWitness(createOutcome("overwritten", ProofKind.LOST_WRITE));
    leader.startTerm();
    assertThat(leaseAfter(90)).isNull();

    leader
        .getService(ReaderRegistry.class)
        .reportReaderSites(
            collector.id(),
            new ReaderRegistry.SitePage(
                List.of(new ReaderSite(1, "redis", new KeyTemplate("stock:{}", false), 1)), 0, 1));

    assertThat(leaseAfter(1)).isNotNull();
  }

  @Test
  void duplicateAfterManyRefundedOnesIsReplayedBeforeItExpires() throws IOException {
    for (int count = 0; count < 10; count++) {
      replayNewWitness(OFFSET);
    }
    leader.advanceSeconds(61);
    leader.reportWorker(TestLeader.WORKER, 1);

    assertThat(leader.offerWitness(Samples.createAnomalyAt(1, leader.now)).accepted()).isTrue();
  }

  @Test
  @KnownBug("sampled-duplicates")
  void duplicateBetweenTwoRefundedOnesIsReplayed() throws IOException {
    for (int count = 0; count < 10; count++) {
      replayNewWitness(OFFSET);
    }
    leader.advanceSeconds(20);
    leader.reportWorker(TestLeader.WORKER, 1);

    assertThat(leader.offerWitness(Samples.createAnomalyAt(1, leader.now)).accepted()).isTrue();
  }

  @Test
  @KnownBug("gap-before-outage")
  void gapJustBeforeAnOutageOfAllControllersLeavesTheRefundUnknown() throws IOException {
    leader.searcher =
        (candidate, known, complete, losses) ->
            List.of(new LaterCalls(1, 0, List.of(), 0, !losses.isEmpty(), true));
    var registration =
        new EmitterRegistration(new Origin(7, "refunder", "refunder-0", "build-1"), 0, "");
    leader.submitCommand(
        new StateCommand.UpdateRoster(List.of(registration), List.of(), List.of(), List.of())
            .encode());
    replayNewWitness(PROVEN);
    long gapMicros = EpochMicros.of(leader.now);
    sendDefects(
        List.of(
            new WindowDefect(
                new MissingEvidence(MissingEvidence.Cause.GAP, 7, 3, 3, ""),
                gapMicros,
                gapMicros,
                WindowDefect.Scope.ALL,
                Set.of(),
                true)));

    leader.now = leader.now.plusSeconds(60);
    leader.startTerm();
    sendDefects(List.of());

    assertThat(leaseAfter(10).laterCalls()).singleElement().matches(LaterCalls::hasGap);
  }

  @Test
  void unminimizedCandidateIsDroppedWithoutAReplayIfNothingIsNew() throws IOException {
    var verdict = (Verdict.Reproduced) createOutcome("overwritten", ProofKind.LOST_WRITE);
    replayNewWitness(
        new Verdict.Reproduced(
            verdict.proof(),
            Samples.createCandidate(createAnomaly(1), Samples.SERVICE, "build-1")));
    assertThat(leader.state.listBlobIds()).hasSize(3);

    assertThat(leaseAfter(66)).isNull();
    assertThat(leader.state.listBlobIds()).hasSize(2);
  }

  private void sendDefects(List<WindowDefect> defects) throws IOException {
    leader
        .getService(CollectorRegistry.class)
        .sendHeartbeat(
            new CollectorHeartbeat(
                new Member("collector", 1, Set.of(Role.COLLECTOR), "host", "http://host", "host:1"),
                0,
                -1,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                CollectorHealth.NORMAL,
                new CollectorStatus(
                    new CollectorStatus.Ingestion(0, 0, 0, 0, 0, 0, false, "", 0, 0L),
                    new CollectorStatus.Windows(1, 100, 0, List.of()),
                    List.of(),
                    Map.of(),
                    defects,
                    List.of(),
                    false)));
  }

  private void submitRepeatedCall(Anomaly anomaly) throws IOException {
    Witness witness = Samples.moveWitness(Samples.createWitness(1, 1, anomaly), leader.now);
    PackedCandidate packed =
        PackedCandidate.of(Samples.createCandidate(witness, Samples.SERVICE, "build-1"));
    leader
        .getService(CandidateSink.class)
        .submitCandidate(
            new PackedCandidate(
                witness,
                packed.conflict(),
                List.of(),
                packed.compressed(),
                /* repeatsCall= */ true));
  }

  private void replayNewWitness(Verdict verdict) throws IOException {
    leader.reportWorker(TestLeader.WORKER, 1);
    leader.replayWitness(Samples.createAnomalyAt(1, leader.now), verdict);
  }

  private ReplayJob leaseAfter(int seconds) throws IOException {
    leader.advanceSeconds(seconds);
    leader.reportWorker(TestLeader.WORKER, 1);
    return leader.leaseJob();
  }

  private List<Finding> listPosts() throws IOException {
    return leader.listPosts();
  }

  private void postFinding(FindingState expectedState) throws IOException {
    assertThat(listPosts()).extracting(Finding::state).containsExactly(expectedState);
    leader.deliverPosts();
    assertThat(listPosts()).isEmpty();
  }
}
