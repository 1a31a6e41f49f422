package io.raceproof.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.Test;

class RevisionTableTest {
  @Test
  void evictedTargetStillRefusesADelayedCommand() {
    RevisionTable table = new RevisionTable();
    var delayed = new RevisionTable.Request("first", 1, table.getLastRevision());
    table.recordChange(delayed, Instant.EPOCH);
    for (int index = 0; index < RevisionTable.MAX_TARGET_COUNT; index++) {
      table.recordChange(new RevisionTable.Request("other " + index, 1, 0), Instant.EPOCH);
    }

    assertThat(table.hasTarget("first")).isFalse();
    assertThat(table.getStatus(delayed)).isEqualTo(RevisionTable.Status.SUPERSEDED);
    assertThat(table.getStatus(new RevisionTable.Request("first", 1, table.getLastRevision())))
        .isEqualTo(RevisionTable.Status.UNCHANGED);
  }
}
