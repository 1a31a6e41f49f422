package io.raceproof.agent.hook.redis;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.agent.testing.InstrumentedJvm;
import io.raceproof.agent.testing.RedisProcess;
import io.raceproof.agent.testing.SerialGateHost;
import io.raceproof.protocol.batch.UnwatchedOperation;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.gate.AgentMessage.GateReached;
import io.raceproof.stores.redis.model.RedisRequest;
import io.raceproof.stores.redis.model.RedisText;
import io.raceproof.stores.redis.model.Resp;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import redis.clients.jedis.Jedis;

/** The contract of every Redis client hook, against a real server and the shaded agent. */
abstract class RedisClientContract {
  static String server;
  static List<Event> events;
  static List<UnwatchedOperation> unwatched;
  private static List<String> javaArguments;
  private static RedisProcess redis;

  static RedisProcess startServer(Path directory) throws IOException {
    redis = new RedisProcess(directory);
    try (Jedis client = new Jedis(URI.create(redis.getUri()))) {
      server =
          "redis://" + client.info("replication").split("master_replid:", 2)[1].substring(0, 16);
    }
    return redis;
  }

  static void recordApplication(List<String> arguments) throws IOException {
    javaArguments = arguments;
    try (InstrumentedJvm jvm = new InstrumentedJvm(javaArguments)) {
      events =
          jvm.waitForExit().stream()
              .filter(event -> event.operation().protocol() == Protocol.REDIS)
              .sorted(Comparator.comparingLong(event -> event.position().startMicros()))
              .toList();
      unwatched = jvm.getUnwatched();
      assertThat(jvm.getOutput()).doesNotContain("raceproof-agent:");
    }
  }

  abstract int getExpectedPollCount();

  String describeStep(Event event) {
    return event.site() + " " + event.getPath();
  }

  @AfterParameterizedClassInvocation(injectArguments = false)
  static void stopServer() {
    redis.close();
  }

  @Test
  void gatesTheRecordedStepsOneAtATimeInReplayMode() throws IOException {
    try (SerialGateHost host = new SerialGateHost();
        InstrumentedJvm jvm = new InstrumentedJvm(javaArguments, host.getEnvironment())) {
      jvm.waitForExit();
      assertThat(jvm.getOutput()).doesNotContain("raceproof-agent:");
      assertThat(host.getGates()).filteredOn(GateReached::poll).hasSize(getExpectedPollCount());
      assertThat(host.getGates())
          .filteredOn(gate -> !gate.poll() && gate.event().operation().protocol() == Protocol.REDIS)
          .map(gate -> describeStep(gate.event()))
          .isEqualTo(events.stream().map(this::describeStep).toList());
    }
  }

  static Event findCommand(String prefix) {
    return events.stream()
        .filter(
            event ->
                event.kind() == EventKind.COMMAND
                    && describeCommand(event).startsWith("[" + prefix))
        .findFirst()
        .orElseThrow();
  }

  static String describeCommand(Event event) {
    return RedisRequest.fromBytes(event.operation().request()).commands()
        + " "
        + RedisText.describeValue(Resp.decodeValue(event.operation().response()))
        + " "
        + event.accesses().stream().map(Access::type).toList();
  }

  static String buildClassPath(String library, String version) {
    String jar =
        InstrumentedJvm.AGENT_TARGET
            .resolve("redis-clients")
            .resolve(library + "-" + version + ".jar")
            .toString();
    return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
        .map(
            element ->
                !version.isEmpty() && new File(element).getName().startsWith(library + "-")
                    ? jar
                    : element)
        .collect(Collectors.joining(File.pathSeparator));
  }
}
