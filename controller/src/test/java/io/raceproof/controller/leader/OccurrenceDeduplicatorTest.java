package io.raceproof.controller.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.cluster.CandidateSink;
import io.raceproof.protocol.cluster.OccurrenceTally;
import io.raceproof.protocol.cluster.WitnessOffer;
import io.raceproof.protocol.witness.Witness;
import io.raceproof.testsupport.KnownBug;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class OccurrenceDeduplicatorTest {
  private final TestLeader leader = new TestLeader();
  private final Witness witness = Samples.createAnomaly(1);

  @Test
  void resentCountIsAddedOnceAlsoAcrossALeaderChange() throws IOException {
    leader.submitWitness(witness);
    offerCount(10, 1, 0);
    offerCount(10, 1, 5000);
    leader.startTerm();
    offerCount(10, 1, 10_000);
    // The first attempt of this count never arrived.
    offerCount(3, 2, 1000);
    assertThat(leader.getOnlyFinding().occurrenceCount()).isEqualTo(13);
  }

  @Test
  @KnownBug("unsaved-counts")
  void acknowledgedCountSurvivesAnImmediateLeaderChange() throws IOException {
    leader.submitWitness(witness);
    leader.advanceSeconds(5);
    leader
        .getService(CandidateSink.class)
        .offerWitnesses(List.of(new WitnessOffer(witness, true, 10, 1, 0, List.of())));

    leader.startTerm();
    leader.advanceSeconds(10);

    assertThat(leader.getOnlyFinding().occurrenceCount()).isEqualTo(10);
  }

  @Test
  void talliesOfSeveralOwnersCountTheirMaximum() throws IOException {
    leader.submitWitness(witness);
    long startMicros = leader.now.plusSeconds(1).toEpochMilli() * 1000;
    offerTally(new OccurrenceTally(7, startMicros, 4, 4));
    offerTally(new OccurrenceTally(7, startMicros, 3, 0));
    offerTally(new OccurrenceTally(7, startMicros, 6, 0));
    offerTally(new OccurrenceTally(8, startMicros, 1, 1));
    assertThat(leader.getOnlyFinding().occurrenceCount()).isEqualTo(7);
  }

  @Test
  void newLeaderAddsOnlyTheNewOccurrencesOfAnEarlierInterval() throws IOException {
    leader.submitWitness(witness);
    long startMicros = leader.now.plusSeconds(1).toEpochMilli() * 1000;
    offerTally(new OccurrenceTally(7, startMicros, 4, 4));
    leader.startTerm();
    offerTally(new OccurrenceTally(7, startMicros, 6, 2));
    assertThat(leader.getOnlyFinding().occurrenceCount()).isEqualTo(6);
  }

  @Test
  void recountOfWhatAnEarlierReleaseSentAddsNothing() throws IOException {
    leader.submitWitness(witness);
    long startMicros = leader.now.plusSeconds(1).toEpochMilli() * 1000;
    leader.advanceSeconds(5);
    offerCount(4, 1, 0);
    offerTally(new OccurrenceTally(7, startMicros, 4, 0));
    assertThat(leader.getOnlyFinding().occurrenceCount()).isEqualTo(4);
  }

  /** A collector that restarts offers its old witnesses again, without a count. */
  @Test
  void variantOfAWitnessThatIsReplayedAgainAddsNoOccurrence() throws IOException {
    TestLeader leader = new TestLeader();
    Witness witness = Samples.createAnomaly(1);
    leader.offerWitness(witness);
    leader.replayWitness(witness, Samples.createOutcome("overdrawn"));
    assertThat(leader.getOnlyFinding().occurrenceCount()).isEqualTo(1);

    leader.replayWitness(witness, Samples.createOutcome("lost"));

    assertThat(leader.state.getReports().listReports()).hasSize(2);
    assertThat(leader.getOnlyFinding().occurrenceCount()).isEqualTo(1);
  }

  @Test
  void occurrencesOfADeferredClassAreKeptUntilItIsQueued() throws IOException {
    TestLeader leader = new TestLeader();
    for (int signature = 1; signature <= 128; signature++) {
      leader.offerWitness(Samples.createAnomaly(signature));
    }
    Witness deferred = Samples.createAnomaly(1000);
    assertThat(leader.offerWitness(deferred).accepted()).isFalse();
    leader.advanceSeconds(6);

    assertThat(leader.offerWitness(deferred).accepted()).isTrue();
    leader.submitWitness(deferred);

    assertThat(leader.getOnlyFinding().occurrenceCount()).isEqualTo(2);
  }

  private void offerTally(OccurrenceTally tally) throws IOException {
    leader
        .getService(CandidateSink.class)
        .offerWitnesses(List.of(new WitnessOffer(witness, true, 0).withTallies(List.of(tally))));
    leader.advanceSeconds(5);
  }

  private void offerCount(long count, long countId, long ageMillis) throws IOException {
    leader
        .getService(CandidateSink.class)
        .offerWitnesses(
            List.of(new WitnessOffer(witness, true, count, countId, ageMillis, List.of())));
    leader.advanceSeconds(5);
  }
}
