package io.raceproof.collector.candidate;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.analysis.window.Coverage;
import io.raceproof.analysis.window.WindowView;
import io.raceproof.collector.candidate.OfferSelector.DueOffer;
import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.cluster.OfferDecision;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.Signature;
import io.raceproof.protocol.witness.Witness;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** More classes are due than one request takes. */
class OfferBacklogTest {
  private static final long SECOND = 1_000_000;
  private static final long RARE_SITE_ID = 1000;
  private static final OfferDecision DEFERRED = new OfferDecision(false, 1000);

  private final PatternTurns turns = new PatternTurns();
  private final OfferSelector selector = new OfferSelector(turns);
  private final List<DueOffer> dueOffers = new ArrayList<>();
  private final WitnessJudge judge =
      new WitnessJudge(new WindowView(new Coverage(0, 100 * SECOND, List.of()), 0));

  @ParameterizedTest
  @CsvSource({
    "1, 2, -1, SHARED_CHECK",
    "1, 1, -1, NONE",
    "2000, 2, -1, NONE",
    "1, 1, 0, SHARED_CHECK"
  })
  void newRaceIsInTheNextRequest(
      int backlogKeyCount, long patternId, long keyHash, Anomaly anomaly) {
    addBacklog(backlogKeyCount);
    DueOffer race = addOffer(Signature.of(patternId, RARE_SITE_ID, RARE_SITE_ID), keyHash, anomaly);

    assertThat(selector.selectOffers(dueOffers, 256))
        .contains(race, dueOffers.get(0))
        .hasSize(256)
        .doesNotHaveDuplicates();
    assertThat(selector.getUnofferedClassCount()).isEqualTo(2001 - 256);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deferredClassIsRepeatedWhenEachRequestTakesOneOffer(boolean untested) {
    addBacklog(1);
    DueOffer race = addOffer(Signature.of(2, 1, 1), -1, Anomaly.NONE);
    applyDecision(race, untested ? DEFERRED.markUntested() : DEFERRED);

    List<DueOffer> selected = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      selected.addAll(selector.selectOffers(dueOffers, 1));
    }

    assertThat(selected).contains(race, dueOffers.get(0));
  }

  @ParameterizedTest
  @EnumSource(Anomaly.class)
  void firstClassOfAPatternPrecedesTheFurtherAnomaliesOfManyOthers(Anomaly anomaly) {
    for (int index = 0; index < 1000; index++) {
      DueOffer fill =
          addOffer(Signature.of(1 + index % 50, index, index), index, Anomaly.OVERWRITTEN_READ);
      if (index < 150) {
        turns.takeTurn(fill.offer().witness(), 0);
        dueOffers.remove(fill);
      }
    }
    DueOffer race = addOffer(Signature.of(100, RARE_SITE_ID, RARE_SITE_ID), -1, anomaly);

    assertThat(selector.selectOffers(dueOffers, 256)).startsWith(race);
  }

  @Test
  void backlogGetsNoSecondSampleBeforeItsFirstOffers() {
    addBacklog(1);
    applyDecision(dueOffers.get(0), DEFERRED);

    assertThat(selector.selectOffers(dueOffers, 256)).doesNotContain(dueOffers.get(0));
  }

  @Test
  void onlyAnUntestedClassBecomesOverdue() {
    DueOffer race = addOffer(Signature.of(2, 1, 1), -1, Anomaly.NONE);

    applyDecision(race, DEFERRED.markUntested());
    assertThat(race.queue().isOverdue(2 * SECOND)).isFalse();
    assertThat(race.queue().isOverdue(10 * SECOND)).isTrue();

    applyDecision(race, DEFERRED);
    assertThat(race.queue().isOverdue(10 * SECOND)).isFalse();
  }

  private static void applyDecision(DueOffer due, OfferDecision decision) {
    due.queue().applyDecision(due.offer(), decision, /* arrivedLate= */ false, 0);
  }

  private void addBacklog(int keyCount) {
    for (int index = 0; index < 2000; index++) {
      addOffer(
          Signature.of(1, index % 40, 40 + index / 40), index % keyCount, Anomaly.SHARED_CHECK);
    }
  }

  private DueOffer addOffer(Signature signature, long keyHash, Anomaly anomaly) {
    WitnessQueue queue = new WitnessQueue(0);
    queue.addWitness(
        new Witness(
            signature,
            0,
            anomaly,
            keyHash,
            new EventId(1, StepPath.of(1)),
            new EventId(2, StepPath.of(1)),
            List.of(),
            0,
            0));
    DueOffer due = new DueOffer(queue, queue.findOffer(judge, 0));
    dueOffers.add(due);
    return due;
  }
}
