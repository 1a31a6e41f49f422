package io.raceproof.stores.sql.server;

import io.raceproof.protocol.config.Glob;
import io.raceproof.protocol.config.ServiceEntry;
import io.raceproof.protocol.finding.SandboxException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the scripts that the catalog names for a database. */
final class SchemaScripts {
  private static final Pattern NUMBER = Pattern.compile("\\d{1,20}");
  private static final Pattern UNDO_MIGRATION = Pattern.compile("U\\d.*|.*\\.down\\.sql");

  /** Errors that leave no table, index or constraint missing. */
  private static final Pattern HARMLESS_ERROR =
      Pattern.compile(
          "(role|table|index|sequence|database) \".*\" does not exist|already exists|database exists|Unknown table|unrecognized configuration parameter|Unknown system variable|GTID_PURGED");

  private static final String ACCOUNT_PART = "(?:`[^`\\n]*`|'[^'\\n]*'|\"[^\"\\n]*\"|[\\w.$]+)";
  private static final Pattern DEFINER =
      Pattern.compile("(?i)\\bDEFINER\\s*=\\s*(" + ACCOUNT_PART + "@" + ACCOUNT_PART + ")");

  private SchemaScripts() {}

  /** Returns the MySQL accounts, as quoted in {@code script}, under which its stored code runs. */
  static List<String> listDefiners(Path script) throws IOException {
    return DEFINER
        .matcher(new String(Files.readAllBytes(script), StandardCharsets.UTF_8))
        .results()
        .map(match -> match.group(1))
        .distinct()
        .toList();
  }

  /** Returns the first error in a client's output that may have left the schema incomplete. */
  static Optional<String> findError(String clientOutput) {
    return clientOutput
        .lines()
        .filter(
            line ->
                (line.contains("ERROR") || line.contains("error:"))
                    && !HARMLESS_ERROR.matcher(line).find())
        .map(String::strip)
        .findFirst();
  }

  static List<Path> listScripts(Map<String, ServiceEntry> catalog, String database)
      throws IOException {
    Set<Path> scripts = new LinkedHashSet<>();
    for (ServiceEntry service : new TreeMap<>(catalog).values()) {
      for (Map.Entry<String, String> entry : new TreeMap<>(service.databases()).entrySet()) {
        if (new Glob(entry.getKey()).matches(database)) {
          Path path = Path.of(service.workingDirectory()).resolve(entry.getValue()).normalize();
          if (!Files.exists(path)) {
            throw new SandboxException(
                "the schema of database " + database + " is not at " + path,
                "correct `services.NAME.databases." + entry.getKey() + "`");
          }
          scripts.addAll(Files.isDirectory(path) ? listMigrations(path) : List.of(path));
        }
      }
    }
    return List.copyOf(scripts);
  }

  private static List<Path> listMigrations(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(
              name ->
                  name.toLowerCase(Locale.ROOT).endsWith(".sql")
                      && !UNDO_MIGRATION.matcher(name).matches())
          .sorted(
              Comparator.comparing((String name) -> name.startsWith("R__"))
                  .thenComparing(SchemaScripts::padNumbers))
          .map(directory::resolve)
          .toList();
    }
  }

  /** Makes {@code V2__a} sort before {@code V2.1__b}, and that before {@code V10__c}. */
  private static String padNumbers(String name) {
    return NUMBER
        .matcher(name.replace("__", " "))
        .replaceAll(number -> "0".repeat(20 - number.group().length()) + number.group());
  }
}
