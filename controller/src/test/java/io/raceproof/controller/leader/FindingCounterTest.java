package io.raceproof.controller.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.finding.FindingState;
import java.io.IOException;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FindingCounterTest {
  private Instant now = Instant.EPOCH;
  private int findingCount;

  @ParameterizedTest
  @CsvSource({"999, 0, 1000", "1000, 27, 1000", "1000, 28, 1001"})
  void onlyARecentCountOfManyFindingsIsReused(
      int initialCount, int elapsedSeconds, int expectedCount) throws IOException {
    findingCount = initialCount;
    FindingCounter counter =
        new FindingCounter(
            () -> now,
            () -> {
              now = now.plusSeconds(7);
              return Map.of(FindingState.PENDING, findingCount);
            });
    counter.countFindings();

    findingCount++;
    now = now.plusSeconds(elapsedSeconds);

    assertThat(counter.countFindings()).containsEntry(FindingState.PENDING, expectedCount);
  }
}
