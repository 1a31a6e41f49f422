package io.raceproof.collector.simulation;

import static io.raceproof.collector.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.codec.Bytes;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;

class SlowAnalysisTest {
  private final Simulation simulation = new Simulation(1, Mutation.NONE);
  private final SimulatedCluster cluster = simulation.cluster;

  @Test
  void stalledWatermarkDelaysNoAcknowledgementWhileABusyShardCatchesUp() {
    SimulatedCollector busy = cluster.collectors.get(0);
    busy.losePower();
    busy.analysisStepMicros = 1;
    busy.startProcess();
    simulation.startRaces();
    cluster.queue.runFor(10 * SECOND);
    busy.analysisStepMicros = 90_000;

    // Its last round stays unconfirmed, which stalls every watermark.
    SimulatedCollector other = cluster.collectors.get(1);
    other.process.setPaused(true);
    cluster.queue.runFor(5 * SECOND / 2);
    other.process.setPaused(false);
    long startMicros = cluster.queue.getNowMicros() + SECOND;
    for (int count = 0; count < 1200; count++) {
      byte[] body = new byte[5000];
      cluster.queue.random.nextBytes(body);
      simulation.workload.emitRead(
          cluster.emitters.get(count % cluster.emitters.size()), Bytes.wrap(body));
      cluster.queue.runFor(SECOND / 80);
    }

    History history = simulation.finishHistory();
    LongSummaryStatistics delays =
        history.batches.values().stream()
            .filter(History.SentBatch::isAcknowledged)
            .filter(sent -> sent.batch.header().createdMicros() > startMicros)
            .mapToLong(sent -> sent.acknowledgedMicros - sent.batch.header().createdMicros())
            .summaryStatistics();
    assertThat(delays.getMax()).isBetween(0L, SECOND / 2);
    assertThat(history.violations).isEmpty();
  }
}
