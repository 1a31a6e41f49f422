package io.raceproof.server.cli;

import io.raceproof.server.config.TextFiles;
import io.raceproof.server.document.Document;
import io.raceproof.server.security.CredentialsGenerator;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "credentials",
    description = "Manages the certificates and tokens that any address but loopback needs.")
final class CredentialsCommand {
  @Command(
      name = "create",
      description =
          "Creates a certificate authority, a node certificate and tokens. A second run only reissues the node certificate.")
  void createCredentials(
      @Option(
              names = "--output",
              required = true,
              paramLabel = "DIR",
              description = "The directory to write.")
          Path directory,
      @Option(
              names = "--hosts",
              split = ",",
              paramLabel = "HOST",
              description =
                  "The nodes' names or addresses; *.example.com is allowed. Loopback is always included.")
          @Nullable List<String> hosts,
      @Option(
              names = "--hosts-file",
              paramLabel = "FILE",
              description = "As --hosts, with one host per line.")
          @Nullable Path hostsFile)
      throws IOException {
    List<String> allHosts = new ArrayList<>(Objects.requireNonNullElse(hosts, List.of()));
    if (hostsFile != null) {
      allHosts.addAll(TextFiles.readEntries(hostsFile));
    }
    CredentialsGenerator.createCredentials(directory, allHosts);
    Terminal.printText("Wrote " + directory + ". Copy these files to each:");
    Terminal.printTable(
        new Document.Table(
            List.of(),
            List.of(
                List.of("node", "ca.pem node.p12 *.token"),
                List.of("service", "ca.pem emitter.token redaction.key"),
                List.of("reader", "ca.pem reader.token"),
                List.of("administrator", "ca.pem admin.token"))));
  }
}
