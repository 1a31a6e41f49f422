package io.raceproof.replay.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.config.Dependency;
import io.raceproof.protocol.config.Glob;
import io.raceproof.protocol.config.Invariant;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Resource;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InertKeysTest {
  private static final Resource KEY = new Resource("redis://127.0.0.1:6379/0", "key", "");
  private static final long START_MICROS = 1_800_000_000_000_000L;
  private static final String FILL = "MISS key; GET source -> oak; SET key oak -> OK";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "INCR key -> 7 | INCR key -> 8",
        "RPUSH key a -> 1; LTRIM key -9 -1 -> OK | RPUSH key b -> 2; LTRIM key -9 -1 -> OK",
        "HSET key locale en -> 0; HGET key locale -> en | HSET key locale en -> 0",
        "SET key 1800000000000 -> OK | SET key 1800000000001 -> OK",
        FILL + " | " + FILL,
        FILL + " | GET key -> oak"
      })
  void ignoresAKeyThatGivesTheSameDataInAnyOrder(String first, String second) {
    assertThat(findInertKeys(first, second).contains(KEY)).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "INCR key -> 7 | GET key -> 7",
        "INCR key -> 1; DECR key -> 0 | INCR key -> 1",
        "RPUSH key a -> 1 | RPUSH key b -> 2; LREM key 1 a -> 1",
        "SET key paid -> OK | GET key -> paid",
        "SET key 30 -> OK | SET key 31 -> OK",
        "SETNX key 1 -> 1 | SETNX key 1 -> 0",
        "SET key 1800000000000 -> OK | GET key -> 1800000000000",
        "HSET key locale en -> 0 | HSET key locale en -> 0; HLEN key -> 1",
        "MISS key; SET key oak -> OK | MISS key; SET key oak -> OK",
        "MISS key; GET source -> 1; SET key 1 -> OK | GET key -> 1",
        "MISS key; GET source -> oak; SET key done -> OK | GET key -> done",
        "MISS key; GET source -> oak; INCRBY sold 5 -> 5; SET key oak -> OK | GET key -> oak",
        FILL + " | SET source elm -> OK; GET key -> oak",
        FILL + " | DEL key -> 1"
      })
  void keepsAKeyWhoseOrderMayMatter(String first, String second) {
    assertThat(findInertKeys(first, second).contains(KEY)).isFalse();
  }

  @Test
  void keepsAFillWhoseHitEndsItsHandlerWithAnotherResponse() {
    TraceBuilder hit = buildTrace(2, "GET key -> oak").setExchange("/pay", "duplicate");
    Recording recording = new Recording(List.of(buildTrace(1, FILL).build(), hit.build()));

    assertThat(
            new InertKeys(recording, recording.streamEvents().toList(), Declarations.NONE)
                .contains(KEY))
        .isFalse();
  }

  @ParameterizedTest
  @CsvSource({"granted, true", "exhausted, false"})
  void keepsACounterThatMayDecideACalleesResponse(String secondReply, boolean inert) {
    Recording recording =
        new Recording(
            List.of(buildQuotaCall(1, "granted").build(), buildQuotaCall(2, secondReply).build()));

    assertThat(
            new InertKeys(recording, recording.streamEvents().toList(), Declarations.NONE)
                .contains(KEY))
        .isEqualTo(inert);
  }

  private static TraceBuilder buildQuotaCall(long traceId, String reply) {
    return new TraceBuilder(traceId, START_MICROS, START_MICROS + 100)
        .addCall(START_MICROS + 1, START_MICROS + 9, "/quota", reply)
        .addCallee(
            "quotas", buildTrace(traceId, "INCR key -> " + traceId).setExchange("/quota", reply));
  }

  @Test
  void keepsATimeStampThatAnInvariantCovers() {
    Declarations declarations =
        new Declarations(
            List.of(),
            List.of(),
            List.of(new Invariant("advances", new Glob("key"), "int(value) >= int(previous)")));
    TraceBuilder stamp = buildTrace(1, "SET key 1800000000000 -> OK");

    assertThat(isInert(stamp, Declarations.NONE)).isTrue();
    assertThat(isInert(stamp, declarations)).isFalse();
  }

  @Test
  void keepsAFillWhoseLoadIsADeclaredEffect() {
    Dependency effect =
        new Dependency(
            new Glob("POST"),
            new Glob("*/load"),
            Dependency.Kind.EFFECT,
            Dependency.IdempotencyKey.DEFAULT,
            /* repeatable= */ true);
    TraceBuilder fill = buildFill(buildTrace(1, "GET source -> oak"));

    assertThat(isInert(fill, Declarations.NONE)).isTrue();
    assertThat(isInert(fill, new Declarations(List.of(effect), List.of(), List.of()))).isFalse();
  }

  @Test
  void keepsAFillWhoseCalleeWritesAfterItsResponse() {
    TraceBuilder callee =
        buildTrace(1, "GET source -> oak")
            .addDetachedAccess(START_MICROS + 200, AccessType.WRITE, "charge", 70);

    assertThat(isInert(buildFill(callee), Declarations.NONE)).isFalse();
  }

  private static TraceBuilder buildFill(TraceBuilder callee) {
    return buildTrace(1, "MISS key")
        .addCall(START_MICROS + 1, START_MICROS + 9, "/load", "oak")
        .addCallee("prices", callee)
        .addRedis(START_MICROS + 10, "SET key oak -> OK");
  }

  private static boolean isInert(TraceBuilder trace, Declarations declarations) {
    Recording recording = new Recording(List.of(trace.build()));
    return new InertKeys(recording, recording.streamEvents().toList(), declarations).contains(KEY);
  }

  @Test
  void noticesARunThatUsesAnInertKeyOtherwise() {
    InertKeys keys = findInertKeys("SET key 49 -> OK", "SET key 49 -> OK");

    assertThat(keys.listDeviations(buildEvents(1, "SET key 49 -> OK"))).isEmpty();
    assertThat(keys.listDeviations(buildEvents(1, "SET key 48 -> OK"))).containsExactly(KEY);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "HSET key locale en -> 0; HGET key locale -> en | HSET key locale en -> 0 | true",
        "HSET key locale en -> 0; HGET key locale -> en | HSET key locale fr -> 0 | false",
        "HSET key locale en -> 0; HGET key locale -> en | HDEL key locale -> 1 | false",
        "HGET key locale -> en | HSET key locale en -> 0 | false",
        "HGET key locale -> en; HSET key locale en -> 0 | HSET key locale en -> 0 | false"
      })
  void readCommutesOnlyAfterItsOwnWriteOfTheValueThatAllWrite(
      String first, String second, boolean expected) {
    InertKeys keys = findInertKeys(first, second);

    assertThat(
            buildEvents(1, first).stream().anyMatch(event -> keys.readsOnlyConstants(event, KEY)))
        .isEqualTo(expected);
  }

  private static InertKeys findInertKeys(String first, String second) {
    Recording recording =
        new Recording(List.of(buildTrace(1, first).build(), buildTrace(2, second).build()));
    return new InertKeys(recording, recording.streamEvents().toList(), Declarations.NONE);
  }

  private static List<Event> buildEvents(long traceId, String commands) {
    return buildTrace(traceId, commands).build().events();
  }

  private static TraceBuilder buildTrace(long traceId, String commands) {
    TraceBuilder trace = new TraceBuilder(traceId, START_MICROS, START_MICROS + 100);
    for (String command : commands.split("; ", -1)) {
      if (command.startsWith("MISS ")) {
        trace.addAbsentRead(START_MICROS, command.substring("MISS ".length()));
      } else {
        trace.addRedis(START_MICROS, command);
      }
    }
    return trace;
  }
}
