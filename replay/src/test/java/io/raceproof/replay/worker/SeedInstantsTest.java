package io.raceproof.replay.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.cluster.OperationSource;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Trace;
import io.raceproof.replay.plan.TraceBuilder;
import io.raceproof.stores.sql.model.SqlRequest;
import io.raceproof.stores.sql.model.SqlResult;
import io.raceproof.stores.sql.model.SqlSession;
import io.raceproof.stores.sql.model.SqlStatement;
import io.raceproof.testsupport.KnownBug;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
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
    List<Event> events = new ArrayList<>(createPosting(1, 100, "shift:1").build().events());
    Event read =
        events
            .get(1)
            .withOperation(createQuery("SELECT is_open FROM shift WHERE id = 1 " + lockClause));
    events.set(1, read);
    SeedInstants instants =
        new SeedInstants(
            (query, nearMicros) -> retained && query.matches(read) ? List.of(read) : List.of(),
            List.of(new Trace(1, events), createPosting(2, 500, "shift:2").build()));

    assertThat(instants.findDoubt().isPresent()).isEqualTo(doubted);
  }

  @Test
  @KnownBug("seed-instants")
  void doubtsValuesThatAWriteByAnotherColumnSeparated() throws IOException {
    Event handover =
        createWrite(3, 300, "shift:till=7")
            .withOperation(createQuery("UPDATE shift SET is_open = NOT is_open WHERE till = 7"));
    SeedInstants instants =
        new SeedInstants(
            (query, nearMicros) -> query.matches(handover) ? List.of(handover) : List.of(),
            List.of(
                createPosting(1, 100, "shift:id=1").build(),
                createPosting(2, 500, "shift:id=2").build()));

    assertThat(instants.findDoubt()).isPresent();
  }

  private static Operation createQuery(String text) {
    return new Operation(
        Protocol.SQL,
        "",
        new SqlRequest(SqlRequest.Kind.EXECUTE, List.of(new SqlStatement(text, List.of())))
            .toBytes(),
        SqlResult.encodeAll(List.of(SqlResult.ofUpdateCount(0))),
        Completion.REPLIED,
        new SqlSession(new SqlSession.Server("", "", "", List.of(), 0), 1, false).toBytes());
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
