package io.raceproof.controller.leader;

import static io.raceproof.controller.leader.Samples.createAnomaly;
import static io.raceproof.controller.leader.Samples.createConfirmed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raceproof.protocol.cluster.FindingStore;
import io.raceproof.protocol.cluster.ReplayJob;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.witness.Witness;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LostBlobTest {
  private final TestLeader leader = new TestLeader();
  private final FindingStore store = leader.getService(FindingStore.class);

  @BeforeEach
  void addWorker() throws IOException {
    leader.reportWorker(TestLeader.WORKER, 1);
  }

  @Test
  void reportWithoutItsBlobsRaisesAnAlertAndIsProvenByTheNextOccurrence() throws IOException {
    String id = createReport();
    leader.state.listBlobIds().forEach(leader.blobs::loseBlob);
    leader.advanceSeconds(1);

    assertThat(leader.getStatus().alerts()).anyMatch(alert -> alert.contains("proof of " + id));
    assertThat(store.getFinding(id).finding().reason()).contains("no controller holds its proof");
    assertThatThrownBy(() -> store.getBundle(id)).hasMessageContaining("once its race recurs");

    Witness recurrence = createAnomaly(1);
    assertThat(leader.offerWitness(recurrence).accepted()).isTrue();
    leader.submitWitness(recurrence);
    ReplayJob job = leader.leaseJob();
    assertThat(job.reportedProofs()).isEmpty();
    leader.completeJob(job, createConfirmed("a"));

    assertThat(store.getBundle(id).candidate().witness()).isEqualTo(recurrence);
    assertThat(leader.getStatus().alerts()).noneMatch(alert -> alert.contains(id));
  }

  @Test
  void survivingCandidateIsReplayedWithoutARecurrence() throws IOException {
    String id = createReport();
    leader.blobs.loseBlob(
        leader.state.getReports().findReport(id).orElseThrow().getProof().proof());
    leader.advanceSeconds(1);
    leader.completeJob(leader.leaseJob(), createConfirmed("a"));

    assertThat(store.getBundle(id).proof()).isNotNull();
  }

  @Test
  void restoredFilesEndTheAlert() throws IOException {
    String id = createReport();
    List<byte[]> contents =
        leader.state.listBlobIds().stream().map(leader.blobs::loseBlob).toList();
    leader.advanceSeconds(1);
    contents.forEach(leader.blobs::storeBlob);
    leader.advanceSeconds(1);

    assertThat(store.getBundle(id).proof()).isNotNull();
    assertThat(leader.getStatus().alerts()).noneMatch(alert -> alert.contains(id));
  }

  @Test
  void queuedJobWithoutItsCandidateNoLongerBlocksItsClass() throws IOException {
    leader.submitWitness(createAnomaly(1));
    leader.state.listBlobIds().forEach(leader.blobs::loseBlob);
    leader.advanceSeconds(1);

    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.INCOMPLETE);
    assertThat(leader.leaseJob()).isNull();
    assertThat(leader.offerWitness(createAnomaly(1)).accepted()).isTrue();
  }

  private String createReport() throws IOException {
    leader.replayWitness(createAnomaly(1), createConfirmed("a"));
    return leader.getOnlyFinding().id();
  }
}
