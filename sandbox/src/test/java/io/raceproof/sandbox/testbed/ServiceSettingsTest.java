package io.raceproof.sandbox.testbed;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.config.ServiceEntry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ServiceSettingsTest {
  @Test
  void listsAndOverridesOptionsInsideVariablesAndShellCommands() {
    ServiceEntry entry =
        new ServiceEntry(
            List.of("sh", "-c", "java -Dworker.id=1 -Dhome=$HOME Shop"),
            Map.of("JAVA_TOOL_OPTIONS", "-Xmx1g -Dnode.id=shop-0"),
            "/",
            null,
            null,
            Duration.ZERO,
            Map.of());

    ServiceEntry replica =
        ServiceSettings.overrideSettings(entry, Map.of("-Dnode.id", "shop-2", "-Dworker.id", "2"));

    assertThat(ServiceSettings.listSettings(entry))
        .containsEntry("-Dnode.id", "shop-0")
        .containsEntry("-Dworker.id", "1");
    assertThat(replica.env()).isEqualTo(Map.of("JAVA_TOOL_OPTIONS", "-Xmx1g -Dnode.id=shop-2"));
    assertThat(replica.command()).endsWith("java -Dworker.id=2 -Dhome=$HOME Shop");
  }
}
