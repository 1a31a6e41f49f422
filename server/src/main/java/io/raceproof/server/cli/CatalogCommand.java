package io.raceproof.server.cli;

import io.raceproof.server.config.ManifestImporter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "catalog",
    description = "Writes catalog entries.",
    subcommands = CatalogCommand.Import.class)
final class CatalogCommand {
  @Command(
      name = "import",
      description = "Prints a catalog entry for each workload in Kubernetes manifests.")
  static final class Import implements Callable<Integer> {
    @Parameters(
        arity = "1..*",
        paramLabel = "FILE",
        description =
            "Manifests in YAML or JSON, with the ConfigMaps that they use. - is standard input.")
    List<Path> files = new ArrayList<>();

    @Option(
        names = "--owner-label",
        paramLabel = "LABEL",
        split = ",",
        defaultValue =
            "raceproof.io/owner,owner,team,app.kubernetes.io/owner,app.kubernetes.io/team",
        description = "The labels that name a service's owner. Default: ${DEFAULT-VALUE}.")
    List<String> ownerLabels = new ArrayList<>();

    @Option(
        names = "--copy-secrets",
        description = "Copy the values of the input's Secrets. Default: placeholders.")
    boolean copiesSecrets;

    @Override
    public Integer call() throws IOException {
      Terminal.printBytes(
          new ManifestImporter(ownerLabels, copiesSecrets, Terminal::printProgress)
              .importFiles(
                  files.stream()
                      .map(file -> file.toString().equals("-") ? Path.of("/dev/stdin") : file)
                      .toList())
              .getBytes(StandardCharsets.UTF_8));
      return Main.EXIT_OK;
    }
  }
}
