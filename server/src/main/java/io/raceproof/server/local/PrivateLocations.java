package io.raceproof.server.local;

import io.raceproof.images.CatalogImages;
import io.raceproof.server.node.Node;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Lists where this machine keeps Raceproof's credentials and data, which no sandbox may read. */
public final class PrivateLocations {
  private PrivateLocations() {}

  /**
   * Includes the data directories beside {@code dataDirectory}, as of a local cluster's nodes.
   * Without {@code dataDirectory}, includes those of the running nodes.
   */
  public static List<Path> listPaths(
      @Nullable Path credentialsDirectory, @Nullable Path dataDirectory) {
    Path stateDirectory = Installation.getCurrent().stateDirectory();
    List<Path> paths = new ArrayList<>();
    paths.add(stateDirectory.resolve("catalog"));
    paths.add(stateDirectory.resolve("startup-calls"));
    paths.add(Path.of(System.getProperty("user.home"), ".raceproof", "redaction.key"));
    paths.add(CatalogImages.getDockerConfigFile());
    if (credentialsDirectory != null && !credentialsDirectory.toString().isEmpty()) {
      paths.add(credentialsDirectory.toAbsolutePath());
    }
    String defaultCredentials = System.getenv().getOrDefault("RACEPROOF_CREDENTIALS", "");
    if (!defaultCredentials.isEmpty()) {
      paths.add(Path.of(defaultCredentials).toAbsolutePath());
    }
    if (dataDirectory == null) {
      paths.addAll(RunningNodes.listDataDirectories());
    } else {
      paths.add(dataDirectory.toAbsolutePath());
      File parent = dataDirectory.toAbsolutePath().resolve("..").normalize().toFile();
      for (File sibling : Objects.requireNonNullElse(parent.listFiles(), new File[0])) {
        if (new File(sibling, Node.LOCK_FILE_NAME).exists()) {
          paths.add(sibling.toPath());
        }
      }
    }
    return paths;
  }
}
