package io.raceproof.controller.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.controller.state.EpochMicros;
import io.raceproof.controller.state.StateCommand;
import io.raceproof.protocol.cluster.DeployedBuild;
import io.raceproof.protocol.cluster.EmitterRegistration;
import io.raceproof.protocol.cluster.EmitterRoster;
import io.raceproof.protocol.cluster.ReplayJob;
import io.raceproof.protocol.cluster.Retirement;
import io.raceproof.protocol.cluster.RosterEntry;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.finding.Severity;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.witness.Witness;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which builds a rerun or a retry gets, and which changes cause one. */
class RerunBuildsTest {
  private static final DeployedBuild CANARY = new DeployedBuild(Samples.SERVICE, "build-1");
  private static final DeployedBuild STABLE = new DeployedBuild(Samples.SERVICE, "build-2");
  private static final Verdict PROOF = Samples.createVariant(Severity.HIGH, Samples.SERVICE);

  private final TestLeader leader = new TestLeader();

  @BeforeEach
  void startInstances() throws IOException {
    leader.reportWorker(TestLeader.WORKER, 1);
    startEmitter(1, CANARY);
    startEmitter(2, STABLE);
  }

  @Test
  void rerunKeepsAPinnedBuildUntilItsLastInstanceEnds() throws IOException {
    leader.pinnedBuilds = List.of(CANARY);
    leader.replayWitness(Samples.createAnomaly(1), PROOF);
    ReplayJob whileLive = leaseJob(2);
    assertThat(whileLive.pinnedBuilds()).containsExactly(CANARY);
    leader.completeJob(whileLive, PROOF);
    assertThat(leaseJob(2)).isNull();

    stopEmitter(1);
    ReplayJob afterEnd = leaseJob(2);
    assertThat(afterEnd.pinnedBuilds()).isEmpty();
    leader.pinnedBuilds = List.of();
    leader.completeJob(afterEnd, Samples.REFUTED);

    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.FIXED);
    assertThat(leaseJob(2)).isNull();
  }

  @Test
  void proofThatIsNotShownPinsItsBuildAndDiscardsARunningRerun() throws IOException {
    Witness shown = Samples.createAnomaly(1);
    Proof proof = ShownProofTest.createProof(12);
    leader.submitWitness(shown);
    ReplayJob first = leader.leaseJob();
    leader.completeJob(first, new Verdict.Reproduced(proof, first.decodeCandidate()));
    leader.submitWitness(Samples.createAnomaly(2));
    ReplayJob second = leader.leaseJob();
    ReplayJob unpinned = leaseJob(2);
    leader.pinnedBuilds = List.of(CANARY);
    leader.completeJob(second, new Verdict.Reproduced(proof));
    assertThat(leader.state.getReports().listReports())
        .map(report -> report.getProof().witness())
        .containsExactly(shown);
    leader.pinnedBuilds = List.of();
    leader.completeJob(unpinned, Samples.REFUTED);

    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.CONFIRMED);
    assertThat(leaseJob(2).pinnedBuilds()).containsExactly(CANARY);
  }

  @Test
  void restartOfAPinnedBuildReopensItsReport() throws IOException {
    leader.pinnedBuilds = List.of(CANARY);
    leader.replayWitness(Samples.createAnomaly(1), PROOF);
    leader.pinnedBuilds = List.of();
    stopEmitter(1);
    leader.completeJob(leaseJob(1), Samples.REFUTED);
    assertThat(leaseJob(1)).isNull();

    startEmitter(3, CANARY);
    ReplayJob afterRestart = leaseJob(1);

    assertThat(afterRestart.pinnedBuilds()).containsExactly(CANARY);
    leader.completeJob(afterRestart, PROOF);
    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.CONFIRMED);
    assertThat(leaseJob(1)).isNull();
  }

  @Test
  void newBuildOfAServiceThatOnlyTheFixCallsCausesARerun() throws IOException {
    leader.otherFingerprints = Map.of("ledger", 7L);
    leader.replayWitness(Samples.createAnomaly(1), PROOF);
    leader.startedServices = List.of(Samples.SERVICE, "ledger");
    leader.completeJob(leaseJob(2), Samples.REFUTED);
    assertThat(leaseJob(2)).isNull();

    leader.otherFingerprints = Map.of("ledger", 8L);

    assertThat(leaseJob(2)).isNotNull();
  }

  @Test
  void retryKeepsTheRecordedBuildUntilItsLastInstanceEnds() throws IOException {
    Verdict doubt = new Verdict.Inconclusive("the image is missing", "push it");
    leader.replayWitness(Samples.createAnomaly(1), doubt);
    assertThat(leaseJob(1)).isNull();
    ReplayJob whileLive = leaseJob(2);
    assertThat(whileLive.decodeCandidate().getBuildDigests()).containsValue(CANARY.buildDigest());
    leader.completeJob(whileLive, doubt);
    assertThat(leaseJob(2)).isNull();

    stopEmitter(1);

    assertThat(leaseJob(2).decodeCandidate().getBuildDigests()).containsValue(STABLE.buildDigest());
  }

  @Test
  void serviceWithoutInstancesKeepsTheBuildThatEndedLast() throws IOException {
    stopEmitter(2);
    stopEmitter(1);
    Map<String, List<String>> expected = Map.of(Samples.SERVICE, List.of(CANARY.buildDigest()));
    assertThat(leader.getService(EmitterRoster.class).listLiveBuilds()).isEqualTo(expected);

    leader.submitCommand(
        new StateCommand.SaveCoverage(
                List.of(), List.of(), 0, leader.now.plus(RosterEntry.RETENTION).plusSeconds(1))
            .encode());

    assertThat(leader.state.getRoster().listEntries()).isEmpty();
    assertThat(leader.getService(EmitterRoster.class).listLiveBuilds()).isEqualTo(expected);
  }

  private ReplayJob leaseJob(long buildFingerprint) throws IOException {
    leader.reportWorker(TestLeader.WORKER, buildFingerprint);
    leader.advanceSeconds(2);
    return leader.leaseJob();
  }

  private void startEmitter(long emitterId, DeployedBuild build) throws IOException {
    Origin origin = new Origin(emitterId, build.service(), "pod-" + emitterId, build.buildDigest());
    updateRoster(List.of(new EmitterRegistration(origin, emitterId, "")), List.of());
  }

  private void stopEmitter(long emitterId) throws IOException {
    leader.now = leader.now.plusSeconds(1);
    updateRoster(
        List.of(),
        List.of(new Retirement(emitterId, Retirement.Cause.SHUTDOWN, EpochMicros.of(leader.now))));
  }

  private void updateRoster(List<EmitterRegistration> registrations, List<Retirement> retirements)
      throws IOException {
    leader.submitCommand(
        new StateCommand.UpdateRoster(registrations, retirements, List.of(), List.of()).encode());
  }
}
