package io.raceproof.replay.proof;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.witness.ReaderSource;
import io.raceproof.replay.plan.TraceBuilder;
import io.raceproof.stores.api.UnknownRead;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AssumedAbsencesTest {
  private final AssumedAbsences absences = new AssumedAbsences(Set.of(1L));

  @BeforeEach
  void addAbsentRead() {
    Event read = createTrace("HGETALL settings:7 -> []").getLastEvent();
    absences.addRun(
        List.of(new UnknownRead(read.getId(), read.accesses().get(0).resource(), false, "", "")),
        List.of(read));
  }

  @Test
  void samplesEachDistinctResultOfOtherEntities() {
    ReaderSource readers =
        createReaders(
            "HGETALL settings:3 -> [locking on]",
            "HGETALL settings:4 -> [locking off]",
            "HGETALL settings:5 -> [locking on]",
            "HGETALL profile:5 -> [locale de]",
            "HGETALL settings:6 -> []");

    assertThat(absences.findDoubt(readers)).isEmpty();
    assertThat(absences.listResultVariants(readers))
        .extracting(variant -> variant.stream().map(Event::operation).toList())
        .containsExactly(
            List.of(createTrace("HGETALL settings:7 -> [locking on]").getLastEvent().operation()),
            List.of(createTrace("HGETALL settings:7 -> [locking off]").getLastEvent().operation()));
  }

  @Test
  void doubtsReadWithoutExample() {
    assertThat(absences.findDoubt(ReaderSource.NONE)).isPresent();
  }

  @ParameterizedTest
  @ValueSource(strings = {"HKEYS settings:3 -> [locking]", "HGETALL profile:3 -> [locking on]"})
  void doubtsExampleOfOtherCommandOrPattern(String exchange) {
    assertThat(absences.findDoubt(createReaders(exchange))).isPresent();
  }

  private static ReaderSource createReaders(String... exchanges) {
    return keys ->
        Stream.of(exchanges)
            .map(exchange -> new Trace(1, List.of(createTrace(exchange).getLastEvent())))
            .toList();
  }

  private static TraceBuilder createTrace(String exchange) {
    return new TraceBuilder(1, 100, 140).addRedis(110, exchange);
  }
}
