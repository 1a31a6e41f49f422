package io.raceproof.benchmarks.sandbox;

import io.raceproof.protocol.config.Configuration;
import io.raceproof.protocol.finding.Bundle;
import io.raceproof.protocol.finding.BundleFile;
import io.raceproof.server.config.ConfigurationSource;
import io.raceproof.server.config.LocalCatalog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The reports of one fleet run, with the catalogs of its buggy and its fixed build. */
record Corpus(List<Bundle> bundles, Configuration buggyBuild, Configuration fixedBuild) {
  /** Rows of the fleet that together show every harm. */
  private static final String ROWS = "1,3,4,11,13,14,17,20,22";

  /** Reads {@code directory}, after running the fleet there if it holds no bundles yet. */
  static Corpus loadOrRecord(Path root, Path directory, long seed)
      throws IOException, InterruptedException {
    Path bundleDirectory = directory.resolve("bundles");
    if (!Files.isDirectory(bundleDirectory)) {
      Process fleet =
          new ProcessBuilder(
                  root.resolve("bin/fleet").toString(),
                  "verify",
                  "--rows=" + ROWS,
                  "--services=6",
                  "--processes=2",
                  "--checkout-rate=0",
                  "--seconds=6",
                  "--seed=" + seed,
                  "--data-dir=" + directory,
                  "--export-bundles=" + bundleDirectory)
              .redirectErrorStream(true)
              .start();
      fleet.getInputStream().transferTo(System.err);
      if (fleet.waitFor() != 0) {
        throw new IOException("bin/fleet verify exited with status " + fleet.exitValue());
      }
    }
    List<Bundle> bundles = new ArrayList<>();
    try (Stream<Path> files = Files.list(bundleDirectory)) {
      for (Path file : files.sorted().toList()) {
        bundles.add(BundleFile.readBundle(file));
      }
    }
    return new Corpus(
        bundles,
        readConfiguration(directory, "raceproof.json"),
        readConfiguration(directory, "raceproof-fixed.json"));
  }

  private static Configuration readConfiguration(Path directory, String fileName) {
    return new ConfigurationSource(
            directory.resolve(fileName), new LocalCatalog(directory.resolve("catalog")))
        .getConfiguration();
  }
}
