package io.raceproof.agent.hook.redis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.example.redis.CodecApp;
import com.example.redis.EventLoopApp;
import com.example.redis.ScriptAndQueueApp;
import io.raceproof.agent.testing.InstrumentedJvm;
import io.raceproof.agent.testing.RedisProcess;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.io.LoopbackPorts;
import io.raceproof.stores.redis.model.PreImageProbe;
import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.RedisSeedHints;
import io.raceproof.stores.redis.model.RedisText;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.resps.Slowlog;

/** A service's connections and its data are the same with the agent as without it. */
class RedisSafetyIT {
  private static final String STORE_PASSWORD = "changeit";
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir static Path directory;
  private static RedisProcess redis;
  private static Jedis client;
  private static int tlsPort;

  @BeforeAll
  static void startServer() throws Exception {
    writeCertificate();
    tlsPort = LoopbackPorts.findFreePort();
    String options =
        "--slowlog-log-slower-than 0 --slowlog-max-len 10000 --tls-auth-clients no"
            + " --tls-cert-file server.pem --tls-key-file server.pem --tls-port "
            + tlsPort;
    redis = new RedisProcess(directory, options.split(" ", -1));
    client = new Jedis(URI.create(redis.getUri() + "/2"), 60_000);
  }

  @AfterAll
  static void stopServer() {
    client.close();
    redis.close();
  }

  @BeforeEach
  void resetServer() {
    client.flushAll();
    client.slowlogReset();
  }

  @ParameterizedTest
  @ValueSource(strings = {"jedis", "lettuce", "redisson"})
  void probesUseAConnectionOfTheirOwnWithTheServicesLoginAndTls(String library) throws IOException {
    String uri = "rediss://:" + RedisProcess.PASSWORD + "@localhost:" + tlsPort + "/2";
    List<Event> events;
    try (InstrumentedJvm jvm =
        startApp(
            List.of(
                "-Djavax.net.ssl.trustStore=" + directory.resolve("server.p12"),
                "-Djavax.net.ssl.trustStorePassword=" + STORE_PASSWORD),
            library,
            uri,
            "script")) {
      events = jvm.waitForExit();
    }
    List<Slowlog> log = client.slowlogGet(10_000);

    assertThat(listClientPorts(log, "local sizes"))
        .isNotEmpty()
        .doesNotContainAnyElementsOf(listClientPorts(log, "SET stock 5"))
        .containsAll(listClientPorts(log, "INFO replication"));
    String identity = client.info("replication").split("master_replid:", 2)[1].substring(0, 16);
    assertThat(events)
        .filteredOn(event -> event.kind() == EventKind.COMMAND)
        .allMatch(event -> event.operation().target().equals("redis://" + identity + "/2"))
        .map(event -> RedisSeedHints.fromBytes(event.operation().seedHints()).preImage())
        .map(RedisText::describeValue)
        .contains("[[stock, string, -1, 1, 1, [5]]]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commandOfAnEventLoopHasTheTtlOfItsKey(boolean expires) throws IOException {
    client.set("stock", "5");
    if (expires) {
      client.expire("stock", 3600);
    }
    try (InstrumentedJvm jvm = InstrumentedJvm.start(EventLoopApp.class, redis.getUri() + "/2")) {
      assertThat(listKnownTtls(jvm.waitForEvents(events -> !listKnownTtls(events).isEmpty())))
          .allMatch(ttlMillis -> (ttlMillis > 0) == expires);
    }
  }

  private static List<Long> listKnownTtls(List<Event> events) {
    return events.stream()
        .filter(event -> event.kind() == EventKind.COMMAND)
        .map(event -> RedisSeedHints.fromBytes(event.operation().seedHints()).ttlMillis())
        .filter(ttlMillis -> ttlMillis != RedisSeedHints.UNKNOWN_TTL)
        .toList();
  }

  @Test
  void probeReadsNoLargeElement() {
    String large = "x".repeat(100_000);
    client.rpush("list", large);
    client.sadd("set", large);
    client.zadd("zset", 1, large);
    client.hset("hash", "field", large);
    client.configResetStat();

    RedisCommand probe =
        PreImageProbe.createProbe(
            RedisCommand.of("EVAL", "", 4, "list", "set", "zset", "hash", "field"));
    client.sendCommand(
        Protocol.Command.EVAL,
        probe.arguments().stream().map(Bytes::unwrap).toArray(byte[][]::new));

    assertThat(client.info("commandstats"))
        .contains("_llen:", "_hlen:")
        .doesNotContain("_lrange:", "_smembers:", "_zrange:", "_hgetall:", "_hget:");
  }

  @Test
  void lettuceRunsTheApplicationsCodecOnce() throws IOException {
    try (InstrumentedJvm jvm = InstrumentedJvm.start(CodecApp.class, redis.getUri() + "/2")) {
      assertThat(jvm.waitForExit())
          .filteredOn(event -> event.kind() == EventKind.COMMAND)
          .map(RedisClientContract::describeCommand)
          .containsExactly("[SET small cart] OK [WRITE]");
      assertThat(client.get("small")).isEqualTo("cart");
      assertThat(client.strlen("large")).isEqualTo(CodecApp.LARGE_LENGTH);
      assertThat(jvm.waitForLine("encoded ")).isEqualTo("2");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"jedis", "lettuce", "redisson"})
  void consumerTakesNoJobWhileTheExitWaitsForACollector(String library) throws IOException {
    try (ServerSocket stalled = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        InstrumentedJvm jvm =
            startApp(
                List.of("-Draceproof.collectors=127.0.0.1:" + stalled.getLocalPort()),
                library,
                redis.getUri() + "/2",
                "consume")) {
      waitForBlockedClients(1);
      jvm.requestExit();
      waitForBlockedClients(0);
      assertThat(jvm.getOutput()).doesNotContain("raceproof: exiting");

      client.rpush("jobs", "1", "2");
      await().atMost(TIMEOUT).until(() -> !jvm.isAlive());

      assertThat(client.lrange("jobs", 0, -1)).containsExactly("1", "2");
      assertThat(jvm.getOutput()).doesNotContain("Exception");
    }
  }

  private static void waitForBlockedClients(int count) {
    await()
        .atMost(TIMEOUT)
        .until(() -> client.info("clients").contains("blocked_clients:" + count + "\r"));
  }

  /** Leaves out the commands of scripts, which have no port. */
  private static List<Integer> listClientPorts(List<Slowlog> log, String text) {
    return log.stream()
        .filter(entry -> String.join(" ", entry.getArgs()).contains(text))
        .map(entry -> entry.getClientIpPort().getPort())
        .filter(port -> port > 0)
        .collect(Collectors.toList());
  }

  private static InstrumentedJvm startApp(List<String> options, String... arguments)
      throws IOException {
    List<String> javaArguments = new ArrayList<>(options);
    javaArguments.addAll(
        List.of("-cp", System.getProperty("java.class.path"), ScriptAndQueueApp.class.getName()));
    javaArguments.addAll(List.of(arguments));
    return new InstrumentedJvm(javaArguments);
  }

  private static void writeCertificate() throws Exception {
    List<String> command =
        new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/keytool"));
    String options =
        "-genkeypair -alias server -keyalg RSA -dname CN=localhost -keystore server.p12"
            + " -ext san=dns:localhost,ip:127.0.0.1 -storepass "
            + STORE_PASSWORD;
    command.addAll(List.of(options.split(" ", -1)));
    assertThat(new ProcessBuilder(command).directory(directory.toFile()).start().waitFor())
        .isZero();
    char[] password = STORE_PASSWORD.toCharArray();
    KeyStore store = KeyStore.getInstance(directory.resolve("server.p12").toFile(), password);
    Files.writeString(
        directory.resolve("server.pem"),
        formatPem("PRIVATE KEY", store.getKey("server", password).getEncoded())
            + formatPem("CERTIFICATE", store.getCertificate("server").getEncoded()));
  }

  private static String formatPem(String label, byte[] content) {
    return "-----BEGIN %s-----\n%s\n-----END %s-----\n"
        .formatted(label, Base64.getMimeEncoder().encodeToString(content), label);
  }
}
