package io.raceproof.controller.leader;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raceproof.controller.blob.BlobId;
import io.raceproof.controller.state.ControllerState;
import io.raceproof.protocol.cluster.ReplayJob;
import io.raceproof.protocol.finding.Evidence;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.json.Json;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.MissingEvidence;
import io.raceproof.protocol.witness.Witness;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Random histories give the same state on every replica, wherever a snapshot cuts the log. */
class StateDeterminismTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void snapshotPlusLogSuffixEqualsTheLeader(long seed) throws IOException {
    Random random = new Random(seed);
    TestLeader leader = new TestLeader();
    for (int step = 0; step < 600; step++) {
      runRandomStep(leader, random);
    }

    ControllerState replica = new ControllerState(new InMemoryBlobStore());
    for (byte[] command : leader.log) {
      replica.applyCommand(command);
      if (random.nextInt(30) == 0) {
        byte[] snapshot = writeSnapshot(replica);
        replica = new ControllerState(new InMemoryBlobStore());
        replica.readSnapshot(new ByteArrayInputStream(snapshot));
      }
    }

    assertThat(writeSnapshot(replica)).isEqualTo(writeSnapshot(leader.state));
    assertThat(replica.getReports().listReports()).isNotEmpty();
    for (BlobId id : replica.listBlobIds()) {
      assertThat(leader.blobs.readBlob(id)).hasSize(id.byteCount());
    }
  }

  @Test
  void snapshotResumesCommandsBeforeItWritesTheSignaturesAndOmitsNoField() throws IOException {
    Random random = new Random(2);
    TestLeader leader = new TestLeader();
    for (int step = 0; step < 600; step++) {
      runRandomStep(leader, random);
    }
    for (int signature = 10_000; signature < 12_000; signature++) {
      leader.submitWitness(Samples.createAnomaly(signature));
    }
    byte[] signatures = Json.encodeValue(leader.state.getSignatures());
    ByteArrayOutputStream output = new ByteArrayOutputStream();

    leader.state.writeSnapshot(
        output, () -> assertThat(output.size()).isLessThan(signatures.length));

    assertThat(output.toString(UTF_8).contains(new String(signatures, UTF_8))).isTrue();
  }

  /**
   * No state of a test sets every field, and a snapshot would silently lose one that no copy has.
   */
  @ParameterizedTest
  @CsvSource({
    "SignatureTable, 9",
    "SignatureHistory, 11",
    "KeptCandidates, 1",
    "IncompleteClasses, 3",
    "UntestedMarks, 2"
  })
  void copiedClassHasOnlyTheFieldsThatItsCopyMethodKnows(String className, int expectedCount)
      throws ClassNotFoundException {
    assertThat(Class.forName("io.raceproof.controller.state." + className).getDeclaredFields())
        .filteredOn(field -> !Modifier.isStatic(field.getModifiers()))
        .hasSize(expectedCount);
  }

  @Test
  void snapshotOmitsTheChangesAfterItResumesCommands() throws IOException {
    Random random = new Random(1);
    TestLeader leader = new TestLeader();
    for (int step = 0; step < 600; step++) {
      runRandomStep(leader, random);
    }
    byte[] expected = writeSnapshot(leader.state);
    long lastJobId = leader.state.getJobs().getLastJobId();
    ByteArrayOutputStream output = new ByteArrayOutputStream();

    leader.state.writeSnapshot(
        output,
        () ->
            assertThatNoException()
                .isThrownBy(
                    () -> {
                      for (int step = 0; step < 600; step++) {
                        runRandomStep(leader, random);
                      }
                    }));

    assertThat(leader.state.getJobs().getLastJobId()).isGreaterThan(lastJobId);
    assertThat(output.toByteArray()).isEqualTo(expected);
  }

  @Test
  void unknownFormatVersionStopsTheReplica() {
    ControllerState state = new ControllerState(new InMemoryBlobStore());

    assertThatThrownBy(() -> state.applyCommand(new byte[] {6, '{', '}'}))
        .hasMessageContaining("format version 6");
    assertThatThrownBy(() -> state.readSnapshot(new ByteArrayInputStream(new byte[] {6})))
        .hasMessageContaining("format version 6");
  }

  private static void runRandomStep(TestLeader leader, Random random) throws IOException {
    Witness witness =
        Samples.createWitness(
            random.nextInt(40),
            random.nextInt(3),
            random.nextBoolean() ? Anomaly.NONE : Anomaly.SHARED_CHECK);
    switch (random.nextInt(8)) {
      case 0 -> leader.advanceSeconds(1);
      case 1 -> leader.reportWorker(TestLeader.WORKER, random.nextInt(2));
      case 2 -> leader.offerWitness(witness);
      case 3 ->
          leader.submitCandidate(
              Samples.createCandidate(
                  witness,
                  Samples.SERVICE,
                  "build-2",
                  new MissingEvidence(MissingEvidence.Cause.GAP, 1, 2, 3, "")));
      case 4, 5 -> leader.submitWitness(witness);
      default -> {
        ReplayJob job = leader.leaseJob();
        List<Verdict> verdicts =
            List.of(
                Samples.REFUTED,
                new Verdict.Ordered("ordered"),
                new Verdict.Inconclusive("reason", "remedy"),
                Samples.createConfirmed(
                    random.nextBoolean() ? Evidence.OBSERVED : Evidence.PREDICTED,
                    "key",
                    "cause-" + random.nextInt(50),
                    "cause-" + random.nextInt(50)));
        if (job != null) {
          leader.completeJob(job, verdicts.get(random.nextInt(verdicts.size())));
        }
      }
    }
  }

  static byte[] writeSnapshot(ControllerState state) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    state.writeSnapshot(output, () -> {});
    return output.toByteArray();
  }
}
