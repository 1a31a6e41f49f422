package io.raceproof.collector.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AnalysisLagTest {
  private static final long SECOND = 1_000_000;
  private static final long START_MICROS = 1000 * SECOND;

  /** {@code speed} is the event time that the analysis covers in one second. */
  @ParameterizedTest
  @CsvSource({"20, 1.4, false", "20, 1.05, true", "20, 0, true", "5, 0.9, false", "9, 0.5, true"})
  void onlyALargeBacklogThatHardlyShrinksIsAnOverload(
      long lagSeconds, double speed, boolean expectsOverload) {
    AnalysisLag lag = new AnalysisLag();

    for (long micros = 0; micros < 10 * SECOND; micros += SECOND / 10) {
      long reachedMicros = START_MICROS - lagSeconds * SECOND + (long) (speed * micros);
      lag.updateLag(reachedMicros, START_MICROS + micros, micros);
    }

    assertThat(lag.getOverloadedAtMicros() != 0).isEqualTo(expectsOverload);
    lag.updateLag(Long.MAX_VALUE, START_MICROS + 10 * SECOND, 10 * SECOND);
    assertThat(lag.getOverloadedAtMicros()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"4, 2.2, false", "4, 1, true"})
  void pauseAtTheStartOfACatchUpIsNoOverload(
      long pauseSeconds, double speed, boolean expectsOverload) {
    AnalysisLag lag = new AnalysisLag();

    for (long micros = 0; micros < 12 * SECOND; micros += SECOND / 10) {
      long coveredMicros = (long) (speed * Math.max(0, micros - pauseSeconds * SECOND));
      lag.updateLag(START_MICROS - 11 * SECOND + coveredMicros, START_MICROS + micros, micros);
    }

    assertThat(lag.getOverloadedAtMicros() != 0).isEqualTo(expectsOverload);
  }

  @ParameterizedTest
  @CsvSource({"15, false", "35, true"})
  void repeatedMapChangesExcuseOnlyALimitedBacklog(long lagSeconds, boolean expectsOverload) {
    AnalysisLag lag = new AnalysisLag();

    for (long micros = 0; micros < 60 * SECOND; micros += SECOND) {
      lag.startEpoch(micros);
      lag.updateLag(START_MICROS - lagSeconds * SECOND + micros, START_MICROS + micros, micros);
    }

    assertThat(lag.getOverloadedAtMicros() != 0).isEqualTo(expectsOverload);
  }
}
