package io.raceproof.analysis.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.analysis.shard.AccessHistory.Request;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.Signature;
import io.raceproof.testsupport.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckedIncrementTest {
  private static final long COUNTER_SITE = 3;

  /** Two purchases each see a low balance in their decrement's reply, and top the wallet up. */
  @ParameterizedTest
  @CsvSource({
    "3, 1, 500, true",
    "3, 1, -20, true",
    "2, 1, 500, true",
    "2, 1, -20, false",
    "3, 2, 500, false",
    "2, 2, 500, false"
  })
  void incrementIsACheckForAnotherSiteOrAmountOnItsField(
      long firstSiteId, int secondFieldHash, long secondAmount, boolean expectsWitness) {
    AccessHistory history = new AccessHistory(64 << 20);
    for (long offset = 0; offset < 2; offset++) {
      Request buyer = history.startRequest(1, 100);
      buyer.fieldHash = 1;
      buyer.addAccess(
          firstSiteId,
          AccessType.INCREMENT,
          110 + offset,
          ValueSummary.ofNumber(60 - 20 * offset),
          ValueSummary.ofNumber(40 - 20 * offset));
      buyer.fieldHash = secondFieldHash;
      buyer.addIncrement(
          130 + offset, 20 + secondAmount * offset, 20 + secondAmount * (offset + 1));
    }

    assertThat(history.runShard().stream().anyMatch(each -> each.anomaly() == Anomaly.SHARED_CHECK))
        .isEqualTo(expectsWitness);
    assertThat(history.witnesses.isEmpty()).isNotEqualTo(expectsWitness);
  }

  @ParameterizedTest
  @CsvSource({"INCREMENT, 0", "APPEND, 0", "INCREMENT, 12"})
  void checkAfterAnUpdateOfAnotherFieldIsNotPruned(AccessType type, int otherWriterCount) {
    AccessHistory history = new AccessHistory(64 << 20);
    for (long site = 1; site <= otherWriterCount; site++) {
      history
          .startRequest(1, 0)
          .addAccess(
              100 + site, AccessType.DELETE, site, ValueSummary.UNKNOWN, ValueSummary.ABSENT);
    }
    for (long offset = 0; offset < 2; offset++) {
      Request buyer = history.startRequest(1, 100);
      buyer.fieldHash = 1;
      buyer.addAccess(
          COUNTER_SITE,
          type,
          110 + offset,
          ValueSummary.ofNumber(offset),
          ValueSummary.ofNumber(offset + 1));
      buyer.fieldHash = 3;
      buyer.addRead(120 + offset, 1);
      buyer.addAccess(
          AccessHistory.WRITE_SITE,
          type,
          130 + offset,
          ValueSummary.ofNumber(1 - offset),
          ValueSummary.ofNumber(-offset));
    }

    assertThat(history.runShard())
        .filteredOn(witness -> witness.anomaly() == Anomaly.SHARED_CHECK)
        .isNotEmpty()
        .allSatisfy(
            witness ->
                assertThat(witness.signature())
                    .isEqualTo(
                        Signature.of(7, AccessHistory.WRITE_SITE, AccessHistory.WRITE_SITE)));
  }

  /** Each buyer takes a second unit only if the reply of its first decrement permits that. */
  @Test
  @KnownBug("equal-increments")
  void incrementIsACheckForAnEqualOneAtTheSameSite() {
    incrementIsACheckForAnotherSiteOrAmountOnItsField(AccessHistory.WRITE_SITE, 1, -20, true);
  }
}
