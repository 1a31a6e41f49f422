package io.raceproof.oracle;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import io.raceproof.oracle.experiment.TrialRecord;
import io.raceproof.protocol.json.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * One flow of the recorded corpus: its label, and the trial that decided it. A corpus file is a
 * zstd-compressed JSON array of these.
 */
record RecordedFlow(String name, Expectation expectation, TrialRecord trial) {
  private static final String LOG_MARKER = "Laboratory - trial ";
  private static final List<String> VERDICT_PRECEDENCE =
      List.of("HIGH", "LOW", "Inconclusive", "Benign", "Refuted");

  /** The labels of docs/fleet.md, and {@code NOT_CLEARED} for a bug that may stay undecided. */
  enum Expectation {
    HIGH,
    CONFIRMED,
    NOT_CLEARED,
    INCONCLUSIVE,
    BENIGN,
    AT_MOST_LOW,
    CORRECT
  }

  /**
   * Writes a corpus file. The arguments are a sandbox log, a file with one line {@code NAME
   * KEY_REGEX EXPECTATION} for each flow, and the output file.
   */
  public static void main(String[] arguments) throws IOException {
    List<TrialRecord> trials;
    try (Stream<String> lines = Files.lines(Path.of(arguments[0]), StandardCharsets.ISO_8859_1)) {
      trials =
          lines
              .filter(line -> line.contains(LOG_MARKER))
              .map(line -> Base64.getUrlDecoder().decode(line.substring(line.lastIndexOf(' ') + 1)))
              .map(frame -> Json.decodeValue(Zstd.decompress(frame), TrialRecord.class))
              .toList();
    }
    List<RecordedFlow> flows = new ArrayList<>();
    for (String line : Files.readAllLines(Path.of(arguments[1]))) {
      String[] columns = line.split("\\s+", -1);
      trials.stream()
          .filter(
              trial -> Pattern.compile(columns[1]).matcher(trial.trial().contested().key()).find())
          .min(
              Comparator.<TrialRecord>comparingInt(
                      trial -> VERDICT_PRECEDENCE.indexOf(trial.verdict().split(" ", 2)[0]))
                  .thenComparingInt(trial -> -trial.results().size()))
          .ifPresentOrElse(
              trial ->
                  flows.add(new RecordedFlow(columns[0], Expectation.valueOf(columns[2]), trial)),
              () -> System.err.println("no trial for " + line));
    }
    try (OutputStream output =
        new ZstdOutputStream(Files.newOutputStream(Path.of(arguments[2])), 15).setLong(27)) {
      output.write(Json.encodeValue(flows));
    }
  }

  static List<RecordedFlow> readFlows(Path file) throws IOException {
    try (InputStream input = new ZstdInputStream(Files.newInputStream(file))) {
      return List.of(Json.MAPPER.readValue(input, RecordedFlow[].class));
    }
  }
}
