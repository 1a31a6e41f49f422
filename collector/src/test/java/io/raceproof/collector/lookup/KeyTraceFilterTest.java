package io.raceproof.collector.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.collector.simulation.TraceBuilder;
import io.raceproof.protocol.batch.Batch;
import io.raceproof.protocol.batch.BatchHeader;
import io.raceproof.protocol.batch.BatchId;
import io.raceproof.protocol.batch.BatchWriter;
import io.raceproof.protocol.batch.EmitterLedger;
import io.raceproof.protocol.batch.EventPart;
import io.raceproof.protocol.batch.Seal;
import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Origin;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeyTraceFilterTest {
  private final KeyTraceFilter filter =
      new KeyTraceFilter(keyHash -> keyHash == TraceBuilder.getResource("total:1").hashKey());

  @Test
  void selectsTheLaterContentOfASlowRequestsWrite() {
    assertThat(filter.test(createBatch(1, "total:1", AccessType.WRITE, EventPart.OUTLINE)))
        .isTrue();
    assertThat(filter.test(createBatch(1, "total:1", AccessType.WRITE, EventPart.CONTENT)))
        .isTrue();
  }

  @Test
  void skipsReadsAndOtherKeys() {
    assertThat(filter.test(createBatch(1, "total:1", AccessType.READ, EventPart.WHOLE))).isFalse();
    assertThat(filter.test(createBatch(2, "total:2", AccessType.WRITE, EventPart.WHOLE))).isFalse();
  }

  private static Batch createBatch(long traceId, String key, AccessType type, EventPart part) {
    TraceBuilder.Step step =
        new TraceBuilder.Step(new Origin(1, "shop", "shop-1", ""), Label.of(1), 10, 20);
    BatchWriter writer = new BatchWriter();
    writer.addEvent(
        new TraceBuilder(traceId, 0, "POST /recount").createCommand(step, key, type), part);
    return Batch.decode(
        writer.finishBatch(
            new BatchHeader(
                new BatchId(1, 1),
                writer.getEventCount(),
                0,
                30,
                new Seal(30, List.of(), false),
                List.of(),
                new EmitterLedger(0, 0, 0, 0, 0, 0),
                List.of())));
  }
}
