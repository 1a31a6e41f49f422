package io.raceproof.replay.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.witness.OperationQuery;
import io.raceproof.replay.plan.TraceBuilder;
import io.raceproof.stores.sql.model.SchemaConstraints;
import io.raceproof.stores.sql.model.SqlSession;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The write starts at 1 s, and a busy writer's next read is due at 40 s. */
class SchemaChangesTest {
  private static final String SCHEMA_ID = "1f";
  private static final OperationQuery COMPLETION_QUERY =
      OperationQuery.ofRead(
          createWrite(true).origin(), SchemaConstraints.getCompletionKey(SCHEMA_ID));

  @ParameterizedTest
  @CsvSource({"true, 10, 35", "true, 100, 0", "true, -3600, 65", "false, 10, 0"})
  void waitsForTheNextReadOfABusyWriter(boolean busy, long nowSeconds, long expectedSeconds) {
    SchemaChanges changes =
        new SchemaChanges(
            (query, nearMicros) -> List.of(), List.of(new Trace(1, List.of(createWrite(busy)))));

    assertThat(changes.computeDelay(Instant.ofEpochSecond(nowSeconds)))
        .isEqualTo(Duration.ofSeconds(expectedSeconds));
  }

  @ParameterizedTest
  @CsvSource({"members, 40000000, true", "members, 500000, false", "orders, 40000000, false"})
  void doubtsAWriteWhoseTableChangedAfterTheLastRead(
      String table, long changeMicros, boolean doubted) throws IOException {
    Event write = createWrite(true);
    OperationQuery changed =
        OperationQuery.ofRead(write.origin(), SchemaConstraints.getChangeKey(table));
    SchemaChanges changes =
        new SchemaChanges(
            (query, nearMicros) ->
                query.equals(changed)
                    ? List.of(createCommand(changeMicros))
                    : query.equals(COMPLETION_QUERY)
                        ? List.of(createCommand(40_000_000))
                        : List.of(),
            List.of(new Trace(1, List.of(write))));

    assertThat(changes.findDoubt().isPresent()).isEqualTo(doubted);
  }

  @Test
  void doubtsAWriteWhoseNextReadExceedsTheQueryQuota() throws IOException {
    SchemaChanges changes =
        new SchemaChanges(
            (query, nearMicros) -> List.of(),
            List.of(new Trace(1, List.of(createWrite(true, 3600)))));

    assertThat(changes.computeDelay(Instant.ofEpochSecond(10))).isZero();
    assertThat(changes.findDoubt().orElseThrow().describeReason()).contains("MAX_QUERIES_PER_HOUR");
  }

  @ParameterizedTest
  @CsvSource({"360000000, true", "399500000, false"})
  void datesARepeatedAnnouncementByItsAge(String ageMicros, boolean doubted) throws IOException {
    Event announcement =
        createCommand(400_000_000)
            .withOperation(
                new Operation(
                    Protocol.RUNTIME,
                    "",
                    Bytes.ofUtf8(ageMicros),
                    Bytes.EMPTY,
                    Completion.REPLIED));
    SchemaChanges changes =
        new SchemaChanges(
            (query, nearMicros) ->
                List.of(query.equals(COMPLETION_QUERY) ? createCommand(400_000_000) : announcement),
            List.of(new Trace(1, List.of(createWrite(true)))));

    assertThat(changes.findDoubt().isPresent()).isEqualTo(doubted);
  }

  /** A writer that exits or is cut off before its next read announces no change. */
  @Test
  void doubtsAWriteWhoseNextReadLeftNoEvent() throws IOException {
    SchemaChanges changes =
        new SchemaChanges(
            (query, nearMicros) -> List.of(), List.of(new Trace(1, List.of(createWrite(true)))));

    assertThat(changes.findDoubt()).isPresent();
  }

  @ParameterizedTest
  @CsvSource({
    "40000000, 0, 0, false",
    "40000000, 12000, 15000, false",
    "40000000, 70000, 65000, true",
    "500000, 0, 65000, true"
  })
  void pollsForAReadThatBeganAfterTheWrite(
      long readMicros, long arrivalMillis, long expectedMillis, boolean doubted) throws Exception {
    AtomicLong elapsedMillis = new AtomicLong();
    SchemaChanges changes =
        new SchemaChanges(
            (query, nearMicros) ->
                query.equals(COMPLETION_QUERY) && elapsedMillis.get() >= arrivalMillis
                    ? List.of(createCommand(readMicros))
                    : List.of(),
            List.of(new Trace(1, List.of(createWrite(true)))));

    changes.awaitReads(elapsedMillis::addAndGet);

    assertThat(elapsedMillis).hasValue(expectedMillis);
    assertThat(changes.findDoubt().isPresent()).isEqualTo(doubted);
  }

  private static Event createWrite(boolean busy) {
    return createWrite(busy, 40);
  }

  private static Event createWrite(boolean busy, long nextReadSeconds) {
    SchemaConstraints constraints = new SchemaConstraints("a.b", Map.of("members", List.of()));
    SqlSession session =
        new SqlSession(
            new SqlSession.Server("", "", "", List.of(), 0),
            0,
            false,
            busy
                ? constraints.withNextRead(Instant.ofEpochSecond(nextReadSeconds), SCHEMA_ID)
                : constraints);
    return createCommand(1_000_000)
        .withOperation(
            new Operation(
                Protocol.SQL, "", Bytes.EMPTY, Bytes.EMPTY, Completion.REPLIED, session.toBytes()));
  }

  private static Event createCommand(long micros) {
    return new TraceBuilder(1, 0, micros + 10)
        .addAccess(micros, AccessType.WRITE, "members", 0)
        .getLastEvent();
  }
}
