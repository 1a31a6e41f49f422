package io.raceproof.server.cli;

import io.raceproof.protocol.status.NodeStatus;
import io.raceproof.server.local.ClusterPlan;
import io.raceproof.server.local.Installation;
import io.raceproof.server.security.Credentials;
import io.raceproof.server.security.TokenKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Writes the service's command line to the file that {@code bin/raceproof} names. The script then
 * replaces itself with that command, so the service receives signals and sets the exit status.
 */
@Command(
    name = "run",
    showEndOfOptionsDelimiterInUsageHelp = true,
    description =
        "Runs a service with the agent attached, and writes its entry in this machine's catalog.")
final class RunCommand implements Callable<Integer> {
  @Option(
      names = "--service",
      required = true,
      paramLabel = "NAME",
      description = "The service's name.")
  String service = "";

  @Option(
      names = "--collectors",
      paramLabel = "HOST:PORT,...",
      defaultValue = "${env:RACEPROOF_COLLECTORS}",
      description = "Default: $RACEPROOF_COLLECTORS, or the collectors that --api lists.")
  @Nullable String collectors;

  @Parameters(
      arity = "1..*",
      paramLabel = "COMMAND",
      description = "The command that starts the service.")
  List<String> command = new ArrayList<>();

  @Mixin ApiOptions api = new ApiOptions();

  @Override
  public Integer call() throws IOException {
    if (service.isBlank()) {
      throw new IllegalArgumentException("--service must not be empty");
    }
    Installation installation = Installation.getCurrent();
    List<String> instrumented = createCommand(installation.getAgentJar());
    Path entryFile =
        installation
            .getLocalCatalog()
            .writeEntry(service, command, System.getenv(), Path.of("").toAbsolutePath());
    Terminal.printProgress("wrote the catalog entry " + entryFile);
    Files.writeString(
        Path.of(System.getProperty("raceproof.command-file")),
        String.join("\0", instrumented) + "\0");
    return Main.EXIT_OK;
  }

  private List<String> createCommand(Path agentJar) {
    List<String> result =
        new ArrayList<>(
            List.of(
                "env",
                "RACEPROOF_SERVICE=" + service,
                "RACEPROOF_COLLECTORS="
                    + (collectors == null ? discoverCollectors() : collectors)));
    Credentials credentials = api.credentialsOption.getCredentials();
    if (credentials != null) {
      result.add("RACEPROOF_CREDENTIALS=" + credentials.directory().toAbsolutePath());
    }
    if (Path.of(command.get(0)).endsWith("java")) {
      result.addAll(List.of(command.get(0), "-javaagent:" + agentJar));
    } else {
      String existing = System.getenv().getOrDefault("JAVA_TOOL_OPTIONS", "");
      result.addAll(
          List.of("JAVA_TOOL_OPTIONS=\"-javaagent:" + agentJar + "\" " + existing, command.get(0)));
    }
    result.addAll(command.subList(1, command.size()));
    return result;
  }

  /** The service must start even if the cluster is down; the agent connects when it is up. */
  private String discoverCollectors() {
    Credentials credentials = api.credentialsOption.getCredentials();
    if (credentials != null
        && !credentials.hasToken(TokenKind.READER)
        && !credentials.hasToken(TokenKind.ADMIN)) {
      return assumeCollectors("the credentials have no token that may read the status");
    }
    try {
      return api.fetchStatus().nodes().stream()
          .map(NodeStatus::dataAddress)
          .filter(address -> !address.isEmpty())
          .collect(Collectors.joining(","));
    } catch (IOException e) {
      return assumeCollectors(String.valueOf(e.getMessage()));
    }
  }

  private String assumeCollectors(String reason) {
    String assumed =
        api.addresses.stream()
            .map(api.credentialsOption::parseApiUrl)
            .map(url -> url.getHost() + ":" + (url.getPort() + ClusterPlan.DATA_PORT_OFFSET))
            .collect(Collectors.joining(","));
    Terminal.printProgress("assuming the collectors " + assumed + ", because " + reason);
    return assumed;
  }
}
