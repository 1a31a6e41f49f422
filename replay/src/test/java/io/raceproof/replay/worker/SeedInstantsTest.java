package io.raceproof.replay.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.cluster.OperationSource;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.replay.plan.TraceBuilder;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SeedInstantsTest {
  /** The actors read shift:1 at 100 and shift:2 at 500. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "one request closes and opens, 200, 300, 3, true",
    "one request opens and closes, 300, 200, 3, true",
    "two requests close and open, 200, 300, 4, true",
    "both shifts are open for a while, 300, 200, 4, false",
    "the first shift closes after both reads, 600, 300, 3, false",
    "the second shift opens before both reads, 200, 50, 3, false",
    "the first shift changes before both reads, 50, 300, 3, false"
  })
  void doubtsValuesThatNeverExistedTogether(
      String title, long closeMicros, long openMicros, long openerId, boolean doubted)
      throws IOException {
    List<Event> writes =
        List.of(
            createWrite(3, closeMicros, "shift:1"), createWrite(openerId, openMicros, "shift:2"));
    OperationSource log =
        (query, nearMicros) ->
            writes.stream()
                .filter(
                    write -> query.matches(write) && write.position().startMicros() < nearMicros)
                .toList();
    SeedInstants instants =
        new SeedInstants(
            log,
            List.of(
                createPosting(1, 100, "shift:1").build(),
                createPosting(2, 500, "shift:2").build()));

    assertThat(instants.findDoubt().isPresent()).isEqualTo(doubted);
  }

  private static TraceBuilder createPosting(long traceId, long micros, String shift) {
    return new TraceBuilder(traceId, 0, micros + 30)
        .addAccess(micros, AccessType.READ, shift, 1)
        .addAccess(micros + 10, AccessType.READ, "till", 100)
        .addAccess(micros + 20, AccessType.WRITE, "till", 105);
  }

  private static Event createWrite(long traceId, long micros, String key) {
    return new TraceBuilder(traceId, 0, 1000)
        .addAccess(micros, AccessType.WRITE, key, 0)
        .getLastEvent();
  }
}
