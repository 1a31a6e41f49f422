package io.raceproof.analysis.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.Witness;
import java.util.List;
import org.junit.jupiter.api.Test;

class FleetWideKeysTest {
  @Test
  void writeToAFleetWideKeyHasOneConflictUntilTheKeyIsRead() {
    AccessHistory history = new AccessHistory(64 << 20);
    for (long millis = 1; millis <= 1000; millis++) {
      history
          .startRequest(1, 0)
          .addAccess(
              millis % 40,
              AccessType.WRITE,
              millis,
              ValueSummary.UNKNOWN,
              ValueSummary.ofNumber(millis));
    }

    history.runShard();

    // The writes before the key's eleventh site have 55 conflicts.
    assertThat(history.occurrenceCount).isBetween(999L, 999L + 55);
  }

  @Test
  void blindWritersShareOneSignatureAndHideNoLostUpdate() {
    AccessHistory history = new AccessHistory(64 << 20);
    for (long site = 1; site <= 100; site++) {
      history
          .startRequest(1, 0)
          .addAccess(
              1000 + site,
              AccessType.WRITE,
              site,
              ValueSummary.UNKNOWN,
              ValueSummary.ofNumber(site));
    }
    for (long millis = 201; millis <= 202; millis++) {
      AccessHistory.Request update = history.startRequest(1, 200);
      update.addRead(millis, 100);
      update.addWrite(millis + 10, 99);
    }

    List<Witness> witnesses = history.runShard();

    assertThat(witnesses.stream().map(Witness::signature).distinct())
        .hasSizeLessThan(FleetWideKeys.MAX_SITE_COUNT * FleetWideKeys.MAX_SITE_COUNT);
    assertThat(witnesses).extracting(Witness::anomaly).contains(Anomaly.OVERWRITTEN_READ);
  }
}
