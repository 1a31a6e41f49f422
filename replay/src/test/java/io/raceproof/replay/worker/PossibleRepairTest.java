package io.raceproof.replay.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.replay.plan.TraceBuilder;
import io.raceproof.replay.worker.PossibleRepair.Kind;
import io.raceproof.replay.worker.RacedKey.Write;
import io.raceproof.stores.sql.model.SqlDialect;
import io.raceproof.stores.sql.model.SqlRequest;
import io.raceproof.stores.sql.model.SqlResult;
import io.raceproof.stores.sql.model.SqlTemplate;
import io.raceproof.stores.sql.server.SqlDriver;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Distinguishes repairs from ordinary later writes of the raced key. */
class PossibleRepairTest {
  private static final String DATABASE = "postgresql://127.0.0.1:5432/shop";

  @ParameterizedTest
  @CsvSource({"GET, false", "POST, true"})
  void callIsASourceOnlyIfTheRaceWroteToItsTarget(String racedMethod, boolean expected) {
    String commands = "; GET item:1002 -> 100; SET item:1002 105 -> OK";
    RacedKey raced = createRace(createTrace("/debit", "CALL " + racedMethod + commands));
    Trace example = createTrace("/deposit", "CALL GET" + commands);

    assertThat(listKinds(raced, example).contains(Kind.RECOMPUTATION)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"GET item:1001 -> a, false", "GET source:1001 -> a, true"})
  void deletionRecomputesOnlyIfTheRefillReadsASource(String refillRead, boolean expected) {
    RacedKey raced =
        createRace(
            createTrace(
                "/add", "GET item:1002 -> a; SET item:1002 b -> OK; SET source:1002 b -> OK"));
    Trace deletion = createTrace("/checkout", "GET item:1001 -> a; DEL item:1001 -> 1");
    Trace refill = createTrace("/show", refillRead + "; SET item:1001 a -> OK");
    Trace safeRefill =
        new Trace(
            2,
            refill.events().stream()
                .map(event -> event.accesses().isEmpty() ? setMethod(event, "GET") : event)
                .toList());

    assertThat(
            PossibleRepair.listRepairs(raced, List.of(deletion, safeRefill)).stream()
                .filter(repair -> repair.example().access().type() == AccessType.DELETE)
                .map(PossibleRepair::kind))
        .containsExactly(expected ? Kind.RECOMPUTATION : Kind.INVALIDATION);
  }

  @ParameterizedTest
  @CsvSource({
    "quantity = quantity - 3, id, false",
    "quantity = quantity + 50, sku, false",
    "quantity = quantity + 1, id, true",
    "quantity = quantity + 1, sku, true",
    "quantity = quantity + reserved, id, true",
    "returned = returned + 1, id, true"
  })
  void statementCompensatesUnlessItsAmountExcludesThat(
      String assignment, String column, boolean expected) {
    RacedKey raced = createRace(createUpdate("/order", "quantity = quantity - 1", "id"));

    assertThat(isCompensation(raced, createUpdate("/adjust", assignment, column)))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"DECR, false", "INCR, true", "SET, true"})
  void scriptCompensatesUnlessItsCommandsExcludeThat(String command, boolean expected) {
    RacedKey raced = createRace(createTrace("/order", "GET item:1002 -> 0; DECR item:1002 -> -1"));
    String script = "redis.call('GET',KEYS[1]);redis.call('" + command + "',KEYS[1])";

    assertThat(
            isCompensation(raced, createTrace("/adjust", "EVAL " + script + " 1 item:1002 -> 0")))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "GET item:1002 -> 90; GET spent:1002 -> 20, true",
    "GET item:1002 -> 90, false",
    "GET item:1002 -> 90; GET limit:1002 -> 20, false",
    "GET item:1002 -> (nil); GET spent:1002 -> 20, false"
  })
  void racedEndpointRecomputesOnlyIfItReadsASourceDespiteAStoredValue(
      String reads, boolean expected) {
    String writes = "; SET item:1002 80 -> OK; INCRBY spent:1002 10 -> 30";
    RacedKey raced = createRace(createTrace("/debit", "GET item:1002 -> 100" + writes));

    assertThat(listKinds(raced, createTrace("/debit", reads + writes)))
        .isEqualTo(expected ? List.of(Kind.RECOMPUTATION) : List.of());
  }

  @ParameterizedTest
  @CsvSource({"ledger:1002, true", "rates:1002, false"})
  void statementRecomputesOnlyIfItsSubqueryReadsASource(String subqueryKey, boolean expected) {
    RacedKey raced =
        createRace(
            createTrace(
                "/debit",
                "GET item:1002 -> 100; SET item:1002 80 -> OK; SET ledger:1002 20 -> OK"));
    List<Event> events = createTrace("/recount/1002", "GET item:1002 -> 0").events();
    List<Access> accesses =
        List.of(
            Access.of(new Resource(raced.key().store(), subqueryKey, ""), AccessType.READ),
            Access.of(raced.key(), AccessType.UPDATE));
    Trace recount =
        new Trace(1, List.of(events.get(0), copyEvent(events.get(1), "/recount", accesses)));

    assertThat(listKinds(raced, recount).contains(Kind.RECOMPUTATION)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "*, '', true",
    "item:*, '', true",
    "other:*, '', false",
    "item:1002, (time to live), true"
  })
  void deletionByAPatternOrAShortTtlInvalidatesTheKey(String key, String field, boolean expected) {
    RacedKey raced = createRace(createTrace("/show", "SET item:1002 a -> OK"));
    Access deletion = Access.of(new Resource(raced.key().store(), key, field), AccessType.DELETE);
    List<Event> events = createTrace("/clear", "GET other -> a").events();
    Event command = copyEvent(events.get(1), "/clear", List.of(deletion));

    assertThat(
            PossibleRepair.listRepairs(
                    raced, List.of(new Trace(1, List.of(events.get(0), command))))
                .stream()
                .anyMatch(
                    repair ->
                        repair.kind() == Kind.INVALIDATION
                            && repair.isAutomatic()
                            && repair.isRepair(command, deletion)))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "delete from stock order by id limit 100, true",
    "delete from stock where id in (select id from stock order by id limit 100), true",
    "select id from stock order by id fetch first 1 rows only, true",
    "select id from stock where shop_id = 7 limit 100, true",
    "select id from stock where id = 7 limit 1, false",
    "delete from stock where credit_limit > 0, false"
  })
  void limitMakesABatchUnlessItIsALookupOfOneRow(String sql, boolean expected) {
    Event command = createStatement("/clear", sql, "id").events().get(1);

    assertThat(new SqlDriver().hasBatchLimit(command)).isEqualTo(expected);
  }

  private static boolean isCompensation(RacedKey raced, Trace later) {
    Write write = Write.streamWrites(later).findFirst().orElseThrow();
    return PossibleRepair.listRepairs(raced, List.of(later)).stream()
        .filter(repair -> repair.kind() == Kind.COMPENSATION)
        .anyMatch(repair -> repair.isRepair(write.event(), write.access()));
  }

  private static List<Kind> listKinds(RacedKey raced, Trace example) {
    return PossibleRepair.listRepairs(raced, List.of(example)).stream()
        .map(PossibleRepair::kind)
        .toList();
  }

  /** The raced key is that of the first write in {@code trace}. */
  private static RacedKey createRace(Trace trace) {
    Write write = Write.streamWrites(trace).findFirst().orElseThrow();
    return new RacedKey(write.getKey(), List.of(trace), List.of(write));
  }

  /** Each of {@code commands} is a Redis exchange, or {@code CALL} and an HTTP method. */
  private static Trace createTrace(String endpoint, String commands) {
    TraceBuilder builder = new TraceBuilder(1, 0, 900).setExchange(endpoint, "ok");
    long micros = 0;
    for (String command : commands.split("; ", -1)) {
      micros += 20;
      if (command.startsWith("CALL ")) {
        builder.addCall(micros, micros + 1, "/users", "ok");
      } else {
        builder.addRedis(micros, command);
      }
    }
    return new Trace(
        1,
        builder.build().events().stream()
            .map(
                event ->
                    event.operation().target().equals("outside:80") && commands.contains("CALL GET")
                        ? setMethod(event, "GET")
                        : event)
            .map(event -> copyEvent(event, endpoint, event.accesses()))
            .toList());
  }

  private static Trace createUpdate(String endpoint, String assignment, String column) {
    return createStatement(
        endpoint, "update stock set " + assignment + " where " + column + " = 1002", column);
  }

  private static Trace createStatement(String endpoint, String sql, String column) {
    SqlRequest request =
        new SqlRequest(
            SqlRequest.Kind.AUTOCOMMIT,
            List.of(SqlTemplate.of(sql, SqlDialect.POSTGRESQL).bindParameters(List.of())));
    Operation operation =
        new Operation(
            Protocol.SQL,
            DATABASE,
            request.toBytes(),
            SqlResult.encodeAll(List.of(SqlResult.ofUpdateCount(1))),
            Completion.REPLIED);
    Access access =
        Access.of(new Resource(DATABASE, "stock:" + column + "=1002", ""), AccessType.INCREMENT);
    List<Event> events = createTrace(endpoint, "GET item:1002 -> 0").events();
    return new Trace(
        1,
        List.of(
            events.get(0),
            copyEvent(events.get(1).withOperation(operation), endpoint, List.of(access))));
  }

  private static Event setMethod(Event event, String method) {
    Operation operation = event.operation();
    Bytes request = new RecordedRequest(method, "/", List.of(), HttpBody.of(Bytes.EMPTY)).encode();
    return event.withOperation(operation.withContent(request, operation.response(), Bytes.EMPTY));
  }

  private static Event copyEvent(Event event, String endpoint, List<Access> accesses) {
    return new Event(
        event.kind(),
        event.origin(),
        Site.of("shop", endpoint, List.of()),
        event.position(),
        event.task(),
        event.operation(),
        accesses,
        event.messages());
  }
}
