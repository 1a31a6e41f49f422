package io.raceproof.controller.leader;

import static io.raceproof.controller.leader.StateDeterminismTest.writeSnapshot;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raceproof.controller.state.ForeignRecords;
import io.raceproof.controller.state.Report;
import io.raceproof.controller.state.ReportTable;
import io.raceproof.controller.state.SignatureHistory;
import io.raceproof.controller.state.StateCommand;
import io.raceproof.protocol.batch.EmitterLedger;
import io.raceproof.protocol.cluster.DecisionStore;
import io.raceproof.protocol.cluster.EmitterProgress;
import io.raceproof.protocol.cluster.EmitterRegistration;
import io.raceproof.protocol.cluster.EventRange;
import io.raceproof.protocol.cluster.FindingStore;
import io.raceproof.protocol.cluster.LaterCalls;
import io.raceproof.protocol.cluster.ReplayJob;
import io.raceproof.protocol.cluster.RevisionSource;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.finding.Decision;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.witness.Witness;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class ForeignRecordsTest {
  private final TestLeader foreign = new TestLeader();
  private final TestLeader running = new TestLeader();

  @ParameterizedTest
  @CsvSource({
    "BUG, true, CONFIRMED",
    "BUG, false, CONFIRMED",
    "UNDECIDED, true, ANOMALY",
    "UNDECIDED, false, ANOMALY"
  })
  void laterDecisionOfTwoBackupsAppliesInEitherOrder(
      Decision later, boolean olderFirst, FindingState expected) throws IOException {
    addAnomalies();
    var older = decideAndListRecords(Decision.ACCEPTABLE);
    var newer = decideAndListRecords(later);

    mergeRecords(olderFirst ? older : newer);
    running.state.readSnapshot(new ByteArrayInputStream(writeSnapshot(running.state)));
    mergeRecords(olderFirst ? newer : older);

    assertThat(running.getOnlyFinding().state()).isEqualTo(expected);
  }

  @ParameterizedTest
  @EnumSource(names = {"BUG", "UNDECIDED"})
  void ownDecisionOutlastsABackupWithALaterClock(Decision backedUp) throws IOException {
    addAnomalies();
    mergeRecords(decideAndListRecords(Decision.BUG));
    decideOutcome(running, Decision.ACCEPTABLE);

    mergeRecords(decideAndListRecords(backedUp));

    assertThat(running.getOnlyFinding().state()).isEqualTo(FindingState.BENIGN);
  }

  @Test
  void jobGetsTheRefundThatTheOtherHistoryFound() throws IOException {
    List<LaterCalls> found =
        List.of(new LaterCalls(1, 0, List.of("POST /refunds"), 0, false, true));
    foreign.searcher = (candidate, known, complete, lossyServices) -> found;
    Witness witness = Samples.createAnomalyAt(1, foreign.now);
    foreign.submitWitness(witness);
    foreign.advanceSeconds(70);

    mergeRecords(ForeignRecords.listPrerequisites(foreign.state));

    assertThat(running.state.getLaterCalls().getResults(witness)).isEqualTo(found);
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "true, true", "false, true"})
  void deletionInTheNewerBackupAppliesUnlessTheRaceHasRecurred(boolean olderFirst, boolean recurs)
      throws IOException {
    foreign.reportWorker(TestLeader.WORKER, 1);
    foreign.replayWitness(Samples.createAnomaly(1), Samples.createConfirmed("lookup"));
    List<byte[]> older = encodeBackup();
    foreign.advanceSeconds(1);
    foreign.getService(FindingStore.class).deleteFinding(foreign.getOnlyFinding().id());
    foreign.advanceSeconds(1);
    if (recurs) {
      foreign.replayWitness(
          Samples.createAnomalyAt(1, foreign.now), Samples.createConfirmed("lookup"));
    }
    List<byte[]> newer = encodeBackup();

    running.submitCommand(StateCommand.encodeBatch(olderFirst ? older : newer));
    running.submitCommand(StateCommand.encodeBatch(olderFirst ? newer : older));

    assertThat(running.listFindings()).isEqualTo(foreign.listFindings());
  }

  @Test
  void mergedPreviewWaitsForItsJobOrForTheProofInALaterBackup() throws IOException {
    foreign.reportWorker(TestLeader.WORKER, 1);
    ReplayJob job = ReportPreviewTest.previewJob(foreign, 1);
    foreign.advanceSeconds(1);

    running.submitCommand(StateCommand.encodeBatch(encodeBackup()));
    assertThat(running.listPosts()).isEmpty();

    foreign.completeJob(job, ReportPreviewTest.PROOF);
    running.submitCommand(StateCommand.encodeBatch(encodeBackup()));
    assertThat(running.state.getReports().listReports()).singleElement().matches(Report::hasBundle);
  }

  @Test
  void eventsThatTheOtherHistoryAnalyzedAreNotPending() throws IOException {
    saveProgress(foreign, 60, 60, List.of());
    saveProgress(running, 100, 50, List.of(new EventRange(0, 50)));

    mergeRecords(ForeignRecords.listPrerequisites(foreign.state));
    saveProgress(running, 110, 60, List.of(new EventRange(0, 50)));

    assertThat(running.state.getRoster().getSavedEvents(7).analyzed()).isEqualTo(110);
    assertThat(running.state.getRoster().getSavedEvents(7).pending()).isZero();
  }

  private static void saveProgress(
      TestLeader leader, long eventCount, long analyzedCount, List<EventRange> missingRanges)
      throws IOException {
    var registration = new EmitterRegistration(new Origin(7, "shop", "shop-0", ""), 0, "");
    leader.submitCommand(
        new StateCommand.UpdateRoster(List.of(registration), List.of(), List.of(), List.of())
            .encode());
    var progress =
        new EmitterProgress(
            7,
            eventCount,
            0,
            new EmitterLedger(eventCount, eventCount, 0, 0, 0, 0),
            analyzedCount,
            missingRanges,
            List.of(),
            List.of());
    leader.submitCommand(
        new StateCommand.SaveCoverage(List.of(), List.of(progress), 0, leader.now).encode());
  }

  @Test
  void reportThatTheOtherHistoryPostedIsNotPostedAgain() throws IOException {
    for (TestLeader leader : List.of(foreign, running)) {
      leader.reportWorker(TestLeader.WORKER, 1);
      leader.replayWitness(Samples.createAnomaly(1), ReportPreviewTest.PROOF);
    }
    foreign.deliverPosts();
    assertThat(foreign.listPosts()).isEmpty();
    assertThat(running.listPosts()).hasSize(1);

    running.submitCommand(StateCommand.encodeBatch(encodeBackup()));

    assertThat(running.listPosts()).isEmpty();
  }

  @Test
  void decisionRightAfterAnEmptyStartCanBeRepeated() {
    running.state.resetState();

    assertThatThrownBy(
            () -> running.getService(DecisionStore.class).decideOutcome("oc-1", Decision.BUG, ""))
        .isInstanceOf(IOException.class);
  }

  private List<byte[]> encodeBackup() {
    List<StateCommand> records = new ArrayList<>(ForeignRecords.listPrerequisites(foreign.state));
    ReportTable reports = foreign.state.getReports();
    reports.listReports().forEach(report -> records.add(new StateCommand.MergeReport(report)));
    for (SignatureHistory history : foreign.state.getSignatures().listHistories()) {
      records.add(
          new StateCommand.MergeSignature(
              history,
              history.findReport(reports).map(Report::getProof).orElse(null),
              foreign.state.getJobs().listGroupJobs(history.getId()),
              foreign.now));
    }
    return records.stream().map(StateCommand::encode).toList();
  }

  private void addAnomalies() throws IOException {
    for (TestLeader leader : List.of(foreign, running)) {
      leader.reportWorker(TestLeader.WORKER, 1);
      leader.replayWitness(Samples.createAnomaly(1), Samples.createOutcome("overdrawn"));
    }
  }

  private List<StateCommand.MergeRecord> decideAndListRecords(Decision decision)
      throws IOException {
    foreign.advanceSeconds(1);
    decideOutcome(foreign, decision);
    return ForeignRecords.listPrerequisites(foreign.state);
  }

  private static void decideOutcome(TestLeader leader, Decision decision) throws IOException {
    long revision = leader.getService(RevisionSource.class).readRevision().revision();
    leader
        .getService(DecisionStore.class)
        .decideOutcomeOnce(leader.getOnlyFinding().outcomeId(), decision, "", revision);
  }

  private void mergeRecords(List<StateCommand.MergeRecord> records) throws IOException {
    for (StateCommand record : records) {
      running.submitCommand(record.encode());
    }
  }
}
