package io.raceproof.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.config.ServiceEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BuildFingerprintsTest {
  @ParameterizedTest
  @CsvSource({
    "java -jar app.jar, app.jar",
    "java -cp classes Main, classes/shop/Main.class",
    "java -cp a.jar:lib/* Main, lib/b.jar"
  })
  void fingerprintFollowsTheContentOfCodeFiles(
      String command, String codeFile, @TempDir Path directory) throws IOException {
    Path file = directory.resolve(codeFile);
    Files.createDirectories(file.getParent());
    Files.writeString(file, "first");
    Path configurationFile =
        Files.writeString(
            directory.resolve("raceproof.yaml"), "services: {shop: {command: '" + command + "'}}");
    Map<String, ServiceEntry> services =
        ConfigurationParser.parseFile(configurationFile).configuration().services();
    BuildFingerprints builds = new BuildFingerprints();
    Map<String, Long> first = builds.computeFingerprints(services);

    Files.setLastModifiedTime(file, FileTime.fromMillis(0));
    Files.writeString(file.resolveSibling("service.log"), "started");
    assertThat(builds.computeFingerprints(services)).isEqualTo(first);

    Files.writeString(file, "other");
    assertThat(builds.computeFingerprints(services)).containsOnlyKeys("shop").isNotEqualTo(first);
  }
}
