package io.raceproof.collector.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.collector.peer.LookupKey;
import io.raceproof.collector.simulation.TraceBuilder;
import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.MessageLink;
import io.raceproof.protocol.event.Origin;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class NearestLinksTest {
  private static final long MESSAGE_ID = 7;

  private final NearestLinks links =
      new NearestLinks(
          List.of(
              new LookupKey(LookupKey.Kind.MESSAGE, MESSAGE_ID, 0, 0),
              new LookupKey(LookupKey.Kind.MESSAGE, MESSAGE_ID, 0, 100)));

  @Test
  void keepsTheNearestEventsOfEachKeyOnce() {
    for (int count = 0; count < 200; count++) {
      long micros = count * 37L % 100;
      assertThat(links.tryAddEvents(List.of(createEvent(micros)), Long.MAX_VALUE)).isTrue();
    }

    assertThat(links.listEvents())
        .map(event -> event.position().startMicros())
        .containsExactlyInAnyOrderElementsOf(
            LongStream.concat(LongStream.range(0, 16), LongStream.range(84, 100)).boxed().toList());
  }

  @Test
  void eventsPastTheLimitChangeNothing() {
    Event first = createEvent(1);
    long maxBytes = LookupResult.countBytes(List.of(first, first));

    assertThat(links.tryAddEvents(List.of(first), maxBytes)).isTrue();
    assertThat(links.tryAddEvents(List.of(createEvent(2)), maxBytes)).isFalse();
    assertThat(links.listEvents()).containsOnly(first);
  }

  private static Event createEvent(long micros) {
    return new TraceBuilder(1000 + micros, micros, "POST /publish")
        .createEvent(
            EventKind.COMMAND,
            new TraceBuilder.Step(new Origin(1, "orders", "pod", ""), Label.of(1), micros, micros),
            Bytes.EMPTY,
            List.of(),
            List.of(new MessageLink(MESSAGE_ID, 0)));
  }
}
