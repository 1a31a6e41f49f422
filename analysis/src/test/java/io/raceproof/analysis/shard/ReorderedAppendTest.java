package io.raceproof.analysis.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.ValueSummary;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReorderedAppendTest {
  @ParameterizedTest
  @CsvSource({"120, 0", "140, 1"})
  void pairsAppendsOnlyAgainstTheStartOrderOfTheirRequests(
      long firstAppendTime, int expectedCount) {
    AccessHistory history = new AccessHistory(64 << 20);
    history
        .startRequest(1, 100)
        .addAccess(
            AccessHistory.WRITE_SITE,
            AccessType.APPEND,
            firstAppendTime,
            ValueSummary.UNKNOWN,
            ValueSummary.UNKNOWN);
    history
        .startRequest(1, 110)
        .addAccess(
            AccessHistory.WRITE_SITE,
            AccessType.APPEND,
            130,
            ValueSummary.UNKNOWN,
            ValueSummary.UNKNOWN);

    assertThat(history.runShard()).hasSize(expectedCount);
  }
}
