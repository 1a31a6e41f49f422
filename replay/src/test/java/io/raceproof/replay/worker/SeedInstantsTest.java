package io.raceproof.replay.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.cluster.OperationSource;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Trace;
import io.raceproof.replay.plan.Events;
import io.raceproof.replay.plan.TraceBuilder;
import io.raceproof.stores.sql.model.SchemaConstraints;
import io.raceproof.stores.sql.model.SqlDialect;
import io.raceproof.stores.sql.model.SqlRequest;
import io.raceproof.stores.sql.model.SqlResult;
import io.raceproof.stores.sql.model.SqlSession;
import io.raceproof.stores.sql.model.SqlStatement;
import io.raceproof.stores.sql.model.SqlTemplate;
import java.io.IOException;
import java.util.ArrayList;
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

  @ParameterizedTest
  @CsvSource({"FOR UPDATE, false, true", "FOR UPDATE, true, false", "'', false, false"})
  void doubtsALockingReadThatTheLogsNoLongerHold(
      String lockClause, boolean retained, boolean doubted) throws IOException {
    Trace posting = createSqlPosting(1, 100, lockClause);
    Event read = posting.events().get(1);
    SeedInstants instants =
        new SeedInstants(
            (query, nearMicros) -> retained && query.matches(read) ? List.of(read) : List.of(),
            List.of(posting, createPosting(2, 500, "shift:2").build()));

    assertThat(instants.findDoubt().isPresent()).isEqualTo(doubted);
  }

  /** The writes of {@code noteCount} follow the handover, and change no column that is read. */
  @ParameterizedTest
  @CsvSource({
    "UPDATE shift SET is_open = NOT is_open WHERE till = 7, shift:till=7, FOR UPDATE, 0, true",
    "UPDATE shift SET is_open = NOT is_open WHERE till = 7, shift:till=7, '', 0, true",
    "UPDATE shift SET is_open = NOT is_open WHERE till = 7, shift:till=7, '', 9, true",
    "UPDATE shift SET is_open = NOT is_open WHERE till = 7, shift:till=7, FOR UPDATE, 40, true",
    "UPDATE shift SET is_open = NOT is_open, shift:*, FOR UPDATE, 0, true",
    "UPDATE shift SET is_open = false WHERE id = 3 AND till = 7, shift:till=7, FOR UPDATE, 0, false",
    "UPDATE desk SET is_open = NOT is_open WHERE till = 7, desk:till=7, FOR UPDATE, 9, false",
    "UPDATE desk SET is_open = NOT is_open WHERE till = 7, desk:till=7, '', 40, false"
  })
  void doubtsValuesThatAWriteByAnotherColumnSeparated(
      String handover, String key, String lockClause, int noteCount, boolean doubted)
      throws IOException {
    List<Trace> actors =
        List.of(createSqlPosting(1, 100, lockClause), createSqlPosting(2, 500, lockClause));
    List<Event> events = new ArrayList<>(actors.get(0).events());
    events.add(createWrite(3, 300, key).withOperation(createQuery(handover)));
    for (int index = 0; index < noteCount; index++) {
      events.add(
          createWrite(4 + index, 400 + index, "shift:till=7")
              .withOperation(createQuery("UPDATE shift SET note = 1 WHERE till = 7")));
    }
    OperationSource log =
        (query, nearMicros) ->
            events.stream()
                .filter(
                    event -> query.matches(event) && event.position().startMicros() < nearMicros)
                .sorted(Events.BY_START.reversed())
                .limit(4)
                .toList();

    assertThat(new SeedInstants(log, actors).findDoubt().isPresent()).isEqualTo(doubted);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      WITH old AS (UPDATE shift SET is_open = false RETURNING id) SELECT id FROM old | ''         | 300 | true
      UPDATE desk d JOIN shift s ON s.till = d.id SET s.is_open = NOT s.is_open      | ''         | 300 | true
      WITH old AS (DELETE FROM shift_log RETURNING id) SELECT id FROM old            | ''         | 300 | false
      CALL switch_shifts(7)                                                          | FOR UPDATE | 300 | true
      INSERT INTO table_with_trigger (till) VALUES (7)                               | FOR UPDATE | 300 | true
      CALL switch_shifts(7)                                                          | FOR UPDATE | 50  | false
      CALL switch_shifts(7)                                                          | ''         | 300 | false
      """)
  void doubtsValuesThatAnUnmodeledWriteSeparated(
      String statement, String lockClause, long writeMicros, boolean doubted) throws IOException {
    List<Trace> actors =
        List.of(createSqlPosting(1, 100, lockClause), createSqlPosting(2, 500, lockClause));
    List<Event> events = new ArrayList<>(actors.get(0).events());
    Operation operation =
        createQuery(statement, SchemaConstraints.UNKNOWN.withUnmodeledWrites())
            .withTarget(events.get(1).accesses().get(0).resource().store());
    events.add(createWrite(3, writeMicros, "other:*").withOperation(operation));
    OperationSource log =
        (query, nearMicros) ->
            events.stream()
                .filter(
                    event -> query.matches(event) && event.position().startMicros() < nearMicros)
                .toList();

    assertThat(new SeedInstants(log, actors).findDoubt().isPresent()).isEqualTo(doubted);
  }

  private static Trace createSqlPosting(long id, long micros, String lockClause) {
    List<Event> events =
        new ArrayList<>(createPosting(id, micros, "shift:id=" + id).build().events());
    String text = "SELECT is_open FROM shift WHERE id = " + id + " " + lockClause;
    events.set(1, events.get(1).withOperation(createQuery(text)));
    return new Trace(id, events);
  }

  private static Operation createQuery(String text) {
    return createQuery(text, SchemaConstraints.UNKNOWN);
  }

  private static Operation createQuery(String text, SchemaConstraints constraints) {
    SqlTemplate template = SqlTemplate.of(text, SqlDialect.POSTGRESQL);
    return new Operation(
        Protocol.SQL,
        "",
        new SqlRequest(
                SqlRequest.Kind.EXECUTE,
                List.of(new SqlStatement(template.text(), template.slots())))
            .toBytes(),
        SqlResult.encodeAll(List.of(SqlResult.ofUpdateCount(1))),
        Completion.REPLIED,
        new SqlSession(new SqlSession.Server("", "", "", List.of(), 0), 1, false, constraints)
            .toBytes());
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
