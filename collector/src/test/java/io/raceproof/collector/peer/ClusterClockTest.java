package io.raceproof.collector.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.raceproof.collector.platform.Scheduler;
import io.raceproof.protocol.clock.HybridClock;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterClockTest {
  private static final long LATENCY_MICROS = 1_000;
  private static final long TICK_MICROS = 100_000;
  private static final long HOUR_MICROS = 3_600_000_000L;

  private final List<Host> hosts = new ArrayList<>();
  private final Random random = new Random(1);
  private long nowMicros = 1_800_000_000_000_000L;

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5, 32})
  void skewedClocksConvergeWithinTheReportedSpread(int hostCount) {
    addHosts(random.longs(hostCount, -40_000, 40_000).toArray());

    runTicks(10, LATENCY_MICROS);

    assertThat(measureSpread()).isLessThanOrEqualTo(2 * LATENCY_MICROS);
    for (Host host : hosts) {
      assertThat(host.clock.getSpreadMicros()).isLessThanOrEqualTo(4 * LATENCY_MICROS);
      for (Host other : hosts) {
        assertThat(measureEmitterUncertainty(host) + measureEmitterUncertainty(other))
            .isGreaterThanOrEqualTo(host.measureError() - other.measureError());
      }
    }
  }

  @Test
  void slowPeerWidensOnlyItsOwnSpread() {
    addHosts(0, 0, 0);
    runTicks(5, LATENCY_MICROS);
    addHosts(30_000);
    runTicks(3, 50_000);

    assertThat(hosts.subList(0, 3))
        .allSatisfy(
            host -> assertThat(host.clock.getSpreadMicros()).isLessThan(3 * LATENCY_MICROS));
    assertThat(measureEmitterUncertainty(hosts.get(0)) + measureEmitterUncertainty(hosts.get(3)))
        .isGreaterThanOrEqualTo(measureSpread());
  }

  @Test
  void equalClocksAreNeverCorrected() {
    addHosts(0, 0, 0, 0);

    runTicks(10, LATENCY_MICROS);
    runTicks(1, 2_000_000);

    assertThat(hosts).extracting(Host::measureError).containsOnly(0L);
    // The allowance for drift is 100 ppm of the 2.1 s since the previous reading.
    assertThat(hosts.get(0).clock.getSpreadMicros()).isEqualTo(2 * (LATENCY_MICROS + 210));
  }

  @ParameterizedTest
  @ValueSource(longs = {-HOUR_MICROS, -50_000, 50_000, HOUR_MICROS})
  void jumpOfOneSystemClockMovesNothing(long jumpMicros) {
    addHosts(0, 0, 0);
    runTicks(5, LATENCY_MICROS);

    hosts.get(0).skewMicros = jumpMicros;
    runTicks(5, LATENCY_MICROS);

    assertThat(hosts).extracting(Host::measureError).containsOnly(0L);
  }

  @ParameterizedTest
  @ValueSource(longs = {-HOUR_MICROS, HOUR_MICROS})
  void newCollectorFollowsTheOthersBeforeItIsSynchronized(long skewMicros) {
    addHosts(0, 0);
    runTicks(5, LATENCY_MICROS);

    addHosts(skewMicros);
    while (!hosts.get(2).clock.isSynchronized()) {
      runTicks(1, LATENCY_MICROS);
    }

    assertThat(hosts.get(2).measureError()).isCloseTo(0, within(LATENCY_MICROS));
    assertThat(hosts.subList(0, 2)).extracting(Host::measureError).containsOnly(0L);
  }

  @Test
  void collectorOutsideTheClusterIsNeverSynchronized() {
    addHosts(HOUR_MICROS);

    nowMicros += 60_000_000;
    hosts.get(0).clock.correctOffset(0);
    addHosts(0);
    runTicks(10, LATENCY_MICROS);

    assertThat(hosts.get(0).clock.isSynchronized()).isFalse();
  }

  @Test
  void lossOfTheMedianCollectorMovesNothing() {
    addHosts(0, -40_000, 30_000, 40_000, -30_000);
    runTicks(10, 0);

    hosts.remove(0);
    runTicks(200, 0);

    assertThat(hosts).extracting(Host::measureError).containsOnly(0L);
  }

  @Test
  void stepOfAllSystemClocksIsFollowed() {
    addHosts(0, 0, 0);
    runTicks(5, LATENCY_MICROS);

    hosts.forEach(host -> host.skewMicros = HOUR_MICROS);
    runTicks(5, LATENCY_MICROS);

    assertThat(hosts)
        .allSatisfy(
            host ->
                assertThat(host.measureError())
                    .isCloseTo(HOUR_MICROS, within(HybridClock.MAX_DRAG_MICROS + LATENCY_MICROS)));
    assertThat(measureSpread()).isLessThanOrEqualTo(2 * LATENCY_MICROS);
  }

  @Test
  void stepOfTheOnlyRunningCollectorMovesNothing() {
    addHosts(0, 0, 0);
    runTicks(5, 0);
    hosts.subList(1, 3).clear();
    runTicks(200, 0);

    hosts.get(0).skewMicros = HOUR_MICROS;
    runTicks(5, 0);

    assertThat(hosts.get(0).measureError()).isZero();
  }

  @Test
  void restartedCollectorHasOneVote() {
    addHosts(0, 0, HOUR_MICROS);
    runTicks(5, LATENCY_MICROS);
    hosts.remove(1);
    runTicks(200, LATENCY_MICROS);

    Host restarted = new Host(HOUR_MICROS);
    restarted.id = hosts.get(1).id;
    hosts.set(1, restarted);
    runTicks(5, LATENCY_MICROS);

    assertThat(hosts.get(0).measureError()).isZero();
  }

  @Test
  void collectorThatRestartsFarFromItsOnlyPeerAwaitsAThird() {
    addHosts(0, 0, 0);
    runTicks(5, LATENCY_MICROS);
    Host absent = hosts.remove(2);
    Host restarted = new Host(HOUR_MICROS);
    restarted.id = hosts.get(1).id;
    hosts.set(1, restarted);

    runTicks(600, LATENCY_MICROS);
    assertThat(restarted.clock.isSynchronized()).isFalse();
    assertThat(hosts.get(0).clock.isSynchronized()).isTrue();

    hosts.add(absent);
    runTicks(5, LATENCY_MICROS);
    assertThat(restarted.clock.isSynchronized()).isTrue();
    assertThat(Math.abs(restarted.measureError())).isLessThan(2 * LATENCY_MICROS);
  }

  @Test
  void twoDistantClocksReportTheirSpread() {
    addHosts(0, HOUR_MICROS);

    runTicks(5, LATENCY_MICROS);

    assertThat(hosts).extracting(Host::measureError).containsExactly(0L, HOUR_MICROS);
    assertThat(hosts.get(0).clock.getSpreadMicros()).isEqualTo(HOUR_MICROS + LATENCY_MICROS);
    assertThat(hosts.stream().mapToLong(this::measureEmitterUncertainty).sum())
        .isEqualTo(HOUR_MICROS + LATENCY_MICROS);
  }

  private long measureEmitterUncertainty(Host collector) {
    HybridClock emitter = new HybridClock(() -> nowMicros);
    emitter.setCollectorSpread(collector.clock.getSpreadMicros());
    emitter.applyProbe(nowMicros, collector.clock.getWallMicros(), nowMicros);
    return emitter.getUncertaintyMicros();
  }

  private void addHosts(long... skewsMicros) {
    for (long skewMicros : skewsMicros) {
      hosts.add(new Host(skewMicros));
    }
  }

  private void runTicks(int tickCount, long latencyMicros) {
    for (int tick = 0; tick < tickCount; tick++) {
      List<Runnable> deliveries = new ArrayList<>();
      for (Host sender : hosts) {
        for (Host receiver : hosts) {
          if (sender.incarnation != receiver.incarnation) {
            PeerMessage.ClockReading reading = sender.clock.createReading(receiver.incarnation);
            deliveries.add(() -> receiver.clock.addReading(sender.id, sender.incarnation, reading));
          }
        }
      }
      nowMicros += latencyMicros;
      deliveries.forEach(Runnable::run);
      nowMicros += TICK_MICROS;
      hosts.forEach(host -> host.clock.correctOffset(hosts.size()));
    }
  }

  private long measureSpread() {
    LongSummaryStatistics errors = hosts.stream().mapToLong(Host::measureError).summaryStatistics();
    return errors.getMax() - errors.getMin();
  }

  private final class Host implements Scheduler {
    final long incarnation = random.nextLong();
    final long bootMicros = nowMicros - random.nextLong(HOUR_MICROS);
    final ClusterClock clock;
    String id = "collector-" + incarnation;
    long skewMicros;

    Host(long skewMicros) {
      this.skewMicros = skewMicros;
      clock = new ClusterClock(this);
    }

    long measureError() {
      return clock.getWallMicros() - nowMicros;
    }

    @Override
    public long getWallMicros() {
      return nowMicros + skewMicros;
    }

    @Override
    public long getMonotonicMicros() {
      return nowMicros - bootMicros;
    }

    @Override
    public void scheduleTask(long delayMicros, Runnable task) {
      throw new UnsupportedOperationException();
    }
  }
}
