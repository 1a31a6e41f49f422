package io.raceproof.server.cli;

import picocli.CommandLine.Option;

/** The {@code --json} option. */
final class JsonOption {
  @Option(names = "--json", description = "Print JSON.")
  boolean enabled;
}
