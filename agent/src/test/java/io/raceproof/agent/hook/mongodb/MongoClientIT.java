package io.raceproof.agent.hook.mongodb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.example.mongodb.MongoApplication;
import com.example.mongodb.ResolverApplication;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import io.raceproof.agent.testing.InstrumentedJvm;
import io.raceproof.agent.testing.InstrumentedJvm.Mode;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.stores.mongodb.model.MongoCommand;
import io.raceproof.stores.mongodb.model.MongoHints;
import io.raceproof.stores.mongodb.server.MongoServer;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.Document;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The same commands give the same events on an old and a new driver, in both modes. */
class MongoClientIT {
  private static final List<String> EXPECTED_STEPS =
      List.of(
          "insert APPEND",
          "find READ",
          "update INCREMENT",
          "update FAILED_CLAIM",
          "findAndModify CLAIM",
          "insert FAILED_CLAIM",
          "update",
          "commitTransaction WRITE",
          "delete",
          "abortTransaction FAILED_CLAIM",
          "aggregate READ",
          "drop APPEND");

  private static MongoServer server;

  @BeforeAll
  static void startServer(@TempDir Path directory) throws IOException {
    assumeTrue(MongoServer.findProgram().isPresent(), "mongod is not on PATH");
    server = new MongoServer(directory);
    try (MongoClient client = MongoClients.create("mongodb://127.0.0.1:" + server.getPort())) {
      client
          .getDatabase("admin")
          .runCommand(
              new Document("createUser", "shop")
                  .append("pwd", "correct")
                  .append("roles", List.of("root")));
    }
  }

  @AfterAll
  static void stopServer() throws IOException {
    if (server != null) {
      server.close();
    }
  }

  /** An empty version is that of the test class path. */
  @ParameterizedTest
  @ValueSource(strings = {"4.2.3", ""})
  void recordsEachCommandWithItsAccessesAndWithoutSecrets(String version) throws IOException {
    try (InstrumentedJvm jvm =
        startApplication(
            Mode.RECORD,
            version,
            "shop:correct@127.0.0.1:%d/?replicaSet=raceproof&compressors=zlib")) {
      List<Event> commands = waitForCommands(jvm);

      assertThat(commands)
          .map(
              event ->
                  event.operation().request().toUtf8()
                      + event.operation().response().toUtf8()
                      + event.accesses())
          .noneMatch(
              text -> text.contains("Tr0ub4dor") || text.contains("ann@") || text.contains("lsid"));
      assertThat(commands.get(1).accesses())
          .map(access -> access.resource().key())
          .first()
          .isEqualTo("users:_id=7");
      assertThat(commands.get(1).accesses().get(0).before().number()).isEqualTo(100);
      assertThat(commands.get(0).operation().target())
          .matches("mongodb://\\p{XDigit}{24}/RECORD\\d*");
      assertThat(commands.get(7).accesses().get(0).resource())
          .isEqualTo(commands.get(1).accesses().get(0).resource());
      assertThat(jvm.getUnwatched())
          .map(operation -> operation.library() + ": " + operation.description())
          .containsOnly("mongodb: stage $lookup", "mongodb: command drop");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"4.2.3", ""})
  void gatesEachCommandAndIgnoresProductionsTopologyAndLogin(String version) throws IOException {
    try (InstrumentedJvm jvm =
        startApplication(
            Mode.REPLAY,
            version,
            "shop:wrong@127.0.0.1:%d,other.invalid:1/?replicaSet=other&w=3")) {
      assertThat(waitForCommands(jvm).get(1).operation().response().toUtf8()).contains("Tr0ub4dor");
    }
  }

  @Test
  void recordsTheAddressThatTheClientsOwnResolverHasGiven() throws IOException {
    String url =
        "mongodb://shop:correct@shop.invalid:%d/?directConnection=true".formatted(server.getPort());
    try (InstrumentedJvm jvm = InstrumentedJvm.start(ResolverApplication.class, url)) {
      jvm.waitForExit();

      assertThat(jvm.getOutput()).doesNotContain("raceproof-agent:");
      Predicate<Event> isCommand = event -> event.kind() == EventKind.COMMAND;
      assertThat(jvm.waitForEvents(events -> events.stream().anyMatch(isCommand)))
          .filteredOn(isCommand)
          .map(event -> MongoHints.fromBytes(event.operation().seedHints()).address())
          .containsExactly("127.0.0.1:" + server.getPort());
    }
  }

  private static List<Event> waitForCommands(InstrumentedJvm jvm) {
    jvm.waitForExit();
    Predicate<Event> isCommand = event -> event.kind() == EventKind.COMMAND;
    List<Event> commands =
        jvm
            .waitForEvents(
                events -> events.stream().filter(isCommand).count() >= EXPECTED_STEPS.size())
            .stream()
            .filter(isCommand)
            .sorted(Comparator.comparingLong(event -> event.position().startMicros()))
            .toList();
    assertThat(commands).map(MongoClientIT::describeStep).isEqualTo(EXPECTED_STEPS);
    assertThat(commands)
        .map(event -> event.site().frames().get(0).className())
        .containsOnly(MongoApplication.class.getName());
    assertThat(jvm.getOutput()).contains("refused 11000").doesNotContain("raceproof-agent:");
    return commands;
  }

  private static String describeStep(Event command) {
    String name = MongoCommand.decodeOperation(command.operation()).getName();
    return Stream.concat(
            Stream.of(name),
            command.accesses().stream().map(access -> access.type().name()).distinct())
        .collect(Collectors.joining(" "));
  }

  private static InstrumentedJvm startApplication(Mode mode, String version, String urlFormat)
      throws IOException {
    String classPath =
        version.isEmpty()
            ? System.getProperty("java.class.path")
            : InstrumentedJvm.AGENT_TARGET.resolve("test-classes")
                + File.pathSeparator
                + InstrumentedJvm.AGENT_TARGET.resolve("mongodb-" + version + "/*");
    return InstrumentedJvm.start(
        mode,
        List.of(
            "-cp",
            classPath,
            MongoApplication.class.getName(),
            "mongodb://" + urlFormat.formatted(server.getPort()),
            mode + version.replace(".", "")));
  }
}
