package io.raceproof.controller.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.controller.blob.BlobId;
import io.raceproof.protocol.cluster.CandidateSink;
import io.raceproof.protocol.cluster.PackedCandidate;
import io.raceproof.protocol.cluster.ReplayJob;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.Witness;
import io.raceproof.testsupport.KnownBug;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A signature is refuted only by verdicts on all its classes, and those verdicts are sampled. */
class UntestedClassTest {
  private static final long SIGNATURE = 1;

  private final TestLeader leader = new TestLeader();
  private long nextSignature = 1000;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shedClassKeepsItsSignatureIncompleteUntilItsVerdict(boolean refutedFirst)
      throws IOException {
    if (refutedFirst) {
      leader.replayWitness(createWitness(SIGNATURE, 1), Samples.REFUTED);
    }
    for (int index = 0; index < 100; index++) {
      leader.offerWitness(createWitness(nextSignature++, 1));
    }
    assertThat(leader.offerWitness(createWitness(SIGNATURE, 2)).accepted()).isFalse();
    leader.advanceSeconds(30);
    ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
    leader.state.writeSnapshot(snapshot, () -> {});
    leader.state.readSnapshot(new ByteArrayInputStream(snapshot.toByteArray()));
    leader.startTerm();
    if (!refutedFirst) {
      leader.replayWitness(createWitness(SIGNATURE, 1), Samples.REFUTED);
    }

    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.INCOMPLETE);
    assertThat(leader.getOnlyFinding().reason()).startsWith("1 of its classes had no room");

    leader.replayWitness(createWitness(SIGNATURE, 2), Samples.REFUTED);
    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.REFUTED);
  }

  @Test
  @KnownBug("kept-candidates-fill-disk")
  void keptCandidatesLeaveRoomOnASmallDisk() throws IOException {
    long diskBytes = 320L << 20;
    leader.reportWorker(TestLeader.WORKER, 1);
    long usedBytes = 0;

    for (int index = 0; index < 40; index++) {
      leader.blobs.freeBytes = diskBytes - usedBytes;
      Witness witness = Samples.createWitness(nextSignature++, 1, Anomaly.NONE);
      PackedCandidate packed =
          PackedCandidate.of(Samples.createCandidate(witness, Samples.SERVICE, "build-1"));
      // A gzip reader ignores the padding.
      Bytes content = Bytes.wrap(Arrays.copyOf(packed.compressed().unwrap(), 2 << 20));
      leader
          .getService(CandidateSink.class)
          .submitCandidate(new PackedCandidate(witness, packed.conflict(), List.of(), content));
      ReplayJob job = leader.leaseJob();
      if (job != null) {
        leader.completeJob(job, new Verdict.Inconclusive("a start timed out", ""));
      }
      usedBytes = 0;
      for (BlobId id : leader.state.listBlobIds()) {
        usedBytes += leader.blobs.readBlob(id).length;
      }
    }

    assertThat((diskBytes - usedBytes) / (1 << 20)).isGreaterThanOrEqualTo(256);
  }

  @Test
  void inconclusiveClassCountsAfterOthersHaveDisplacedItsCandidate() throws IOException {
    for (int classId = 1; classId <= 4; classId++) {
      leader.replayWitness(
          createWitness(SIGNATURE, classId), new Verdict.Inconclusive("class " + classId, ""));
    }
    for (int classId = 2; classId <= 4; classId++) {
      leader.replayWitness(createWitness(SIGNATURE, classId), Samples.REFUTED);
    }

    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.INCONCLUSIVE);
    assertThat(leader.getOnlyFinding().reason()).contains("class 1");

    leader.replayWitness(createWitness(SIGNATURE, 1), Samples.REFUTED);
    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.REFUTED);
  }

  @Test
  void refutedClassesAreResampledBesideABacklog() throws IOException {
    for (long signature = 1; signature <= 20; signature++) {
      leader.replayWitness(createWitness(signature, 1), Samples.REFUTED);
    }
    leader.advanceSeconds(20);
    leader.reportWorker(TestLeader.WORKER, 0);
    for (int index = 0; index < 300; index++) {
      leader.submitWitness(createWitness(nextSignature++, 1));
    }

    List<Witness> resamples = new ArrayList<>();
    for (long signature = 1; signature <= 20; signature++) {
      Witness witness = createWitness(signature, 1);
      if (leader.offerWitness(witness).accepted()) {
        leader.submitWitness(witness);
        resamples.add(witness);
      }
    }
    int leasedCount = 0;
    for (int index = 0; index < 100; index++) {
      ReplayJob job = leader.leaseJob();
      leasedCount += resamples.contains(job.decodeCandidate().witness()) ? 1 : 0;
      leader.completeJob(job, Samples.REFUTED);
    }

    assertThat(resamples).hasSize(8);
    assertThat(leasedCount).isEqualTo(5);
  }

  @Test
  void queueLeavesRoomOnASmallDiskAndCountsWhatItSheds() throws IOException {
    leader.blobs.freeBytes = 400L << 20;
    for (int index = 0; index < 100; index++) {
      Witness witness = Samples.createWitness(nextSignature++, 1, Anomaly.NONE);
      PackedCandidate packed =
          PackedCandidate.of(Samples.createCandidate(witness, Samples.SERVICE, "build-1"));
      Bytes content = Bytes.wrap(ByteBuffer.allocate(2 << 20).putInt(index).array());
      leader
          .getService(CandidateSink.class)
          .submitCandidate(new PackedCandidate(witness, packed.conflict(), List.of(), content));
    }

    assertThat(leader.blobs.freeBytes >> 20).isBetween(300L, 340L);
    assertThat(leader.listFindings())
        .hasSize(100)
        .map(Finding::state)
        .containsOnly(FindingState.PENDING, FindingState.INCOMPLETE);
  }

  private Witness createWitness(long signature, long classId) {
    return Samples.moveWitness(Samples.createWitness(signature, classId, Anomaly.NONE), leader.now);
  }
}
