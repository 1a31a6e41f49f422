package io.raceproof.agent.hook.redis;

import static org.assertj.core.api.Assertions.assertThat;

import com.example.redis.RedisApplication;
import io.raceproof.agent.testing.RedisProcess;
import io.raceproof.protocol.batch.UnwatchedOperation;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.CodeFrame;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Resource;
import io.raceproof.stores.redis.model.RedisSeedHints;
import io.raceproof.stores.redis.model.RedisText;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** The clients whose API is Redis's commands. */
@ParameterizedClass
@CsvSource({
  "jedis, 3.10.0, ''",
  "jedis, 4.4.8, ''",
  "jedis, 5.2.0, ?protocol=3",
  "jedis, '', ''",
  "jedis, 8.0.2, ?protocol=3",
  "lettuce-core, 5.2.2.RELEASE, ''",
  "lettuce-core, 6.3.2.RELEASE, ''",
  "lettuce-core, '', ''"
})
class RedisClientIT extends RedisClientContract {

  @Parameter(0)
  String library;

  /** Empty for the version on the test class path. */
  @Parameter(1)
  String version;

  @Parameter(2)
  String uriQuery;

  @BeforeParameterizedClassInvocation
  static void runApplication(
      String library, String version, String uriQuery, @TempDir Path directory) throws IOException {
    String uri = startServer(directory).getUri() + "/2" + uriQuery;
    recordApplication(
        List.of(
            "-cp",
            buildClassPath(library, version),
            RedisApplication.class.getName(),
            library,
            uri));
  }

  @Override
  int getExpectedPollCount() {
    return 3;
  }

  @Test
  void recordsCommandsPipelinesAndTransactionsButNoSetUp() {
    assertThat(events.subList(0, 8))
        .map(RedisClientIT::describeCommand)
        .containsExactly(
            "[SET stock 5] OK [WRITE]",
            "[SET note a] OK [WRITE]",
            "[DECR stock] 4 [INCREMENT]",
            "[DEL note] 1 [DELETE]",
            "[GET stock] 4 [READ]",
            "[WATCH stock] OK []",
            "[SET stock 3, INCR sold] [OK, 1] [CLAIM, INCREMENT]",
            "[SET lock a NX PX 90000] OK [CLAIM]");
    assertThat(findCommand("GET stock").site().frames())
        .map(CodeFrame::methodName)
        .contains("runCommands");
    assertThat(describeCommand(findCommand("LLEN"))).contains("WRONGTYPE").endsWith("[]");
    assertThat(describeCommand(findCommand("GET large"))).contains(RedisApplication.LARGE_VALUE);
  }

  @Test
  void identifiesTheDatabaseByAddress() {
    assertThat(findCommand("GET stock").operation().target()).isEqualTo(server + "/2");
    assertThat(findCommand("HGET").accesses())
        .map(Access::resource)
        .containsExactly(new Resource(server + "/3", "user", "password"));
  }

  @Test
  void attachesScriptBodyAndPreImage() {
    RedisSeedHints hints = RedisSeedHints.fromBytes(findCommand("EVALSHA").operation().seedHints());
    // Jedis 4 connects its socket to the resolved address.
    assertThat(hints.hostName()).isEqualTo(version.startsWith("4.") ? "" : "localhost");
    assertThat(hints.scripts()).containsExactly(Bytes.ofUtf8(RedisApplication.SCRIPT));
    assertThat(RedisText.describeValue(hints.preImage()))
        .isEqualTo("[[stock, string, -1, 1, 1, [3]]]");
  }

  @Test
  void tracksHeldLocks() {
    assertThat(findCommand("EVALSHA").task().lockDigest()).isNotZero();
    assertThat(findCommand("LLEN").task().lockDigest()).isZero();
  }

  @Test
  void recordsNoSecret() {
    assertThat(events.toString())
        .contains("ann")
        .doesNotContain(RedisProcess.PASSWORD, "hunter2", "4111111111111111");
  }

  @Test
  void countsUnknownCommandsAndRefusedProbes() {
    assertThat(unwatched)
        .containsExactlyInAnyOrder(
            new UnwatchedOperation("redis", "pre-image probe refused: NOPERM", 1),
            new UnwatchedOperation("redis", "command FLUSHALL", 1));
  }

  @Test
  void startsATraceForEachDelivery() {
    List<Event> deliveries =
        events.stream().filter(event -> event.kind() == EventKind.ENTRY).toList();
    assertThat(deliveries)
        .map(Event::messages)
        .containsExactly(findCommand("RPUSH").messages(), findCommand("XADD").messages());
    assertThat(deliveries)
        .map(event -> event.position().traceId())
        .doesNotHaveDuplicates()
        .containsExactly(
            findCommand("INCR shipped").position().traceId(),
            findCommand("INCR notified").position().traceId());
  }
}
