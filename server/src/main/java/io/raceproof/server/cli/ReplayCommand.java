package io.raceproof.server.cli;

import io.raceproof.protocol.config.Configuration;
import io.raceproof.protocol.finding.Bundle;
import io.raceproof.protocol.finding.BundleFile;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.server.document.Document;
import io.raceproof.server.document.Labels;
import io.raceproof.server.document.TextRenderer;
import io.raceproof.server.local.Installation;
import io.raceproof.server.local.StartupCallFiles;
import io.raceproof.server.report.FindingReport;
import io.raceproof.server.report.JunitXml;
import io.raceproof.server.report.RerunResult;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "replay",
    description = {
      "Reruns bundles on the catalog's builds, without a cluster.",
      "Exits with 1 if a report's or an anomaly's outcome reproduced, 0 if the builds are free of all of them, and 3 if it could not decide."
    })
final class ReplayCommand implements Callable<Integer> {
  @Parameters(paramLabel = "BUNDLE", description = "A bundle, or a directory of bundles.")
  Path path = Path.of("");

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description =
          "The configuration whose catalog starts the services. Default: only the entries that `run` wrote.")
  @Nullable Path configurationFile;

  @Option(
      names = {"--junit", "--junit-xml"},
      paramLabel = "FILE",
      description = "Also write the results as JUnit XML.")
  @Nullable Path junitFile;

  @Mixin RerunBuilds builds = new RerunBuilds();
  @Mixin JsonOption json = new JsonOption();

  @Override
  public Integer call() throws IOException {
    Configuration configuration =
        Installation.getCurrent().loadConfiguration(configurationFile).getConfiguration();
    if (configurationFile == null && configuration.services().isEmpty()) {
      throw new IllegalArgumentException(
          "--config is required, because `raceproof run` has written no catalog entry");
    }
    configuration = builds.replaceImages(configuration);
    List<Path> files = listBundles();
    // Rejects a bad file before any sandbox starts, without keeping every bundle in memory.
    for (Path file : files) {
      BundleFile.readBundle(file);
    }
    List<RerunResult> results = new ArrayList<>();
    try (TemporarySandbox sandbox = new TemporarySandbox(new TuningOptions())) {
      for (Path file : files) {
        RerunResult result =
            rerunBundle(sandbox, file, configuration, builds.listRecordedServices(configuration));
        results.add(result);
        if (!json.enabled) {
          Terminal.printText(describeResult(result, /* withSchedule= */ files.size() == 1));
        }
      }
    }
    if (json.enabled) {
      Terminal.printJson(Files.isDirectory(path) ? results : results.get(0));
    }
    if (junitFile != null) {
      Terminal.writeFile(junitFile, JunitXml.encodeResults(results));
    }
    return switch (Collections.max(results.stream().map(RerunResult::result).toList())) {
      case REPRODUCED -> Main.EXIT_PROBLEM_FOUND;
      case INCONCLUSIVE -> Main.EXIT_UNDECIDED;
      case NOT_REPRODUCED -> Main.EXIT_OK;
    };
  }

  static RerunResult rerunBundle(
      TemporarySandbox sandbox,
      Path file,
      Configuration configuration,
      Set<String> recordedServices)
      throws IOException {
    StartupCallFiles startupCalls = Installation.getCurrent().getStartupCallFiles();
    Bundle bundle = startupCalls.restoreCalls(BundleFile.readBundle(file));
    Terminal.printProgress("replaying " + file);
    long startNanos = System.nanoTime();
    // Without its configuration, a service may start with defaults under which the harm is absent.
    Verdict verdict =
        StartupCallFiles.lacksCalls(bundle)
            ? new Verdict.Inconclusive(
                "the services' recorded start-up calls are missing from "
                    + startupCalls.getFile(bundle),
                "copy that file from the installation that exported the bundle, or run `raceproof export` here")
            : sandbox.getSandbox().rerunBundle(bundle, configuration, recordedServices);
    return RerunResult.of(
        file, bundle.finding(), verdict, Duration.ofNanos(System.nanoTime() - startNanos));
  }

  static String describeResult(RerunResult result, boolean withSchedule) {
    String title =
        result.id()
            + " "
            + Labels.formatName(result.result()).toUpperCase(Locale.ROOT)
            + (result.state() == FindingState.ANOMALY ? " (anomaly): " : ": ")
            + result.reason();
    Proof proof = result.proof();
    return TextRenderer.renderDocument(
        new Document(
            title,
            withSchedule && proof != null ? FindingReport.describeReproduction(proof) : List.of()));
  }

  private List<Path> listBundles() throws IOException {
    if (!Files.isDirectory(path)) {
      return List.of(path);
    }
    List<Path> bundles = new ArrayList<>();
    try (Stream<Path> files = Files.walk(path, FileVisitOption.FOLLOW_LINKS)) {
      for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
        if (file.toString().endsWith(BundleFile.EXTENSION) || BundleFile.hasMagic(file)) {
          bundles.add(file);
        }
      }
    }
    if (bundles.isEmpty()) {
      throw new IllegalArgumentException("the directory " + path + " holds no bundle");
    }
    return bundles;
  }
}
