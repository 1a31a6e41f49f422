package io.raceproof.replay.proof;

import static io.raceproof.protocol.event.AccessType.INCREMENT;
import static io.raceproof.protocol.event.AccessType.READ;
import static io.raceproof.protocol.event.AccessType.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.event.Event;
import io.raceproof.replay.plan.Recording;
import io.raceproof.replay.plan.TraceBuilder;
import java.util.List;
import org.junit.jupiter.api.Test;

/** In each proof, the other request writes between this one's read at 100 and its write at 200. */
class ObservedOrderTest {
  private final TraceBuilder stale =
      new TraceBuilder(1, 0, 900)
          .addAccess(100, READ, "total", 5)
          .addAccess(200, WRITE, "total", 6);

  @Test
  void needsAWriteWithoutAReadToLieInBetween() {
    for (long micros : new long[] {50, 150, 300}) {
      assertThat(isObserved(createOther().addAccess(micros, WRITE, "total", 20)))
          .isEqualTo(micros == 150);
      assertThat(isObserved(createOther().addAccess(micros, INCREMENT, "total", 20)))
          .isEqualTo(micros == 150);
    }
  }

  @Test
  void allowsEitherWinnerOnlyIfBothReadsWereStale() {
    assertThat(isObserved(createUpdate(150, 5))).isTrue();
    assertThat(isObserved(createUpdate(250, 6))).isFalse();
  }

  @Test
  void decidesOverlappingCommandsByTheValueThatWasRead() {
    assertThat(isObserved(createUpdate(200, 5))).isTrue();
    assertThat(isObserved(createUpdate(200, 6))).isFalse();
  }

  private static TraceBuilder createUpdate(long readMicros, long total) {
    return createOther()
        .addAccess(readMicros, READ, "total", total)
        .addAccess(300, WRITE, "total", total + 7);
  }

  private static TraceBuilder createOther() {
    return new TraceBuilder(2, 1, 900);
  }

  private boolean isObserved(TraceBuilder other) {
    List<Event> events = stale.build().events();
    return new ObservedOrder(new Recording(List.of(stale.build(), other.build())), false)
        .allowsOrder(List.of(events.get(1), other.getLastEvent(), events.get(2)));
  }
}
