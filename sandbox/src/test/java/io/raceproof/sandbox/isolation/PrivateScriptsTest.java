package io.raceproof.sandbox.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.io.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class PrivateScriptsTest {
  /** {@code /dev/shm} stands for {@code /run}, which only root may write. */
  @Test
  void showsOnlyTheSqlScriptsBesideAPrivateConfiguration() throws IOException {
    Path directory = Files.createTempDirectory(Path.of("/dev/shm"), "configuration");
    try {
      Path schema = Files.createFile(directory.resolve("schema.sql"));
      Path configuration = Files.createFile(directory.resolve("raceproof.yaml"));
      Path link = Files.createSymbolicLink(directory.resolve("link.sql"), configuration);
      Path hidden = Files.createFile(directory.resolve("hidden.sql"));
      List<Path> files = List.of(schema, configuration, link, hidden);

      MountPlan plan = new MountPlan(files, new PrivatePaths(List.of(hidden), List.of()));

      assertThat(files).filteredOn(plan::showsPath).containsExactly(schema);
    } finally {
      Directories.deleteTree(directory);
    }
  }
}
