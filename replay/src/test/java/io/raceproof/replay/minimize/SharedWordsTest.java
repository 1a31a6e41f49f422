package io.raceproof.replay.minimize;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.replay.plan.TraceBuilder;
import org.junit.jupiter.api.Test;

class SharedWordsTest {
  @Test
  void twoUsersAreLessAlikeThanOneWithTwoAmounts() {
    int twoAmounts = measureLength("user=u8201&amount=100", "user=u8201&amount=30");

    assertThat(measureLength("user=u8201&amount=100", "user=u8202&amount=100"))
        .isLessThan(twoAmounts);
    assertThat(measureLength("user=8201&amount=100", "user=8202&amount=100"))
        .isLessThan(measureLength("user=8201&amount=100", "user=8201&amount=100"));
  }

  private static int measureLength(String firstQuery, String secondQuery) {
    return SharedWords.measureLength(
            TraceBuilder.createCandidate(buildTrace(1, firstQuery), buildTrace(2, secondQuery)))
        .orElseThrow();
  }

  private static TraceBuilder buildTrace(long traceId, String query) {
    return new TraceBuilder(traceId, 100, 140)
        .setExchange("/deposit?" + query, "")
        .addRedis(130, "SET wallet 1 -> OK");
  }
}
