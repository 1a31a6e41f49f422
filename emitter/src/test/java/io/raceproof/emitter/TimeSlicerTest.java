package io.raceproof.emitter;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class TimeSlicerTest {
  private static final Duration EVENT_CPU_TIME = Duration.ofNanos(100_000);

  /** Nine other runnable threads, each with a slice of 3 ms. */
  private static final Duration SATURATED_YIELD_TIME = Duration.ofMillis(27);

  private long nowNanos;
  private int yieldCount;
  private Duration yieldTime = SATURATED_YIELD_TIME;
  private final TimeSlicer slicer =
      new TimeSlicer(
          () -> nowNanos,
          () -> {
            yieldCount++;
            nowNanos += yieldTime.toNanos();
          });

  @Test
  void yieldsOnSaturatedCoresDelayASecondOfWorkByLessThanOneBatchInterval() {
    runPass(10_000);

    assertThat(Duration.ofNanos(nowNanos)).isLessThan(Duration.ofMillis(1250));
  }

  @Test
  void shortPassYieldsAfterEachSliceEvenIfTheLastPassWasSlow() {
    runPass(10_000);
    yieldCount = 0;
    yieldTime = Duration.ofMillis(1);

    runPass(200);

    assertThat(yieldCount).isEqualTo(50);
  }

  private void runPass(int eventCount) {
    slicer.beginPass();
    for (int index = 0; index < eventCount; index++) {
      nowNanos += EVENT_CPU_TIME.toNanos();
      slicer.yieldIfDue();
    }
  }
}
