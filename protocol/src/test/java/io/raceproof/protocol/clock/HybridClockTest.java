package io.raceproof.protocol.clock;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HybridClockTest {
  private static final long START_MICROS = 1_800_000_000_000_000L;
  private long localMicros = START_MICROS;
  private final HybridClock clock = new HybridClock(() -> localMicros);

  @Test
  void uncertaintyCoversPeerDragWhileItLasts() {
    clock.applyProbe(localMicros, localMicros, localMicros);

    clock.observePeer(localMicros + 30_000);
    assertThat(clock.getUncertaintyMicros()).isEqualTo(30_000);

    localMicros += 100_000;
    clock.readMicros();
    assertThat(clock.getUncertaintyMicros()).isZero();
  }

  @Test
  void uncertaintyCoversCorrectionUntilOtherEmittersHaveProbed() {
    clock.applyProbe(localMicros, localMicros, localMicros);

    for (int expectedMicros : new int[] {50_000, 50_000, 0}) {
      localMicros += 8_000_000;
      clock.applyProbe(localMicros, localMicros + 50_000, localMicros);
      assertThat(clock.getUncertaintyMicros()).isEqualTo(expectedMicros);
    }
  }

  @Test
  void uncertaintyCoversHalfOfTheCollectorSpread() {
    clock.setCollectorSpread(30_000);
    clock.applyProbe(localMicros, localMicros, localMicros);

    assertThat(clock.getUncertaintyMicros()).isEqualTo(15_000);
  }

  @Test
  void receiptFollowsSending() {
    clock.observePeer(START_MICROS + 500);
    assertThat(clock.readMicros()).isEqualTo(START_MICROS + 501);
  }

  @Test
  void peerDragIsBounded() {
    clock.observePeer(Long.MAX_VALUE);
    assertThat(clock.readMicros()).isEqualTo(START_MICROS + HybridClock.MAX_DRAG_MICROS + 1);
  }

  @ParameterizedTest
  @ValueSource(longs = {-3_600_000_000L, 0, 3_600_000_000L})
  void firstProbeCorrectsAnyOffsetWithinTheUncertainty(long offsetMicros) {
    clock.readMicros();
    clock.applyProbe(START_MICROS - 400, START_MICROS - 200 + offsetMicros, START_MICROS);
    assertThat(clock.getUncertaintyMicros()).isLessThanOrEqualTo(400);
    assertThat(Math.abs(clock.readMicros() - START_MICROS - offsetMicros))
        .isLessThanOrEqualTo(clock.getUncertaintyMicros() + 1L);
  }

  @Test
  void laterProbeNeverMovesTheClockBack() {
    clock.applyProbe(START_MICROS, START_MICROS, START_MICROS);
    long beforeMicros = clock.readMicros();
    clock.applyProbe(START_MICROS, START_MICROS - 60_000_000, START_MICROS);
    assertThat(clock.readMicros()).isGreaterThan(beforeMicros);
  }
}
