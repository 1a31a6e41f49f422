package io.raceproof.collector.candidate;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.cluster.OccurrenceTally;
import io.raceproof.protocol.cluster.OfferDecision;
import io.raceproof.protocol.cluster.WitnessOffer;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.Signature;
import io.raceproof.protocol.witness.Witness;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The smallest budget holds 1,024 classes and 4,096 witnesses. */
class WitnessBudgetTest {
  private static final long SECOND = 1_000_000;

  private final WitnessBudget budget = new WitnessBudget(1);
  private final List<WitnessQueue> queues = new ArrayList<>();

  @Test
  void decidedClassesGoFirstAndRareCodeOnTheHotRowStays() {
    WitnessQueue rare = addQueue(Signature.of(1, 1000, 1000), Anomaly.NONE, 1);
    for (int index = 0; index < 2000; index++) {
      addQueue(Signature.of(1, index % 40, 40 + index / 40), Anomaly.NONE, 1);
    }
    WitnessQueue decided = addQueue(Signature.of(2, 1, 1), Anomaly.OVERWRITTEN_READ, 1);
    decided.applyDecision(
        new WitnessOffer(decided.getNewestWitness(), true, 0),
        new OfferDecision(false, 1000),
        /* arrivedLate= */ false,
        0);

    assertThat(budget.selectExcessQueues(queues))
        .hasSize(2002 - 1024)
        .contains(decided)
        .doesNotContain(rare);
  }

  @Test
  void trimmedQueuesKeepTheirOldestAndNewestWitnesses() {
    for (int index = 0; index < 500; index++) {
      addQueue(Signature.of(1, index, index), Anomaly.NONE, 20);
    }

    budget.trimQueues(queues);

    assertThat(queues)
        .allMatch(queue -> queue.getWitnessCount() == 8)
        .allMatch(queue -> queue.getEarliestStartMicros() == 0)
        .allMatch(queue -> queue.getNewestWitness().endMicros() == 19 * SECOND);
  }

  @Test
  void talliesOfOneOfferAreBounded() {
    UnsentTallies tallies = new UnsentTallies();
    Signature signature = Signature.of(1, 1, 1);
    for (long startMicros = 0; startMicros < 2L * UnsentTallies.MAX_TALLY_COUNT; startMicros++) {
      OccurrenceTally tally = new OccurrenceTally(0, startMicros, 1, 1);
      tallies.addTally(tally.createKey(signature), tally);
    }
    Witness witness = addQueue(signature, Anomaly.NONE, 1).getNewestWitness();

    tallies.evictBefore(0, Set.of(signature));

    assertThat(tallies.attachTallies(new WitnessOffer(witness, true, 0)).tallies())
        .hasSize(UnsentTallies.MAX_TALLY_COUNT);
  }

  private WitnessQueue addQueue(Signature signature, Anomaly anomaly, int witnessCount) {
    WitnessQueue queue = new WitnessQueue(0);
    for (long second = 0; second < witnessCount; second++) {
      queue.addWitness(
          new Witness(
              signature,
              0,
              anomaly,
              1,
              new EventId(1, StepPath.of(1)),
              new EventId(2, StepPath.of(1)),
              List.of(),
              second * SECOND,
              second * SECOND));
    }
    queues.add(queue);
    return queue;
  }
}
