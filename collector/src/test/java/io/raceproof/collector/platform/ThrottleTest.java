package io.raceproof.collector.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ThrottleTest implements Scheduler {
  private final List<Map.Entry<Long, Runnable>> tasks = new ArrayList<>();
  private long nowMicros;

  @Test
  void requestsWithinAnIntervalShareOneRunAtItsEnd() {
    List<Long> runMicros = new ArrayList<>();
    Throttle throttle = new Throttle(this, () -> runMicros.add(nowMicros));

    for (nowMicros = 0; nowMicros < 5000; nowMicros += 1000) {
      throttle.requestRun();
    }
    assertThat(tasks).hasSize(1);
    nowMicros = tasks.get(0).getKey();
    tasks.get(0).getValue().run();
    nowMicros = 3 * Throttle.INTERVAL_MICROS;
    throttle.requestRun();

    assertThat(runMicros)
        .containsExactly(0L, Throttle.INTERVAL_MICROS, 3 * Throttle.INTERVAL_MICROS);
  }

  @Override
  public long getWallMicros() {
    return nowMicros;
  }

  @Override
  public long getMonotonicMicros() {
    return nowMicros;
  }

  @Override
  public void scheduleTask(long delayMicros, Runnable task) {
    tasks.add(Map.entry(nowMicros + delayMicros, task));
  }
}
