package io.raceproof.controller.leader;

import static io.raceproof.controller.leader.Samples.createAnomaly;
import static io.raceproof.controller.leader.Samples.createWitness;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.cluster.ReplayJob;
import io.raceproof.protocol.cluster.ReplayQueue;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.Witness;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A simulated worker, on which slow replays must not delay the others' verdicts. */
class SlowReplayTest {
  private static final int TIMEOUT_SECONDS = 240;

  private record RunningJob(ReplayJob job, Witness witness, int endSecond) {}

  private final TestLeader leader = new TestLeader();
  private final Map<Witness, Integer> durations = new HashMap<>();
  private final Map<Witness, Integer> verdictSeconds = new HashMap<>();
  private final List<RunningJob> running = new ArrayList<>();
  private int second;
  private int preemptionCount;

  @ParameterizedTest
  @CsvSource({"1,35", "1,80", "1,240", "2,35", "2,240", "16,240"})
  void otherServiceIsReplayedAheadOfManySlowAnomalies(int slotCount, int slowSeconds)
      throws IOException {
    for (int index = 1; index <= 20 * slotCount; index++) {
      submitJob(createAnomaly(index), "slow", index, slowSeconds);
    }
    runWorker(slotCount, 5);
    List<Witness> healthy =
        List.of(createWitness(1001, 1, Anomaly.NONE), createWitness(1002, 1, Anomaly.NONE));
    for (Witness witness : healthy) {
      submitJob(witness, "healthy", 1000, 10);
    }

    runWorker(slotCount, 130);

    assertThat(verdictSeconds).containsKeys(healthy.get(0), healthy.get(1));
  }

  @Test
  void otherEndpointOfTheSlowServiceIsReplayed() throws IOException {
    for (int index = 1; index <= 8; index++) {
      submitJob(createAnomaly(index), "shop", 1, TIMEOUT_SECONDS);
    }
    Witness healthy = createAnomaly(100);
    submitJob(healthy, "shop", 2, 10);

    runWorker(1, 110);

    assertThat(verdictSeconds).containsOnlyKeys(healthy);
  }

  /** All jobs of one checkout have its first service, and the others would be just as slow. */
  @ParameterizedTest
  @CsvSource({"1, OVERWRITTEN_READ", "2, NONE"})
  void slowProofIsNotPreemptedByTheOtherJobsOfItsCheckout(int endpointId, Anomaly anomaly)
      throws IOException {
    Witness bug = createAnomaly(1);
    submitCheckoutJob(bug, List.of("gateway", "stock"), 1);
    submitCheckoutJob(createWitness(2, 1, anomaly), List.of("gateway", "session"), endpointId);

    runWorker(1, 110);

    assertThat(verdictSeconds).containsOnlyKeys(bug);
    assertThat(preemptionCount).isZero();
  }

  @Test
  void slowJobEndsDespiteAStreamOfNewClasses() throws IOException {
    Witness slow = createAnomaly(1);
    submitJob(slow, "slow", 1, 230);
    for (int index = 2; index < 32; index++) {
      runWorker(1, 20);
      submitJob(createAnomaly(index), "healthy", index, 2);
    }

    assertThat(verdictSeconds).containsKey(slow);
    assertThat(preemptionCount).isEqualTo(2);
  }

  @Test
  void uniformlySlowJobsLoseOneRunInAll() throws IOException {
    for (int index = 1; index <= 8; index++) {
      submitJob(createAnomaly(index), "service-" + index, index, 100);
    }

    runWorker(1, 900);

    assertThat(verdictSeconds).hasSize(8);
    assertThat(preemptionCount).isEqualTo(1);
  }

  @Test
  void newAnomaliesTakeOnlyAsManySlotsAsTheyNeedFromJobsWithoutOne() throws IOException {
    for (int index = 1; index <= 8; index++) {
      submitJob(createWitness(index, 1, Anomaly.NONE), "service-" + index, index, 100);
    }
    runWorker(4, 10);
    List<Witness> bugs = List.of(createAnomaly(101), createAnomaly(102));
    for (Witness bug : bugs) {
      submitJob(bug, "shop", 100, 10);
    }

    runWorker(4, 15);

    assertThat(verdictSeconds).containsOnlyKeys(bugs);
    assertThat(preemptionCount).isEqualTo(2);
  }

  @Test
  void newAnomalyTakesTheSlotOfABackupButNotOfTheFirstLease() throws IOException {
    ReplayQueue queue = leader.getService(ReplayQueue.class);
    submitJob(createAnomaly(1), "slow", 1, 100);
    runWorker(1, 12);
    ReplayJob backup = Objects.requireNonNull(queue.leaseJob("other", Set.of()));
    submitJob(createAnomaly(2), "shop", 2, 10);

    for (int step = 0; step < 5; step++) {
      leader.reportWorker("other", 1);
      runWorker(1, 1);
    }

    assertThat(preemptionCount).isZero();
    assertThat(queue.renewLease("other", backup.jobId()))
        .isEqualTo(ReplayQueue.LeaseStatus.PREEMPTED);
  }

  @Test
  void jobWithoutAnAnomalyEndsDespiteAStreamOfAnomalies() throws IOException {
    Witness ordinary = createWitness(1, 1, Anomaly.NONE);
    submitJob(ordinary, "shop", 1, 25);
    for (int index = 2; index < 10; index++) {
      runWorker(1, 20);
      submitJob(createAnomaly(index), "service-" + index, index, 2);
    }

    assertThat(verdictSeconds).containsKey(ordinary);
    assertThat(preemptionCount).isEqualTo(2);
  }

  private void submitJob(Witness witness, String service, int endpointId, int durationSeconds)
      throws IOException {
    durations.put(witness, durationSeconds);
    leader.submitCandidate(Samples.createCandidate(witness, service, "build-1", endpointId));
  }

  /** Each of the two requests accesses the key in one of {@code services}. */
  private void submitCheckoutJob(Witness witness, List<String> services, int endpointId)
      throws IOException {
    durations.put(witness, 100);
    List<Trace> traces = new ArrayList<>();
    for (String service : services) {
      traces.add(
          Samples.createCandidate(witness, service, "build-1", endpointId)
              .traces()
              .get(traces.size()));
    }
    leader.submitCandidate(new Candidate(witness, traces, List.of()));
  }

  private void runWorker(int slotCount, int secondCount) throws IOException {
    ReplayQueue queue = leader.getService(ReplayQueue.class);
    for (int endSecond = second + secondCount; second < endSecond; second++) {
      leader.reportWorker(TestLeader.WORKER, 1);
      for (Iterator<RunningJob> iterator = running.iterator(); iterator.hasNext(); ) {
        RunningJob each = iterator.next();
        if (second >= each.endSecond()) {
          leader.completeJob(each.job(), Samples.REFUTED);
          verdictSeconds.put(each.witness(), second);
          iterator.remove();
        } else if (queue.renewLease(TestLeader.WORKER, each.job().jobId())
            == ReplayQueue.LeaseStatus.PREEMPTED) {
          preemptionCount++;
          iterator.remove();
        }
      }
      for (ReplayJob job; running.size() < slotCount && (job = leader.leaseJob()) != null; ) {
        Witness witness = job.decodeCandidate().witness();
        running.add(new RunningJob(job, witness, second + durations.get(witness)));
      }
      leader.advanceSeconds(1);
    }
  }
}
