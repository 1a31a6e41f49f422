package io.raceproof.collector.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.collector.peer.PeerMessage.ClockReading;
import io.raceproof.protocol.clock.HybridClock;
import org.junit.jupiter.api.Test;

class PeerClocksTest {
  private static final long START_MICROS = 1_800_000_000_000_000L;
  private static final long SKEW_MICROS = 30_000;
  private static final long LATENCY_MICROS = 1_000;

  private final PeerClocks slow = new PeerClocks();
  private final PeerClocks fast = new PeerClocks();

  @Test
  void uncertaintyCoversEmittersOfCollectorsWithDifferentClocks() {
    exchangeReadings(START_MICROS, SKEW_MICROS, LATENCY_MICROS);
    HybridClock behind = synchronizeClock(slow, 0);
    HybridClock ahead = synchronizeClock(fast, SKEW_MICROS);

    assertThat(ahead.readMicros() - behind.readMicros()).isEqualTo(SKEW_MICROS);
    assertThat((long) ahead.getUncertaintyMicros() + behind.getUncertaintyMicros())
        .isEqualTo(SKEW_MICROS + LATENCY_MICROS);
  }

  @Test
  void delayedMessageDoesNotWidenTheSpread() {
    exchangeReadings(START_MICROS, 0, LATENCY_MICROS);
    exchangeReadings(START_MICROS + 100_000, 0, 2_000_000);
    assertThat(slow.getSpreadMicros()).isEqualTo(LATENCY_MICROS);
  }

  @Test
  void spreadFollowsDrift() {
    for (long second = 0; second <= 21; second++) {
      exchangeReadings(
          START_MICROS + second * 1_000_000, second == 0 ? 0 : SKEW_MICROS, LATENCY_MICROS);
    }
    assertThat(slow.getSpreadMicros()).isEqualTo(SKEW_MICROS + LATENCY_MICROS);
  }

  private void exchangeReadings(long nowMicros, long skewMicros, long latencyMicros) {
    fast.addReading(
        1,
        new ClockReading(nowMicros, slow.getLeadMicros()),
        nowMicros + skewMicros + latencyMicros);
    slow.addReading(
        2,
        new ClockReading(nowMicros + skewMicros, fast.getLeadMicros()),
        nowMicros + latencyMicros);
  }

  private static HybridClock synchronizeClock(PeerClocks collector, long offsetMicros) {
    HybridClock clock = new HybridClock(() -> START_MICROS);
    clock.setCollectorSpread(collector.getSpreadMicros());
    clock.applyProbe(START_MICROS, START_MICROS + offsetMicros, START_MICROS);
    return clock;
  }
}
