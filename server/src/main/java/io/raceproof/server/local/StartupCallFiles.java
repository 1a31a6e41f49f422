package io.raceproof.server.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.finding.Bundle;
import io.raceproof.protocol.json.Json;
import io.raceproof.protocol.witness.ReaderExamples;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The start-up calls of exported bundles, in one file per report. They hold production's
 * configuration, so they stay with the installation, as the catalog does.
 */
public record StartupCallFiles(Path directory) {
  /** Whether the services of {@code bundle} started from recorded calls that it does not hold. */
  public static boolean lacksCalls(Bundle bundle) {
    return bundle.proof().listStartupCalls().stream().anyMatch(calls -> calls.traces().isEmpty());
  }

  public Path getFile(Bundle bundle) {
    return directory.resolve(URLEncoder.encode(bundle.finding().id(), UTF_8) + ".json");
  }

  /** Returns {@code bundle} with the calls in its file, or unchanged if that does not exist. */
  public Bundle restoreCalls(Bundle bundle) throws IOException {
    Path file = getFile(bundle);
    if (!lacksCalls(bundle) || !Files.exists(file)) {
      return bundle;
    }
    try {
      List<ReaderExamples> calls =
          List.of(Json.decodeValue(Files.readAllBytes(file), ReaderExamples[].class));
      return bundle.withProof(bundle.proof().withStartupCalls(calls));
    } catch (FormatException e) {
      throw new FormatException(file + " is not a list of start-up calls: " + e.getMessage(), e);
    }
  }
}
