package io.raceproof.controller.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.cluster.CandidateSink;
import io.raceproof.protocol.cluster.PackedCandidate;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.Signature;
import io.raceproof.protocol.witness.Witness;
import io.raceproof.testsupport.KnownBug;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Many classes of one key or key pattern, and one race that occurs once. */
class HotKeyBacklogTest {
  private static final long RARE_SITE_ID = 1000;

  private final TestLeader leader = new TestLeader();

  @ParameterizedTest
  @CsvSource({"1, 1", "1, 2", "500, 2"})
  void backlogLeavesAssembliesForAnotherKey(int backlogKeyCount, long patternId)
      throws IOException {
    for (Witness witness : createBacklog(500, backlogKeyCount)) {
      leader.offerWitness(witness);
    }

    assertThat(leader.offerWitness(createRace(patternId, -1, Anomaly.SHARED_CHECK)).accepted())
        .isTrue();
  }

  @ParameterizedTest
  @CsvSource({"1, 2, -1, NONE", "1, 1, -1, NONE", "500, 2, -1, NONE", "1, 1, 0, SHARED_CHECK"})
  void raceIsLeasedAheadOfTheBacklog(
      int backlogKeyCount, long patternId, long keyHash, Anomaly anomaly) throws IOException {
    for (Witness witness : createBacklog(500, backlogKeyCount)) {
      leader.submitWitness(witness);
    }
    Witness race = createRace(patternId, keyHash, anomaly);
    leader.submitWitness(race);

    List<Witness> leased = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      leased.add(leader.leaseJob().decodeCandidate().witness());
    }

    assertThat(leased).contains(race);
  }

  @ParameterizedTest
  @CsvSource({"2, -1, NONE", "1, 0, SHARED_CHECK"})
  void overflowThatOneKeyHasFilledStillTakesAnotherKeyAndRareSites(
      long patternId, long keyHash, Anomaly anomaly) throws IOException {
    Bytes traces = Bytes.wrap(new byte[PackedCandidate.MAX_COMPRESSED_BYTES]);
    for (Witness witness : createBacklog(514, 1)) {
      PackedCandidate small =
          PackedCandidate.of(Samples.createCandidate(witness, Samples.SERVICE, "build-1"));
      leader
          .getService(CandidateSink.class)
          .submitCandidate(new PackedCandidate(witness, small.conflict(), List.of(), traces));
      leader.log.clear();
    }
    assertThat(leader.state.getJobs().listJobs()).hasSize(512);

    leader.submitWitness(createRace(patternId, keyHash, anomaly));

    assertThat(leader.state.getJobs().listJobs()).hasSize(513);
  }

  @Test
  @KnownBug("key-backlog")
  void raceBetweenTwoFrequentSitesOfTheBacklogIsLeasedEarly() throws IOException {
    List<Witness> backlog = createBacklog(500, 1);
    for (Witness witness : backlog) {
      leader.submitWitness(witness);
    }

    List<Witness> leased = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      leased.add(leader.leaseJob().decodeCandidate().witness());
    }

    assertThat(leased).contains(backlog.get(250));
  }

  /** Returns classes of pattern 1, on the key hashes from 0 to {@code keyCount - 1}. */
  private static List<Witness> createBacklog(int classCount, int keyCount) {
    List<Witness> witnesses = new ArrayList<>();
    for (int index = 0; index < classCount; index++) {
      witnesses.add(
          createWitness(
              Signature.of(1, index % 20, 20 + index / 20),
              index % keyCount,
              Anomaly.SHARED_CHECK));
    }
    return witnesses;
  }

  private static Witness createRace(long patternId, long keyHash, Anomaly anomaly) {
    return createWitness(Signature.of(patternId, RARE_SITE_ID, RARE_SITE_ID), keyHash, anomaly);
  }

  private static Witness createWitness(Signature signature, long keyHash, Anomaly anomaly) {
    Witness base = Samples.createAnomaly(1);
    return new Witness(
        signature,
        1,
        anomaly,
        keyHash,
        base.first(),
        base.second(),
        List.of(),
        base.startMicros(),
        base.endMicros());
  }
}
