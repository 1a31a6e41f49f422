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

  @Test
  void busyThreadGetsUpToOneCore() {
    assertThat(CpuShare.measureAvailableCores()).isPositive().isLessThanOrEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"0.3, 1, true", "0.2, 0.5, true", "0.3, 0.5, false", "0.5, 1, false"})
  void onlyTwiceTheCoresAreAGain(double ownCores, double followerCores, boolean expected) {
    PeerTransport follower = (address, method, request, timeout) -> Json.encodeValue(followerCores);

    assertThat(CpuShare.hasGain(ownCores, "follower", follower)).isEqualTo(expected);
  }

  @Test
  void followerThatCannotMeasureOffersNoGain() {
    PeerTransport earlierRelease =
        (address, method, request, timeout) -> {
          throw new IOException("unknown Raft method");
        };

    assertThat(CpuShare.hasGain(0.1, "follower", earlierRelease)).isFalse();
  }
}
