package io.raceproof.server.local;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.config.ServiceEntry;
import io.raceproof.protocol.io.JdkTools;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DemoFleetTest {
  private static final Path ROOT = Path.of("/opt/raceproof");
  private static final Map<String, String> PLACEHOLDERS =
      Map.of("JAVA", JdkTools.getPath("java"), "JAR", ROOT + "/fleet/target/raceproof-fleet.jar");

  private final DemoFleet fleet = new DemoFleet(new Installation(ROOT, ROOT));

  @ParameterizedTest
  @CsvSource({
    "JAVA -Xmx256m -Dsun.net.httpserver.nodelay=true -jar JAR, true",
    "JAVA -jar /srv/inventory.jar, false",
    "JAVA -jar /srv/inventory.jar -jar JAR, false",
    "JAVA -jar fleet/target/raceproof-fleet.jar, false",
    "JAVA -javaagent:/srv/agent.jar -jar JAR, false",
    "JAVA @arguments -jar JAR, false",
    "/srv/start.sh -jar JAR, false",
    "JAVA, false"
  })
  void acceptsOnlyTheBundledJar(String command, boolean expected) {
    assertThat(fleet.containsEntry(createEntry(command, Map.of(), Map.of()))).isEqualTo(expected);
  }

  @Test
  void rejectsOtherVariablesAddressesAndSqlScripts() {
    String command = "JAVA -jar JAR";
    assertThat(
            List.of(
                createEntry(command, Map.of("JAVA_TOOL_OPTIONS", "-javaagent:a.jar"), Map.of()),
                createEntry(command, Map.of("WOODVALE_BIND_HOST", "0.0.0.0"), Map.of()),
                createEntry(command, Map.of(), Map.of("shop", "schema.sql"))))
        .noneMatch(fleet::containsEntry);
  }

  private static ServiceEntry createEntry(
      String command, Map<String, String> variables, Map<String, String> databases) {
    Map<String, String> environment =
        new HashMap<>(
            Map.of(
                "WOODVALE_FLEET", "{}",
                "WOODVALE_PROCESS_INDEX", "0",
                "WOODVALE_PORT", "10000",
                "WOODVALE_BIND_HOST", "127.0.0.1"));
    environment.putAll(variables);
    List<String> arguments =
        Stream.of(command.split(" ", -1))
            .map(word -> PLACEHOLDERS.getOrDefault(word, word))
            .toList();
    return new ServiceEntry(
        arguments, environment, "/srv", null, null, Duration.ofMinutes(1), Map.of(), databases);
  }
}
