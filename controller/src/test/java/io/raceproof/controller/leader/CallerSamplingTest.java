package io.raceproof.controller.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.cluster.CandidateSink;
import io.raceproof.protocol.cluster.OfferDecision;
import io.raceproof.protocol.cluster.PackedCandidate;
import io.raceproof.protocol.cluster.ReplayInputs;
import io.raceproof.protocol.cluster.ReplayQueue;
import io.raceproof.protocol.cluster.WitnessOffer;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.ConflictHints;
import io.raceproof.protocol.witness.ConflictSummary;
import io.raceproof.protocol.witness.ConsultedReaders;
import io.raceproof.protocol.witness.SampleGroups;
import io.raceproof.protocol.witness.Witness;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Admission behind a backlog of likely harmless jobs. Each of those is as large as 32 jobs. */
class CallerSamplingTest {
  private static final int JOBS_PER_QUARTER = 32;
  private static final long CODE_GROUP_ID = 1;
  private static final long CALLER_GROUP_ID = 2;
  private static final Bytes TRACES = Bytes.wrap(new byte[PackedCandidate.MAX_COMPRESSED_BYTES]);

  private final TestLeader leader = new TestLeader();
  private long signatureCount;

  @Test
  void shortQueueAdmitsEveryClassOfAGroup() throws IOException {
    addRepresentative();

    assertThat(leader.offerWitness(createSample(CODE_GROUP_ID, CALLER_GROUP_ID)).accepted())
        .isTrue();
  }

  @Test
  void newLeaderLearnsOfARepresentativeThatIsOfferedAgain() throws IOException {
    Witness representative = createSample(CODE_GROUP_ID, CALLER_GROUP_ID);
    leader.replayWitness(representative, Samples.REFUTED);
    addHarmlessJobs(JOBS_PER_QUARTER);
    leader.startTerm();

    assertThat(leader.offerWitness(representative).accepted()).isFalse();

    assertThat(leader.offerWitness(createSample(CODE_GROUP_ID, CALLER_GROUP_ID)).accepted())
        .isFalse();
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "REVERSED_WRITES"})
  void representedClassIsNeitherAssembledNorRetainedWhenItExpires(Anomaly anomaly)
      throws IOException {
    addRepresentative();
    addHarmlessJobs(JOBS_PER_QUARTER);
    Witness sample =
        createWitness(anomaly).withSampleGroups(createGroups(CODE_GROUP_ID, CALLER_GROUP_ID));
    leader.advanceSeconds(40);

    OfferDecision decision = leader.offerWitness(sample);

    assertThat(List.of(decision.accepted(), decision.retained(), decision.untested()))
        .containsOnly(false);
    assertThat(leader.getStatus().replayQueue().deferred()).isEqualTo(1);
    leader.advanceSeconds(40);
    assertThat(leader.getStatus().replayQueue().shed()).isEqualTo(1);
  }

  /** The queue holds as much as 1,024 jobs, which 300 verdicts per minute drain in 205 s. */
  @ParameterizedTest
  @CsvSource({"300, 30, true", "300, 29, false", "200, 30, false", "300, 60, false"})
  void expiringSampleIsAssembledIfTheSandboxesWillReachIt(
      int verdictCount, int ageSeconds, boolean expected) throws IOException {
    addRepresentative();
    for (int index = 0; index < verdictCount; index++) {
      leader.replayWitness(createWitness(Anomaly.NONE), Samples.REFUTED);
    }
    addHarmlessJobs(JOBS_PER_QUARTER);
    Witness sample = createSample(CODE_GROUP_ID, CALLER_GROUP_ID);
    leader.advanceSeconds(ageSeconds);

    assertThat(leader.offerWitness(sample).accepted()).isEqualTo(expected);
  }

  @Test
  void samplesLeaveTheAssembliesToNewCodeAndTheirBacklogRetainsNoLog() throws IOException {
    addRepresentative();
    List<OfferDecision> refusals = new ArrayList<>();
    while (refusals.size() <= OfferPolicy.MAX_RETAINED_SAMPLE_BACKLOG) {
      Optional.of(leader.offerWitness(createSample(CODE_GROUP_ID, CALLER_GROUP_ID)))
          .filter(decision -> !decision.accepted())
          .ifPresent(refusals::add);
    }

    assertThat(refusals.get(0).retained()).isTrue();
    assertThat(refusals.get(refusals.size() - 1).retained()).isFalse();
    assertThat(leader.offerWitness(createWitness(Anomaly.NONE)).accepted()).isTrue();
  }

  @Test
  void incompleteOfferOfARepresentedClassIsNotAssembled() throws IOException {
    addRepresentative();
    addHarmlessJobs(JOBS_PER_QUARTER);
    WitnessOffer offer = new WitnessOffer(createSample(CODE_GROUP_ID, CALLER_GROUP_ID), false, 1);

    assertThat(leader.getService(CandidateSink.class).offerWitnesses(List.of(offer)))
        .noneMatch(decision -> decision.accepted() || decision.retained());
  }

  @Test
  void waitingClassIsAdmittedOnceTheQueueShrinks() throws IOException {
    addRepresentative();
    addHarmlessJobs(JOBS_PER_QUARTER);
    Witness sample = createSample(CODE_GROUP_ID, CALLER_GROUP_ID);
    assertThat(leader.offerWitness(sample).accepted()).isFalse();

    leader
        .getService(ReplayQueue.class)
        .completeJob(
            TestLeader.WORKER,
            leader.leaseJob().jobId(),
            Samples.REFUTED,
            new ReplayInputs(0, Map.of(), ConsultedReaders.NONE, Map.of()));

    assertThat(leader.offerWitness(sample).accepted()).isTrue();
  }

  @Test
  void newCallerPrecedesNewCombinationsAndNewCodePrecedesBoth() throws IOException {
    addRepresentative();
    addHarmlessJobs(JOBS_PER_QUARTER);
    assertThat(leader.offerWitness(createSample(CODE_GROUP_ID, 3)).accepted()).isTrue();

    addHarmlessJobs(JOBS_PER_QUARTER);

    assertThat(leader.offerWitness(createSample(CODE_GROUP_ID, 4)).accepted()).isFalse();
    assertThat(leader.offerWitness(createSample(5, 6)).accepted()).isTrue();
  }

  @Test
  void longQueueTakesNoSecondWitnessOfASampledClass() throws IOException {
    addHarmlessJobs(JOBS_PER_QUARTER);
    leader.submitWitness(Samples.createAnomalyAt(1000, leader.now));
    Witness second = Samples.createAnomalyAt(1000, leader.now);

    assertThat(leader.offerWitness(second.withSampleGroups(createGroups(5, 6))).accepted())
        .isFalse();
    assertThat(leader.offerWitness(second).accepted()).isTrue();
  }

  @Test
  void offerWhoseCandidateNeverArrivesRepresentsNothing() throws IOException {
    addHarmlessJobs(JOBS_PER_QUARTER);
    leader.offerWitness(createSample(CODE_GROUP_ID, CALLER_GROUP_ID));
    Witness sample = createSample(CODE_GROUP_ID, CALLER_GROUP_ID);
    assertThat(leader.offerWitness(sample).accepted()).isFalse();

    leader.advanceSeconds(10);

    assertThat(leader.offerWitness(sample).accepted()).isTrue();
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "OVERWRITTEN_READ"})
  void newRaceIsAdmittedAndLeasedAheadOfAFullQueueOfHarmlessJobs(Anomaly anomaly)
      throws IOException {
    addHarmlessJobs(4 * JOBS_PER_QUARTER);
    Witness race = createWitness(anomaly);

    assertThat(leader.offerWitness(race).accepted()).isTrue();
    leader.submitWitness(race);

    assertThat(leader.leaseJob().decodeCandidate().witness()).isEqualTo(race);
  }

  private void addRepresentative() throws IOException {
    Witness witness = createSample(CODE_GROUP_ID, CALLER_GROUP_ID);
    assertThat(leader.offerWitness(witness).accepted()).isTrue();
    leader.replayWitness(witness.withSampleGroups(null), Samples.REFUTED);
  }

  private void addHarmlessJobs(int jobCount) throws IOException {
    for (int index = 0; index < jobCount; index++) {
      Witness witness = createWitness(Anomaly.NONE);
      ConflictSummary conflict =
          new ConflictSummary(
              "fill",
              List.of("cache"),
              List.of(Samples.SERVICE),
              0,
              0,
              0,
              1,
              List.of(),
              new ConflictHints(0, /* likelyHarmless= */ true));
      leader
          .getService(CandidateSink.class)
          .submitCandidate(new PackedCandidate(witness, conflict, List.of(), TRACES));
      leader.log.clear();
    }
  }

  private Witness createSample(long codeGroupId, long callerGroupId) {
    return createWitness(Anomaly.NONE).withSampleGroups(createGroups(codeGroupId, callerGroupId));
  }

  private static SampleGroups createGroups(long codeGroupId, long callerGroupId) {
    return new SampleGroups(List.of(codeGroupId), List.of(callerGroupId));
  }

  private Witness createWitness(Anomaly anomaly) {
    return Samples.moveWitness(Samples.createWitness(++signatureCount, 1, anomaly), leader.now);
  }
}
