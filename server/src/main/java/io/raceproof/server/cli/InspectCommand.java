package io.raceproof.server.cli;

import io.raceproof.protocol.finding.BundleFile;
import io.raceproof.replay.minimize.BundleContent;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "inspect",
    description = "Prints a bundle's content as JSON, with every body, row and message decoded.")
final class InspectCommand implements Callable<Integer> {
  @Parameters(paramLabel = "BUNDLE", description = "A file that `export` wrote.")
  Path file = Path.of("");

  @Override
  public Integer call() throws IOException {
    Terminal.printText(BundleContent.renderBundle(BundleFile.readBundle(file)));
    return Main.EXIT_OK;
  }
}
