package io.raceproof.agent.hook.redis;

import static org.assertj.core.api.Assertions.assertThat;

import com.example.redis.ImplicitAccessApplication;
import io.raceproof.agent.testing.InstrumentedJvm;
import io.raceproof.agent.testing.RedisProcess;
import io.raceproof.protocol.batch.UnwatchedOperation;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.stores.redis.model.RedisRequest;
import io.raceproof.testsupport.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Accesses that depend on a request's earlier commands, a script's text or the server's past. */
class ImplicitAccessIT {
  private static List<Event> events;
  private static List<List<String>> invalidations;
  private static List<UnwatchedOperation> unwatched;

  @BeforeAll
  static void runApplication(@TempDir Path directory) throws IOException {
    try (RedisProcess redis = new RedisProcess(directory);
        InstrumentedJvm jvm =
            new InstrumentedJvm(
                List.of(
                    "-cp",
                    System.getProperty("java.class.path"),
                    ImplicitAccessApplication.class.getName(),
                    redis.getUri()))) {
      events =
          jvm.waitForExit().stream()
              .filter(event -> event.operation().protocol() == Protocol.REDIS)
              .sorted(Comparator.comparingLong(event -> event.position().startMicros()))
              .toList();
      Map<Boolean, List<Event>> eventsByRoute =
          events.stream()
              .collect(
                  Collectors.partitioningBy(
                      event -> event.site().endpoint().contains("/invalidations")));
      events = eventsByRoute.get(false);
      invalidations =
          eventsByRoute.get(true).stream().map(ImplicitAccessIT::describeEvent).toList();
      unwatched = jvm.getUnwatched();
      assertThat(jvm.getOutput()).doesNotContain("raceproof-agent:");
    }
  }

  @Test
  void expiryIsAnAccessAfterACheck() {
    assertThat(describeAccesses("EXPIRE", "PERSIST"))
        .containsExactly(
            List.of(),
            List.of(),
            List.of("READ read (time to live)"),
            List.of("WRITE timed (time to live)"),
            List.of("WRITE persisted (time to live)"));
  }

  @Test
  void shortTtlWithoutAnEarlierAccessIsADeletion() {
    assertThat(invalidations.subList(1, 4))
        .containsExactly(List.of(), List.of(), List.of("DELETE invalidated (time to live)"));
  }

  @Test
  @KnownBug("stores-2")
  void shortTtlAfterACheckIsADeletion() {
    assertThat(invalidations.get(5)).contains("DELETE checked (time to live)");
  }

  @Test
  void scriptOfARequestDeletesThePatternThatItSelects() {
    assertThat(invalidations.subList(6, 8))
        .containsExactly(List.of("DELETE cache:*"), List.of("DELETE *"));
  }

  @Test
  @KnownBug("stores-3")
  void scriptOfARequestDeletesThePatternThatItComputes() {
    assertThat(invalidations.get(8)).isNotEmpty();
  }

  @Test
  void undeclaredKeyIsAccessedOrCounted() {
    assertThat(describeAccesses("EVALSHA", "EVAL"))
        .containsExactly(List.of("UPDATE count:7"), List.of());
    // Three are the scripts of /invalidations. Each batch has a count of its own.
    assertThat(
            unwatched.stream()
                .filter(operation -> operation.library().equals("redis"))
                .filter(operation -> operation.description().equals("key that a script computes"))
                .mapToLong(UnwatchedOperation::count)
                .sum())
        .isEqualTo(4);
  }

  @Test
  void calleeOfAListingWritesThePatternsOfItsKey() {
    assertThat(describeAccesses("KEYS", "SET"))
        .containsExactly(
            List.of("WRITE written"),
            List.of("WRITE payment:7:a"),
            List.of("READ payment:7:*"),
            List.of(
                "WRITE payment:7:a",
                "WRITE payment:* payment:7:a",
                "WRITE payment:7:* payment:7:a"));
  }

  @Test
  void flushDeletesEveryKeyOfItsDatabases() {
    assertThat(describeAccesses("FLUSHDB", "FLUSHALL"))
        .containsExactly(List.of("DELETE *"), List.of("DELETE *"));
    assertThat(streamCommands("FLUSHALL").flatMap(event -> event.accesses().stream()))
        .anyMatch(access -> access.resource().store().endsWith("/15"));
  }

  @Test
  void accessAfterAChangeOfIdentityIsRecordedUnderBoth() {
    String formerStore = streamCommands("KEYS").findFirst().orElseThrow().operation().target();
    Event last = streamCommands("INCR").reduce((earlier, later) -> later).orElseThrow();

    assertThat(last.operation().target()).isNotEqualTo(formerStore);
    assertThat(last.accesses())
        .map(access -> access.resource().store())
        .containsExactly(last.operation().target(), formerStore);
  }

  private static Stream<Event> streamCommands(String... names) {
    return events.stream()
        .filter(
            event ->
                List.of(names)
                    .contains(
                        RedisRequest.fromBytes(event.operation().request())
                            .commands()
                            .get(0)
                            .name()));
  }

  private static List<List<String>> describeAccesses(String... commandNames) {
    return streamCommands(commandNames).map(ImplicitAccessIT::describeEvent).toList();
  }

  private static List<String> describeEvent(Event event) {
    return event.accesses().stream()
        .filter(access -> access.resource().store().equals(event.operation().target()))
        .map(
            access ->
                "%s %s %s"
                    .formatted(access.type(), access.resource().key(), access.resource().field())
                    .strip())
        .toList();
  }
}
