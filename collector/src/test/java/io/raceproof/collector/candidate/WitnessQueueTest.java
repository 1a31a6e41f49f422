package io.raceproof.collector.candidate;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.analysis.window.Coverage;
import io.raceproof.analysis.window.WindowView;
import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.cluster.OfferDecision;
import io.raceproof.protocol.cluster.WitnessOffer;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.Signature;
import io.raceproof.protocol.witness.Witness;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WitnessQueueTest {
  private static final long SECOND = 1_000_000;
  private static final long BUSY_KEY = 1;
  private static final long RARE_KEY = 2;

  private final WitnessQueue queue = new WitnessQueue(0);
  private final WitnessJudge judge =
      new WitnessJudge(new WindowView(new Coverage(0, 100 * SECOND, List.of()), 0));

  @Test
  void rareKeyIsOfferedAheadOfABusyKeyThatWasReplayed() {
    addWitness(BUSY_KEY, 0);
    assertThat(acceptOffer().keyHash()).isEqualTo(BUSY_KEY);
    for (int second = 1; second < 60; second++) {
      if (second == 15) {
        addWitness(RARE_KEY, second);
      }
      addWitness(BUSY_KEY, second);
    }

    assertThat(acceptOffer().keyHash()).isEqualTo(RARE_KEY);
    assertThat(acceptOffer().endMicros()).isEqualTo(59 * SECOND);
  }

  @ParameterizedTest
  @CsvSource({
    "0, false, false, true",
    "61, false, false, false",
    "61, true, false, true",
    "61, false, true, true"
  })
  void witnessOfAKnownClassIsKeptPastTheRetentionOnlyIfLateOrRetained(
      int classAgeSeconds, boolean arrivedLate, boolean retained, boolean expectsWitness) {
    addWitness(BUSY_KEY, 0);
    queue.applyDecision(
        queue.findOffer(judge, 200 * SECOND),
        new OfferDecision(false, 0, retained).withClassAge(Duration.ofSeconds(classAgeSeconds)),
        arrivedLate,
        200 * SECOND);

    queue.removeWitnessesBefore(SECOND, 201 * SECOND);

    assertThat(queue.isEmpty()).isNotEqualTo(expectsWitness);
  }

  @Test
  void witnessesFromBeforeADeletionDoNotHideARecurrenceOnAReplayedKey() {
    addWitness(BUSY_KEY, 0);
    acceptOffer();
    addWitness(RARE_KEY, 1);
    addWitness(RARE_KEY, 2);
    addWitness(BUSY_KEY, 3);

    queue.applyDecision(
        queue.findOffer(judge, 0),
        new OfferDecision(false, 0).markObsolete(),
        /* arrivedLate= */ false,
        0);

    assertThat(acceptOffer().endMicros()).isEqualTo(3 * SECOND);
    assertThat(queue.isEmpty()).isTrue();
  }

  @Test
  void deferredWitnessOfAnUntestedClassIsKeptUntilItsNextOffer() {
    addWitness(RARE_KEY, 0);
    queue.applyDecision(
        queue.findOffer(judge, 0),
        new OfferDecision(false, 0).markUntested(),
        /* arrivedLate= */ false,
        0);

    queue.removeWitnessesBefore(SECOND, 200 * SECOND);
    assertThat(queue.isEmpty()).isFalse();

    queue.applyDecision(
        queue.findOffer(judge, 200 * SECOND),
        new OfferDecision(false, 0),
        /* arrivedLate= */ false,
        200 * SECOND);
    queue.removeWitnessesBefore(SECOND, 200 * SECOND);
    assertThat(queue.isEmpty()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "100, false, 0, false",
    "100, true, 0, true",
    "400, false, 0, true",
    "400, false, 200, false"
  })
  void deferralExpiresWithTimeOrSpaceButNotDuringAnOutage(
      int seconds, boolean logHalfFull, int outageSeconds, boolean expectsExpiry) {
    addWitness(RARE_KEY, 0);
    queue.applyDecision(
        queue.findOffer(judge, 0),
        new OfferDecision(false, 0, true).markUntested(),
        /* arrivedLate= */ false,
        0);
    queue.addOutage(0, outageSeconds * SECOND);

    assertThat(queue.expireDeferral(SECOND, logHalfFull, seconds * SECOND))
        .isEqualTo(expectsExpiry);
    queue.removeWitnessesBefore(SECOND, seconds * SECOND);
    assertThat(queue.isEmpty()).isEqualTo(expectsExpiry);
  }

  @Test
  void rescheduledRetryIsOfferedBeforeItsWitnessExpires() {
    addWitness(RARE_KEY, 0);
    Witness witness = acceptOffer();
    queue.addRetry(witness, 80 * SECOND);
    assertThat(queue.findOffer(judge, 72 * SECOND)).isNull();

    queue.rescheduleRetries(71 * SECOND);

    assertThat(queue.findOffer(judge, 72 * SECOND).witness()).isEqualTo(witness);
  }

  private Witness acceptOffer() {
    WitnessOffer offer = queue.findOffer(judge, 0);
    queue.applyDecision(offer, new OfferDecision(true, 0), /* arrivedLate= */ false, 0);
    return offer.witness();
  }

  private void addWitness(long keyHash, long second) {
    queue.addWitness(
        new Witness(
            Signature.of(1, 1, 2),
            0,
            Anomaly.OVERWRITTEN_READ,
            keyHash,
            new EventId(1, StepPath.of(1)),
            new EventId(2, StepPath.of(1)),
            List.of(),
            second * SECOND,
            second * SECOND));
  }
}
