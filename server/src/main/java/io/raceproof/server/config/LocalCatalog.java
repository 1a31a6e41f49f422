package io.raceproof.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.json.JsonWriteFeature;
import io.raceproof.protocol.io.PrivateFiles;
import io.raceproof.protocol.json.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The catalog entries that {@code raceproof run} wrote on this machine: one configuration file per
 * service, readable only by its owner, because an environment can hold secrets.
 */
public record LocalCatalog(Path directory) {
  /** Variables that describe the login session or Raceproof itself, not the service. */
  private static final Pattern SESSION_VARIABLE =
      Pattern.compile(
          "(RACEPROOF|SSH|XDG|DBUS|BASH_FUNC|TERM|TMUX)_.*|_|PWD|OLDPWD|SHLVL|TERM|TMUX|TMPDIR|DISPLAY|LS_COLORS");

  /** Writes or replaces the entry of {@code service}, and returns its file. */
  public Path writeEntry(
      String service, List<String> command, Map<String, String> environment, Path workingDirectory)
      throws IOException {
    Map<String, String> env = new TreeMap<>(environment);
    env.keySet().removeIf(SESSION_VARIABLE.asMatchPredicate());
    record Entry(List<String> command, Map<String, String> env, String workingDirectory) {}
    Path file = directory.resolve(URLEncoder.encode(service, UTF_8) + ".json");
    String json =
        Json.MAPPER
            .writerWithDefaultPrettyPrinter()
            .with(JsonWriteFeature.ESCAPE_NON_ASCII)
            .writeValueAsString(
                Map.of(
                    "services",
                    Map.of(service, new Entry(command, env, workingDirectory.toString()))));
    // YAML accepts only printable characters, and JSON leaves DEL unescaped.
    PrivateFiles.writeFile(file, json.replace("\177", "\\u007f").getBytes(UTF_8));
    return file;
  }

  List<Path> listFiles() {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> file.toString().endsWith(".json")).sorted().toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
