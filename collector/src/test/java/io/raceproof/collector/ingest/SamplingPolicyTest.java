package io.raceproof.collector.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.collector.peer.ClusterClock;
import io.raceproof.collector.peer.Peers;
import io.raceproof.collector.platform.Scheduler;
import io.raceproof.protocol.batch.BatchHeader;
import io.raceproof.protocol.batch.BatchId;
import io.raceproof.protocol.batch.EmitterLedger;
import io.raceproof.protocol.batch.Seal;
import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.cluster.Role;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SamplingPolicyTest {
  private static final long NOW_MICROS = 100_000_000;

  @ParameterizedTest
  @CsvSource({"0, false", "300000, true"})
  void oldTrafficIsOverloadOnlyWhileTheThreadIsDelayed(
      long threadDelayMicros, boolean expectedOverload) {
    ClusterClock clock =
        new ClusterClock(
            new Scheduler() {
              @Override
              public long getWallMicros() {
                return NOW_MICROS;
              }

              @Override
              public long getMonotonicMicros() {
                return NOW_MICROS;
              }

              @Override
              public void scheduleTask(long delayMicros, Runnable task) {
                throw new UnsupportedOperationException();
              }
            });
    Member self = new Member("a", 1, Set.of(Role.COLLECTOR), "a", "", "");
    SamplingPolicy policy =
        new SamplingPolicy(new Peers(self, (receiver, message) -> {}, clock), clock);
    long createdMicros = NOW_MICROS - 8_000_000;

    policy.observeBatch(
        new BatchHeader(
            new BatchId(1, 0),
            100,
            0,
            createdMicros,
            new Seal(createdMicros, List.of(), false),
            List.of(),
            new EmitterLedger(100, 0, 100, 0, 0, 0),
            List.of()));
    policy.updatePause(threadDelayMicros);

    assertThat(policy.isMostTrafficOld()).isEqualTo(expectedOverload);
  }
}
