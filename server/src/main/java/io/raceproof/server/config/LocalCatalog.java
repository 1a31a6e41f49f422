package io.raceproof.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import io.raceproof.protocol.config.ServiceEntry;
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

  private record Entry(
      List<String> command,
      Map<String, String> env,
      String workingDirectory,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Entry> otherBuilds) {}

  /**
   * Writes the entry of {@code service}, and returns its file. The latest other commands stay as
   * its other builds, because their processes may still run.
   */
  public Path writeEntry(
      String service, List<String> command, Map<String, String> environment, Path workingDirectory)
      throws IOException {
    Map<String, String> env = new TreeMap<>(environment);
    env.keySet().removeIf(SESSION_VARIABLE.asMatchPredicate());
    Path file = directory.resolve(URLEncoder.encode(service, UTF_8) + ".json");
    List<Entry> otherBuilds =
        readBuilds(file, service).stream()
            .filter(
                build ->
                    !build.command().equals(command)
                        || !build.workingDirectory().equals(workingDirectory.toString()))
            .limit(ServiceYaml.MAX_OTHER_BUILD_COUNT)
            .map(
                build ->
                    new Entry(build.command(), build.env(), build.workingDirectory(), List.of()))
            .toList();
    String json =
        Json.MAPPER
            .writerWithDefaultPrettyPrinter()
            .with(JsonWriteFeature.ESCAPE_NON_ASCII)
            .writeValueAsString(
                Map.of(
                    "services",
                    Map.of(
                        service,
                        new Entry(command, env, workingDirectory.toString(), otherBuilds))));
    // YAML accepts only printable characters, and JSON leaves DEL unescaped.
    PrivateFiles.writeFile(file, json.replace("\177", "\\u007f").getBytes(UTF_8));
    return file;
  }

  private static List<ServiceEntry> readBuilds(Path file, String service) {
    try {
      ServiceEntry entry =
          ConfigurationParser.parseFile(file).configuration().services().get(service);
      return entry == null || entry.image() != null ? List.of() : entry.listBuilds();
    } catch (IllegalArgumentException absentOrInvalid) {
      return List.of();
    }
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
