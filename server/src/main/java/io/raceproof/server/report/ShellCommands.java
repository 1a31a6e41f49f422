package io.raceproof.server.report;

import io.raceproof.protocol.finding.BundleFile;
import io.raceproof.protocol.finding.Decision;
import io.raceproof.protocol.json.Json;
import io.raceproof.server.local.Installation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The commands that a report prints, complete enough to paste. Each component is shell syntax. */
public record ShellCommands(String program, String apiOptions, String configurationOption) {
  private static final Pattern SAFE_WORD = Pattern.compile("[\\w/.:@+,-]+");

  /** For a reader on the node's machine, who can use the node's own files. */
  public static ShellCommands createLocal(
      String apiUrl,
      Installation installation,
      @Nullable Path configurationFile,
      @Nullable Path credentialsDirectory) {
    String program = quotePath(installation.root().resolve("bin/raceproof"));
    return new ShellCommands(
        Files.isDirectory(installation.getLocalCatalog().directory())
                && !installation.hasDefaultStateDirectory()
            ? "RACEPROOF_HOME=" + quotePath(installation.stateDirectory()) + " " + program
            : program,
        " --api "
            + quoteWord(apiUrl)
            + (credentialsDirectory == null
                ? ""
                : " --credentials " + quotePath(credentialsDirectory)),
        configurationFile == null ? "" : " --config " + quotePath(configurationFile));
  }

  /** For a reader elsewhere. The shell names each variable that the reader has yet to set. */
  public static ShellCommands createRemote(String apiUrl) {
    return new ShellCommands(
        "raceproof",
        " --api "
            + quoteWord(apiUrl)
            + " --credentials \"${RACEPROOF_CREDENTIALS:?set it to your credentials directory}\"",
        " --config \"${RACEPROOF_CONFIG:?set it to your configuration file}\"");
  }

  /** The replay also runs if the export fails, since a downloaded bundle needs no cluster. */
  String formatRerun(String findingId) {
    String file = quoteWord(findingId + BundleFile.EXTENSION);
    return program
        + " export "
        + quoteWord(findingId)
        + " --output "
        + file
        + apiOptions
        + "\n"
        + program
        + " replay "
        + file
        + configurationOption;
  }

  String formatDecision(String outcomeId, Decision decision) {
    return program
        + " decide "
        + quoteWord(outcomeId)
        + " "
        + Json.formatEnum(decision)
        + apiOptions;
  }

  String formatRetry(String findingId) {
    return program + " retry " + quoteWord(findingId) + apiOptions;
  }

  String formatStatus() {
    return program + " status" + apiOptions;
  }

  private static String quotePath(Path path) {
    return quoteWord(path.toAbsolutePath().toString());
  }

  public static String quoteWord(String word) {
    return SAFE_WORD.matcher(word).matches() ? word : "'" + word.replace("'", "'\\''") + "'";
  }
}
