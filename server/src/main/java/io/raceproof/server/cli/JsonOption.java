package io.raceproof.server.cli;

import picocli.CommandLine.Option;

/** The {@code --json} option. */
final class JsonOption {
  @Option(names = "--json", description = "Print JSON.")
  boolean enabled;

  /** The server renders text too, which saves the command from loading a JSON library. */
  String getFormat() {
    return enabled ? "json" : "text";
  }
}
