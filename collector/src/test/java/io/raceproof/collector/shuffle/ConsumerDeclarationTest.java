package io.raceproof.collector.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.emitter.Emitter;
import io.raceproof.emitter.EmitterSettings;
import io.raceproof.emitter.LoopbackCollector;
import io.raceproof.protocol.batch.Batch;
import io.raceproof.protocol.cluster.ClusterMap;
import io.raceproof.protocol.cluster.ServicePatterns;
import io.raceproof.protocol.event.DestinationIds;
import io.raceproof.protocol.event.LinkIds;
import io.raceproof.protocol.event.Origin;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ConsumerDeclarationTest {
  @Test
  @Timeout(60)
  void declaredDestinationIsAPatternOfItsBatchThatLimitsNoSilence()
      throws IOException, InterruptedException {
    BlockingQueue<Batch> batches = new LinkedBlockingQueue<>();
    Origin origin = new Origin(1, "worker", "pod", "build");
    Set<Long> patternIds = new HashSet<>();
    try (LoopbackCollector collector = new LoopbackCollector(batches::add);
        Emitter emitter =
            Emitter.start(new EmitterSettings(origin, List.of(collector.getAddress())))) {
      emitter.getBuffer().declareConsumer("tasks:7");
      emitter.getBuffer().declareCallee("provider:443");
      while (patternIds.size() < 2) {
        patternIds.addAll(new ChunkWriter(ClusterMap.EMPTY).addBatch(batches.take(), 0, 0));
      }
    }

    assertThat(new ServicePatterns("worker", patternIds).selectDestinations().patternIds())
        .containsExactly(DestinationIds.hashDestination("tasks:8"));
    assertThat(patternIds).contains(DestinationIds.fromCallee(LinkIds.hashTarget("provider:443")));
    assertThat(ServicePatterns.mayAccessAny(patternIds)).isTrue();
  }
}
