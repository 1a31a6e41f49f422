package com.woodvale.cli;

import static java.util.Objects.requireNonNull;

import com.woodvale.harness.DataDirectory;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The data directory that the step-by-step commands share. */
final class DirectoryOption {
  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "Directory for the plan, catalogs, audits and logs.")
  @Nullable Path path;

  DataDirectory getDirectory() {
    return new DataDirectory(requireNonNull(path));
  }
}
