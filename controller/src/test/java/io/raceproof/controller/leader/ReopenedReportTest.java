package io.raceproof.controller.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.cluster.ReplayJob;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.finding.Severity;
import io.raceproof.protocol.finding.Verdict;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A low report is fixed by build 2, and a rollback to build 1 reopens it. */
class ReopenedReportTest {
  private static final Verdict LOW = Samples.createVariant(Severity.LOW, Samples.SERVICE);
  private static final Verdict HIGH = Samples.createVariant(Severity.HIGH, Samples.SERVICE);

  private final TestLeader leader = new TestLeader();

  @BeforeEach
  void fixReport() throws IOException {
    leader.reportWorker(TestLeader.WORKER, 1);
    leader.replayWitness(Samples.createAnomaly(1), LOW);
    leader.completeJob(leaseJob(2), Samples.REFUTED);
    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.FIXED);
  }

  @Test
  void laterDeclarationRaisesTheSeverity() throws IOException {
    leader.completeJob(leaseJob(1), LOW);
    assertThat(leaseJob(1)).isNull();

    leader.settingsFingerprint++;
    assertRetryRaisesSeverity();
  }

  @Test
  void moreSevereRerunIsProvenAgain() throws IOException {
    leader.completeJob(leaseJob(1), HIGH);

    assertRetryRaisesSeverity();
  }

  private void assertRetryRaisesSeverity() throws IOException {
    ReplayJob retry = leaseJob(1);
    assertThat(retry).isNotNull().extracting(ReplayJob::bundle).isNull();
    leader.completeJob(retry, HIGH);
    assertThat(leader.getOnlyFinding().severity()).isEqualTo(Severity.HIGH);
    assertThat(leaseJob(1)).isNull();
  }

  private ReplayJob leaseJob(long buildFingerprint) throws IOException {
    leader.reportWorker(TestLeader.WORKER, buildFingerprint);
    leader.advanceSeconds(2);
    return leader.leaseJob();
  }
}
