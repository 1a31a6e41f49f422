package io.raceproof.protocol.clock;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PauseDetectorTest {
  private long nowMillis;
  private final PauseDetector pauses = new PauseDetector(() -> MILLISECONDS.toNanos(nowMillis));

  @Test
  void requestAfterAPauseMayDateFromItsStart() {
    runUntil(5000);
    assertArrival(5000);

    nowMillis = 35_000;
    assertArrival(5000);
    runUntil(36_000);
    nowMillis = 40_000;
    assertArrival(5000);

    runUntil(42_000);
    assertArrival(42_000);
  }

  private void runUntil(long endMillis) {
    while (nowMillis < endMillis) {
      nowMillis += PauseDetector.TICK_INTERVAL.toMillis();
      pauses.recordTick();
    }
  }

  private void assertArrival(long expectedMillis) {
    assertThat(pauses.getEarliestArrivalNanos()).isEqualTo(MILLISECONDS.toNanos(expectedMillis));
  }
}
