package io.raceproof.analysis.window;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.batch.BatchHeader;
import io.raceproof.protocol.batch.BatchId;
import io.raceproof.protocol.batch.EmitterLedger;
import io.raceproof.protocol.batch.Gap;
import io.raceproof.protocol.batch.Seal;
import io.raceproof.protocol.cluster.EmitterRegistration;
import io.raceproof.protocol.cluster.RosterEntry;
import io.raceproof.protocol.event.Origin;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class EmitterTimelineTest {
  private static final long SECOND = 1_000_000;

  @Test
  void certainlyCompleteRangeHasNoDefect() {
    int completeCount = 0;
    for (long seed = 0; seed < 20_000; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      EmitterTimeline timeline = generateTimeline(random);
      long fromMicros = random.nextLong(95 * SECOND, 108 * SECOND);
      long throughMicros = random.nextLong(fromMicros, 110 * SECOND);

      if (timeline.isCertainlyComplete(fromMicros, throughMicros)) {
        completeCount++;
        assertThat(timeline.listDefects(fromMicros))
            .as("seed %d", seed)
            .allMatch(defect -> defect.startMicros() >= throughMicros);
      }
    }
    assertThat(completeCount).isGreaterThan(1000);
  }

  /** Batch {@code n} seals second {@code 100 + n}. Some are missing, late or have a gap. */
  private static EmitterTimeline generateTimeline(SplittableRandom random) {
    EmitterTimeline timeline = new EmitterTimeline(7, 15 * SECOND);
    if (random.nextBoolean()) {
      Origin origin = new Origin(7, "cart", "cart-1", "");
      timeline.setRosterEntry(
          new RosterEntry(new EmitterRegistration(origin, 100 * SECOND, ""), null),
          new HashSet<>());
    }
    for (long sequence = random.nextInt(2); sequence < 8; sequence += 1 + random.nextInt(11) / 10) {
      long micros = (101 + sequence) * SECOND;
      Seal seal =
          new Seal(
              micros,
              random.nextInt(4) == 0
                  ? List.of(new Seal.InFlightAccess(1, micros - 3 * SECOND))
                  : List.of(),
              false);
      Gap gap = new Gap(Gap.Cause.BUFFER_FULL, micros - SECOND, micros, 1, Set.of(), true);
      BatchHeader header =
          new BatchHeader(
              new BatchId(7, sequence),
              1,
              sequence,
              micros,
              seal,
              random.nextInt(30) == 0 ? List.of(gap) : List.of(),
              new EmitterLedger(0, 0, 0, 0, 0, 0),
              List.of());
      long delayMicros = random.nextInt(20) == 0 ? 20 * SECOND : 0;
      timeline.addReceipt(new BatchReceipt(header, micros + delayMicros, Set.of(11L)));
    }
    return timeline;
  }
}
