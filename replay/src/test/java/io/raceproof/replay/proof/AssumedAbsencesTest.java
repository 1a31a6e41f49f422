package io.raceproof.replay.proof;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.witness.ReaderSource;
import io.raceproof.replay.plan.TraceBuilder;
import io.raceproof.stores.api.UnknownRead;
import io.raceproof.testsupport.KnownBug;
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
  void leavesOnlyTheGlobalKeysOfItsReadsToRecordedResults() {
    Event read = createTrace("HGETALL settings -> []").getLastEvent();
    Resource key = read.accesses().get(0).resource();
    absences.addRun(List.of(new UnknownRead(read.getId(), key, false, "", "")), List.of(read));

    assertThat(
            Stream.of(
                    new Resource(key.store(), "settings", "locking"),
                    new Resource(key.store(), "settings:7", "locking"),
                    new Resource(key.store(), "profile", ""))
                .filter(absences::isDecidedByRecordedResults))
        .containsExactly(new Resource(key.store(), "settings", "locking"));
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

  @Test
  void samplesAnotherEntitysResultOfATransaction() {
    ReaderSource readers = replaceWithTransaction("EXISTS exempt:%d", "SCARD flags:%d");

    assertThat(absences.findDoubt(readers)).isEmpty();
    assertThat(absences.listResultVariants(readers))
        .extracting(variant -> variant.get(0).operation())
        .containsExactly(createTransaction(7, 1, "EXISTS exempt:%d", "SCARD flags:%d").operation());
  }

  @Test
  void doubtsExampleOfATransactionWithMoreCommands() {
    var unused = replaceWithTransaction("EXISTS exempt:%d");
    Event example = createTransaction(3, 1, "EXISTS exempt:%d", "EXISTS exempt:1%d");

    assertThat(absences.findDoubt(keys -> List.of(new Trace(1, List.of(example))))).isPresent();
  }

  @Test
  @KnownBug("scripted-read")
  void decidesAScriptThatReadsAKeyOfTheEntity() {
    assertThat(
            absences.findDoubt(
                replaceWithTransaction("EVAL_RO return(redis.call('exists',KEYS[1])) 1 exempt:%d")))
        .isEmpty();
  }

  /** Makes {@code commands} the absent read of entity 7, and returns an example of entity 3. */
  private ReaderSource replaceWithTransaction(String... commands) {
    Event read = createTransaction(7, 0, commands);
    absences.clearReads();
    absences.addRun(
        List.of(new UnknownRead(read.getId(), read.accesses().get(0).resource(), false, "", "")),
        List.of(read));
    return keys -> List.of(new Trace(1, List.of(createTransaction(3, 1, commands))));
  }

  private static Event createTransaction(int entityId, long reply, String... commands) {
    String[] lines =
        Stream.of(commands).map(line -> line.replace("%d", "" + entityId)).toArray(String[]::new);
    return new TraceBuilder(1, 100, 140).addRedisBatch(110, reply, lines).getLastEvent();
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
