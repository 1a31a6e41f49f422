package io.raceproof.server.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "export",
    description = "Writes a report's bundle, which `replay` reruns without a cluster.")
final class ExportCommand implements Callable<Integer> {
  @Parameters(paramLabel = "ID", description = "The finding's id.")
  String id = "";

  @Option(
      names = {"--output", "-o"},
      required = true,
      paramLabel = "BUNDLE",
      description = "The file to write.")
  Path output = Path.of("");

  @Mixin ApiOptions api = new ApiOptions();

  @Override
  public Integer call() throws IOException {
    Terminal.writeFile(
        output, api.fetchResource("findings/" + ApiOptions.encodeSegment(id) + "/bundle"));
    return Main.EXIT_OK;
  }
}
