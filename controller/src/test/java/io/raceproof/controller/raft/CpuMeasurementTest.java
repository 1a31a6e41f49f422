package io.raceproof.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.raceproof.protocol.json.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CpuMeasurementTest {
  @ParameterizedTest
  @CsvSource({"0, 0, false", "5, 20, false", "100, 100, true", "100, 25, true", "400, 10, false"})
  void onlyAWaitForOwnThreadsIsSaturation(
      long waitMillis, long otherThreadMillis, boolean expected) {
    assertThat(
            CpuSaturation.isOwnLoad(
                TimeUnit.MILLISECONDS.toNanos(waitMillis),
                TimeUnit.MILLISECONDS.toNanos(otherThreadMillis)))
        .isEqualTo(expected);
  }

  @Test
  void busyThreadsOfThisProcessSaturateIt() {
    AtomicBoolean finished = new AtomicBoolean();
    for (int index = 0; index < 3 * Runtime.getRuntime().availableProcessors(); index++) {
      new Thread(
              () -> {
                while (!finished.get()) {
                  Thread.onSpinWait();
                }
              })
          .start();
    }
    try {
      await().atMost(Duration.ofMinutes(2)).until(new CpuSaturation()::measureSaturation);
    } finally {
      finished.set(true);
    }
  }

  /** No process gets a million cores, and each gets more than none. */
  @ParameterizedTest
  @CsvSource({"0, false", "1e6, true"})
  void leaderIsStarvedOnlyIfTheFollowerHasMoreCores(double followerCores, boolean expected) {
    PeerTransport follower =
        (address, method, request, timeout) -> {
          assertThat(CpuShare.measureAvailableCores()).isPositive().isLessThanOrEqualTo(1);
          return Json.encodeValue(followerCores);
        };

    assertThat(CpuShare.isStarvedComparedTo("follower", follower)).isEqualTo(expected);
  }

  @Test
  void followerThatCannotMeasureOffersNoGain() {
    PeerTransport earlierRelease =
        (address, method, request, timeout) -> {
          throw new IOException("unknown Raft method");
        };

    assertThat(CpuShare.isStarvedComparedTo("follower", earlierRelease)).isFalse();
  }
}
