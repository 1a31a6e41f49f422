package io.raceproof.controller.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.cluster.ReplayJob;
import io.raceproof.protocol.finding.Severity;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.Signature;
import io.raceproof.protocol.witness.Witness;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Many flows, each with its own endpoints, whose classes all wait for one slot. */
class BurstSchedulingTest {
  private final TestLeader leader = new TestLeader();

  @BeforeEach
  void addWorker() throws IOException {
    leader.reportWorker(TestLeader.WORKER, 1);
  }

  @Test
  void furtherAnomaliesOfRefutedSitesYieldToUntestedSitesButDoNotStarve() throws IOException {
    for (int classId = 1; classId <= 12; classId++) {
      submitClass(1, 1, classId, Anomaly.SHARED_CHECK);
      submitClass(1 + classId, 1 + classId, 1, Anomaly.NONE);
    }

    assertThat(refuteJobs(9)).filteredOn(witness -> witness.anomaly() == Anomaly.NONE).hasSize(6);
  }

  @Test
  void strongestAnomalyOfTheSitesIsReplayedFirst() throws IOException {
    submitClass(1, 1, 1, Anomaly.REVERSED_WRITES);
    Witness strongest = submitClass(1, 1, 2, Anomaly.OVERWRITTEN_READ);

    assertThat(refuteJobs(1)).containsExactly(strongest);
  }

  @Test
  void strongerAnomalyOfRefutedSitesIsNew() throws IOException {
    submitClass(1, 1, 1, Anomaly.REVERSED_WRITES);
    refuteJobs(1);
    submitClass(2, 2, 1, Anomaly.NONE);
    Witness stronger = submitClass(1, 1, 2, Anomaly.OVERWRITTEN_READ);

    assertThat(refuteJobs(1)).containsExactly(stronger);
  }

  @Test
  void orderedVerdictDoesNotCountAsAReplay() throws IOException {
    submitClass(1, 1, 1, Anomaly.NONE);
    Witness second = submitClass(1, 1, 2, Anomaly.NONE);
    submitClass(2, 2, 1, Anomaly.NONE);
    leader.completeJob(leader.leaseJob(), new Verdict.Ordered("ordered by a message"));

    assertThat(refuteJobs(1)).containsExactly(second);
  }

  @Test
  void allEndpointsOfABurstAreReplayedOnceBeforeAnyIsReplayedTwice() throws IOException {
    int flowCount = 200;
    for (int flow = 1; flow <= flowCount; flow++) {
      submitClass(flow, 2 * flow, 1, Anomaly.NONE);
      submitClass(flow, 2 * flow + 1, 1, Anomaly.NONE);
      leader.now = leader.now.plusMillis(100);
    }

    assertThat(refuteJobs(flowCount))
        .extracting(witness -> witness.signature().patternId() / 2)
        .doesNotHaveDuplicates();
  }

  @Test
  void newAnomalyOfMuchReplayedSitesPrecedesRepeatsOfOtherSites() throws IOException {
    for (int classId = 1; classId <= 6; classId++) {
      submitClass(1, 1, classId, Anomaly.SHARED_CHECK);
    }
    submitClass(1, 2, 1, Anomaly.SHARED_CHECK);
    submitClass(1, 2, 2, Anomaly.SHARED_CHECK);
    refuteJobs(8);
    submitClass(1, 2, 1, Anomaly.SHARED_CHECK);
    Witness lastUnit = submitClass(1, 1, 7, Anomaly.SHARED_CHECK);

    assertThat(refuteJobs(1)).containsExactly(lastUnit);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void expiringWitnessReplacesAQueuedOneThatDecidesNothing(boolean ordered) throws IOException {
    Witness spare = submitClassWithSpare();
    ReplayJob first = leader.leaseJob();
    for (int classId = 1; classId <= 8; classId++) {
      submitClass(2, 2, classId, Anomaly.NONE);
    }
    leader.completeJob(
        first,
        ordered
            ? new Verdict.Ordered("ordered by a message")
            : new Verdict.Inconclusive("a value is unknown", "wait for a later occurrence"));

    assertThat(refuteJobs(3)).contains(spare);
  }

  @Test
  void refutationRemovesTheSpareWitness() throws IOException {
    Witness spare = submitClassWithSpare();

    assertThat(refuteJobs(1)).doesNotContain(spare);
    assertThat(leader.leaseJob()).isNull();
  }

  @Test
  void provenEndpointsYieldToRefutedOnes() throws IOException {
    submitClass(1, 1, 1, Anomaly.NONE);
    leader.completeJob(leader.leaseJob(), Samples.createConfirmed("cause"));
    submitClass(2, 2, 1, Anomaly.NONE);
    refuteJobs(1);
    submitClass(1, 3, 1, Anomaly.NONE);
    Witness unproven = submitClass(2, 4, 1, Anomaly.NONE);

    assertThat(refuteJobs(1)).containsExactly(unproven);
  }

  @ParameterizedTest
  @CsvSource({"1, SHARED_CHECK, false", "1, OVERWRITTEN_READ, true", "3, SHARED_CHECK, true"})
  void otherSitesOfAReproducedRaceAreNewOnlyWithOtherEndpointsOrAStrongerAnomaly(
      int endpointId, Anomaly anomaly, boolean expectedFirst) throws IOException {
    submitClass(1, 1, 1, Anomaly.SHARED_CHECK);
    leader.completeJob(leader.leaseJob(), Samples.createConfirmed("cause"));
    submitClass(2, 2, 1, Anomaly.NONE);
    Witness base = Samples.createWitness(1, 1, anomaly);
    Witness otherSites =
        new Witness(
            Signature.of(1, 8, 9),
            1,
            anomaly,
            base.keyHash(),
            base.first(),
            base.second(),
            List.of(),
            base.startMicros(),
            base.endMicros());
    leader.submitCandidate(
        Samples.createCandidate(otherSites, Samples.SERVICE, "build-1", endpointId));

    assertThat(refuteJobs(1).contains(otherSites)).isEqualTo(expectedFirst);
  }

  @Test
  void repeatThatWasQueuedBeforeItsReportRunsLast() throws IOException {
    submitClass(1, 1, 1, Anomaly.REVERSED_WRITES);
    Witness repeat = submitClass(1, 1, 1, Anomaly.REVERSED_WRITES);
    leader.completeJob(leader.leaseJob(), Samples.createVariant(Severity.LOW, Samples.SERVICE));
    for (int flow = 2; flow < 10; flow++) {
      submitClass(flow, flow, 1, Anomaly.NONE);
    }

    assertThat(refuteJobs(9)).endsWith(repeat);
  }

  @Test
  void inconclusiveFirstAnomalyGivesItsPriorityToOneMore() throws IOException {
    Witness untested = submitClass(2, 2, 1, Anomaly.NONE);
    for (int classId = 1; classId <= 3; classId++) {
      submitClass(1, 1, classId, Anomaly.SHARED_CHECK);
    }
    for (int jobCount = 0; jobCount < 2; jobCount++) {
      leader.completeJob(leader.leaseJob(), new Verdict.Inconclusive("a value is unknown", ""));
    }

    assertThat(refuteJobs(1)).containsExactly(untested);
  }

  @Test
  void slowRepeatedAnomaliesGetAQuarterOfTheSlotTime() throws IOException {
    for (int flow = 1; flow <= 100; flow++) {
      submitClass(1, 1, flow, Anomaly.SHARED_CHECK);
      submitClass(1 + flow, 1 + flow, 1, Anomaly.NONE);
    }
    refuteJobs(1);

    List<Witness> replayed =
        refuteTimedJobs(84, witness -> witness.anomaly() == Anomaly.NONE ? 1 : 9);

    assertThat(replayed).filteredOn(witness -> witness.anomaly() != Anomaly.NONE).hasSize(3);
  }

  @Test
  void classesOfFastSitesPrecedeTheSecondReplayOfSlowOnes() throws IOException {
    for (int classId = 1; classId <= 4; classId++) {
      for (int flow = 1; flow <= 5; flow++) {
        submitClass(flow, flow, classId, Anomaly.NONE);
      }
    }

    List<Witness> replayed =
        refuteTimedJobs(8, witness -> witness.signature().patternId() == 5 ? 1 : 9);

    assertThat(replayed).filteredOn(witness -> witness.signature().patternId() == 5).hasSize(4);
  }

  /** Each replay takes {@code getSeconds} of its witness. */
  private List<Witness> refuteTimedJobs(int jobCount, ToIntFunction<Witness> getSeconds)
      throws IOException {
    List<Witness> witnesses = new ArrayList<>();
    while (witnesses.size() < jobCount) {
      ReplayJob job = leader.leaseJob();
      Witness witness = job.decodeCandidate().witness();
      for (int second = 0; second < getSeconds.applyAsInt(witness); second++) {
        leader.reportWorker(TestLeader.WORKER, 1);
        leader.advanceSeconds(1);
      }
      leader.completeJob(job, Samples.REFUTED);
      witnesses.add(witness);
    }
    return witnesses;
  }

  private Witness submitClassWithSpare() throws IOException {
    submitClass(1, 1, 1, Anomaly.NONE);
    Witness spare = Samples.moveWitness(Samples.createWitness(1, 1, Anomaly.NONE), leader.now);
    assertThat(leader.offerWitness(spare).accepted()).isFalse();
    leader.advanceSeconds(30);
    assertThat(leader.offerWitness(spare).accepted()).isTrue();
    leader.submitWitness(spare);
    assertThat(leader.offerWitness(Samples.createWitness(1, 1, Anomaly.NONE)).accepted()).isFalse();
    return spare;
  }

  private Witness submitClass(int endpointId, int signature, int classId, Anomaly anomaly)
      throws IOException {
    Witness witness = Samples.createWitness(signature, classId, anomaly);
    leader.offerWitness(witness);
    leader.submitCandidate(
        Samples.createCandidate(witness, Samples.SERVICE, "build-1", endpointId));
    return witness;
  }

  /** Each replay takes one second. */
  private List<Witness> refuteJobs(int jobCount) throws IOException {
    List<Witness> witnesses = new ArrayList<>();
    while (witnesses.size() < jobCount) {
      ReplayJob job = leader.leaseJob();
      leader.completeJob(job, Samples.REFUTED);
      witnesses.add(job.decodeCandidate().witness());
      leader.advanceSeconds(1);
    }
    return witnesses;
  }
}
