package io.raceproof.analysis.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.Witness;
import io.raceproof.testsupport.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One lost update among 20 per second on other keys, which may be suppressed. */
class RareKeyTest {
  private static final long RARE_KEY_HASH = 5000;
  private static final int RACE_COUNT = 800;

  private final AccessHistory history = new AccessHistory(64 << 20);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5, 16})
  void busyKeysDoNotHideARareKey(int busyKeyCount) {
    assertThat(listWitnessedKeys(busyKeyCount)).contains(RARE_KEY_HASH);
  }

  @Test
  @KnownBug("suppressed-keys")
  void streamOfNewKeysDoesNotHideARareKey() {
    assertThat(listWitnessedKeys(RACE_COUNT)).contains(RARE_KEY_HASH);
  }

  private List<Long> listWitnessedKeys(int otherKeyCount) {
    for (int index = 0; index < RACE_COUNT; index++) {
      addLostUpdate(1L + index % otherKeyCount, 50L * index, 10_000L - index / otherKeyCount);
    }
    addLostUpdate(RARE_KEY_HASH, 30_625, 10_000);
    return history.runShardWithDelays(access -> 0).stream()
        .filter(witness -> witness.anomaly() == Anomaly.OVERWRITTEN_READ)
        .map(Witness::keyHash)
        .toList();
  }

  private void addLostUpdate(long keyHash, long startMillis, long value) {
    for (long offsetMillis = 1; offsetMillis <= 2; offsetMillis++) {
      AccessHistory.Request request = history.startRequest(keyHash, startMillis);
      request.addRead(startMillis + offsetMillis, value);
      request.addWrite(startMillis + 10 * offsetMillis, value - 1);
    }
  }
}
