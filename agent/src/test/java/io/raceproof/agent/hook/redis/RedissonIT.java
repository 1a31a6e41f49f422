package io.raceproof.agent.hook.redis;

import static org.assertj.core.api.Assertions.assertThat;

import com.example.redis.RedisApplication;
import com.example.redis.RedissonApplication;
import io.raceproof.agent.testing.RedisProcess;
import io.raceproof.protocol.event.CodeFrame;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.stores.redis.model.RedisRequest;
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
import org.junit.jupiter.params.provider.ValueSource;

/** The empty version is the one on the test class path. */
@ParameterizedClass
@ValueSource(strings = {"3.11.6", "3.17.7", "3.21.3", ""})
class RedissonIT extends RedisClientContract {

  @Parameter String version;

  @BeforeParameterizedClassInvocation
  static void runApplication(String version, @TempDir Path directory) throws IOException {
    recordApplication(listArguments(version, startServer(directory).getPort()));
  }

  @Override
  int getExpectedPollCount() {
    return 1;
  }

  /** Since Redisson 4, a script cache miss takes a step in record mode only. */
  @Override
  String describeStep(Event event) {
    return version.isEmpty() ? event.site().toString() : super.describeStep(event);
  }

  @Test
  void recordsValuesAndScriptPreImages() {
    assertThat(describeCommand(findCommand("GET large"))).contains(RedisApplication.LARGE_VALUE);
    assertThat(findCommand("INCRBY stock 5").operation().target()).isEqualTo(server + "/2");
    RedisSeedHints hints = RedisSeedHints.fromBytes(findCommand("EVAL ").operation().seedHints());
    assertThat(RedisText.describeValue(hints.preImage()))
        .isEqualTo("[[stock, string, -1, 1, 1, [5]]]");
  }

  @Test
  void recordsMapScriptsAsRedactedFieldAccesses() {
    assertThat(listEventsOf("useMap"))
        .flatMap(Event::accesses)
        .map(access -> access.type() + " " + access.resource().field())
        .containsExactly(
            "WRITE password", "FAILED_CLAIM password", "READ password", "DELETE password");
    assertThat(events.toString()).doesNotContain(RedisProcess.PASSWORD, "hunter");
  }

  @Test
  void recordsEachKindOfBatchAsOneStep() {
    assertThat(listEventsOf("useBatches"))
        .map(RedisClientContract::describeCommand)
        .hasSize(3)
        .containsOnly("[SET sold 1, INCR sold] [OK, 2] [WRITE, INCREMENT]");
  }

  @Test
  void holdsAReentrantLockUntilItsLastUnlock() {
    assertThat(listEventsOf("useReentrantLock"))
        .map(RedissonIT::describeLockCommand)
        .containsExactly(
            "[RLOCK.LOCK lock 90000] CLAIM",
            "[RLOCK.LOCK lock 90000] CLAIM while locked",
            "[RLOCK.LOCK lock 30000] FAILED_CLAIM while locked",
            "[RLOCK.UNLOCK lock] DELETE while locked",
            "[RLOCK.ISHELD lock] READ while locked",
            "[RLOCK.UNLOCK lock] DELETE while locked",
            "[EXISTS lock] READ");
  }

  @Test
  void recordsFairAndReadWriteLocks() {
    assertThat(listEventsOf("useOtherLocks"))
        .map(RedissonIT::describeLockCommand)
        .containsExactly(
            "[RLOCK.LOCK fair 30000] CLAIM",
            "[RLOCK.UNLOCK fair] DELETE while locked",
            "[RLOCK.LOCK shared 30000 READ] CLAIM",
            "[RLOCK.UNLOCK shared READ] DELETE while locked",
            "[RLOCK.LOCK shared 30000] CLAIM",
            "[RLOCK.UNLOCK shared] DELETE while locked");
  }

  @Test
  void startsATraceForADelivery() {
    assertThat(events)
        .filteredOn(event -> event.kind() == EventKind.ENTRY)
        .singleElement()
        .returns(findCommand("RPUSH").messages(), Event::messages)
        .returns(
            findCommand("INCR shipped").position().traceId(), event -> event.position().traceId());
  }

  static List<String> listArguments(String version, int port) {
    return List.of(
        "-cp",
        buildClassPath("redisson", version),
        RedissonApplication.class.getName(),
        Integer.toString(port),
        RedisProcess.PASSWORD);
  }

  private static List<Event> listEventsOf(String methodName) {
    return events.stream()
        .filter(
            event ->
                event.site().frames().stream()
                    .map(CodeFrame::methodName)
                    .anyMatch(methodName::equals))
        .toList();
  }

  private static String describeLockCommand(Event event) {
    return RedisRequest.fromBytes(event.operation().request()).commands()
        + " "
        + event.accesses().get(0).type()
        + (event.task().lockDigest() == 0 ? "" : " while locked");
  }
}
