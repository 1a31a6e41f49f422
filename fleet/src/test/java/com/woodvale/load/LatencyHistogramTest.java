package com.woodvale.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LatencyHistogramTest {
  @Test
  void roundsLatenciesUpAndResetsAfterEachSample() {
    LatencyHistogram histogram = new LatencyHistogram();
    LongStream.of(1, 1000, 1001, 15_000, 17_000, 18_000, 1_000_000)
        .forEach(micros -> histogram.addLatency(Duration.ofNanos(1000 * micros)));

    assertThat(histogram.takeCounts())
        .isEqualTo(Map.of(1L, 2L, 2L, 1L, 15L, 1L, 18L, 2L, 1024L, 1L));
    assertThat(histogram.takeCounts()).isEmpty();
  }
}
