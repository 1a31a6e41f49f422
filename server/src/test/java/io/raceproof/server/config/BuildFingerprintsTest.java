package io.raceproof.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.config.ServiceEntry;
import io.raceproof.sandbox.testbed.BuildFingerprints;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BuildFingerprintsTest {
  @ParameterizedTest
  @CsvSource({
    "java -jar app.jar, app.jar",
    "java -cp classes Main, classes/shop/Main.class",
    "java -cp a.jar:lib/* Main, lib/b.jar",
    "java -jar launcher.jar, lib/b.jar",
    "java Main, schema.sql"
  })
  void fingerprintFollowsTheContentOfCodeFiles(
      String command, String codeFile, @TempDir Path directory) throws IOException {
    Path file = directory.resolve(codeFile);
    Files.createDirectories(file.getParent());
    Files.writeString(directory.resolve("schema.sql"), "");
    Files.writeString(file, "first");
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest.getMainAttributes().put(Attributes.Name.CLASS_PATH, "lib/b.jar launcher.jar");
    new JarOutputStream(Files.newOutputStream(directory.resolve("launcher.jar")), manifest).close();
    Path configurationFile =
        Files.writeString(
            directory.resolve("raceproof.yaml"),
            "services: {shop: {command: '" + command + "', databases: {shop: schema.sql}}}");
    Map<String, ServiceEntry> services =
        ConfigurationParser.parseFile(configurationFile).configuration().services();
    BuildFingerprints builds = new BuildFingerprints();
    Map<String, Long> first = builds.computeFingerprints(services);

    Files.setLastModifiedTime(file, FileTime.fromMillis(0));
    Files.writeString(file.resolveSibling("service.log"), "started");
    assertThat(builds.computeFingerprints(services)).isEqualTo(first);

    // The replacement has the size and modification time of the old file.
    Files.setLastModifiedTime(
        Files.writeString(directory.resolve("next"), "other"), FileTime.fromMillis(0));
    Files.move(directory.resolve("next"), file, StandardCopyOption.REPLACE_EXISTING);
    Map<String, Long> renamed = builds.computeFingerprints(services);
    assertThat(renamed).containsOnlyKeys("shop").isNotEqualTo(first);

    Files.writeString(file, "third");
    assertThat(builds.computeFingerprints(services))
        .containsOnlyKeys("shop")
        .isNotEqualTo(first)
        .isNotEqualTo(renamed);
  }
}
