package io.raceproof.server.cli;

import io.raceproof.controller.raft.Voter;
import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.cluster.Role;
import io.raceproof.server.config.ConfigurationSource;
import io.raceproof.server.config.LastValidConfiguration;
import io.raceproof.server.config.TextFiles;
import io.raceproof.server.local.Installation;
import io.raceproof.server.node.Node;
import io.raceproof.server.node.NodeOptions;
import io.raceproof.server.security.Credentials;
import io.raceproof.server.security.TokenKind;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "node", description = "Runs one node in the foreground.", sortOptions = false)
final class NodeCommand implements Callable<Integer> {
  static final int DEFAULT_API_PORT = 7400;
  private static final Pattern NODE_ID = Pattern.compile("[A-Za-z0-9._-]{1,253}");

  @Option(
      names = "--roles",
      required = true,
      split = ",",
      paramLabel = "ROLE",
      description = "Any of collector, controller and sandbox.")
  Set<Role> roles = EnumSet.noneOf(Role.class);

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "This node's own directory.")
  Path dataDirectory = Path.of("");

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description =
          "The configuration, reloaded when it changes. Controllers and sandbox workers need it.")
  @Nullable Path configurationFile;

  @Option(
      names = "--controllers",
      split = ",",
      paramLabel = "[ID=]HOST[:PORT]",
      description = "The controllers' API addresses. Default: this node alone.")
  List<String> controllerAddresses = new ArrayList<>();

  @Option(
      names = "--controllers-file",
      paramLabel = "FILE",
      description = "As --controllers, with one address per line.")
  @Nullable Path controllersFile;

  @Option(
      names = "--host",
      paramLabel = "HOST",
      description = "The name by which others reach this node. Default: ${DEFAULT-VALUE}.")
  String host = "127.0.0.1";

  @Option(
      names = "--bind",
      paramLabel = "ADDRESS",
      description = "The listening address. Any but loopback needs --credentials. Default: --host.")
  @Nullable String bindAddress;

  @Option(
      names = "--api-port",
      paramLabel = "PORT",
      description = "For the API, the web UI and the controllers. Default: ${DEFAULT-VALUE}.")
  int apiPort = DEFAULT_API_PORT;

  @Option(
      names = "--data-port",
      paramLabel = "PORT",
      description = "For emitters and other collectors. Default: ${DEFAULT-VALUE}.")
  int dataPort = 7450;

  @Option(
      names = "--id",
      paramLabel = "ID",
      description = "Default: HOST, or HOST-PORT for an API port other than 7400.")
  @Nullable String nodeId;

  @Option(
      names = "--failure-domain",
      paramLabel = "NAME",
      description = "A batch's two copies go to different domains. Default: --host.")
  @Nullable String failureDomain;

  @Option(
      names = "--zone",
      paramLabel = "NAME",
      defaultValue = "${env:RACEPROOF_ZONE}",
      description =
          "The availability zone, or none. Copies go to different zones. Default: $RACEPROOF_ZONE.")
  @Nullable String zone;

  @Option(
      names = "--copies",
      paramLabel = "N",
      description =
          "Copies of a batch: 2, or 1 for a cluster with one collector. Default: ${DEFAULT-VALUE}.")
  int copyCount = 2;

  @Mixin CredentialsOption credentialsOption = new CredentialsOption();
  @Mixin TuningOptions tuning = new TuningOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (configurationFile == null && !roles.equals(Set.of(Role.COLLECTOR))) {
      throw new IllegalArgumentException("the controller and sandbox roles need --config");
    }
    NodeOptions options = createOptions();
    ConfigurationSource configuration =
        new ConfigurationSource(
            configurationFile, Installation.getCurrent().getLocalCatalog(), locateCopy(options));
    Node node = Node.start(options, configuration);
    configuration.keepCopy();
    Runtime.getRuntime().addShutdownHook(new Thread(node::close, "shutdown"));
    // Only a signal ends the process.
    Thread.currentThread().join();
    return Main.EXIT_OK;
  }

  private @Nullable LastValidConfiguration locateCopy(NodeOptions options) {
    Credentials credentials = options.network().credentials();
    return configurationFile == null
        ? null
        : new LastValidConfiguration(
            options.dataDirectory(),
            configurationFile,
            credentials == null ? "" : credentials.readToken(TokenKind.PEER));
  }

  private NodeOptions createOptions() {
    InetSocketAddress bound =
        new InetSocketAddress(Objects.requireNonNullElse(bindAddress, host), apiPort);
    if (bound.isUnresolved()) {
      throw new IllegalArgumentException(
          "the address " + bound.getHostString() + " does not resolve");
    }
    var network =
        new NodeOptions.Network(
            bound.getAddress(), apiPort, dataPort, credentialsOption.getCredentials());
    String urlHost = host.contains(":") && !host.startsWith("[") ? "[" + host + "]" : host;
    Voter unnamed = parseVoter(urlHost + ":" + apiPort);
    List<Voter> voters =
        Stream.concat(
                controllerAddresses.stream(),
                controllersFile == null
                    ? Stream.empty()
                    : TextFiles.readEntries(controllersFile).stream())
            .map(this::parseVoter)
            .distinct()
            .toList();
    Voter self =
        nodeId != null
            ? parseVoter(nodeId + "=" + unnamed.address())
            : voters.stream()
                .filter(voter -> voter.address().equals(unnamed.address()))
                .findFirst()
                .orElse(unnamed);
    if (voters.isEmpty() && !roles.contains(Role.CONTROLLER)) {
      throw new IllegalArgumentException("a node without the controller role needs --controllers");
    }
    Member member =
        new Member(
            self.id(),
            new SecureRandom().nextLong(),
            roles,
            formatFailureDomain(),
            self.address(),
            roles.contains(Role.COLLECTOR) ? urlHost + ":" + dataPort : "");
    return new NodeOptions(
        member,
        network,
        voters.isEmpty() ? List.of(self) : voters,
        dataDirectory,
        tuning.toCollectorSettings().withCopyCount(copyCount),
        roles.contains(Role.SANDBOX)
            ? tuning.toSandboxOptions(credentialsOption.directory, dataDirectory)
            : null);
  }

  /** An empty zone is unknown, as from an orchestrator's missing label. */
  private String formatFailureDomain() {
    String name = Objects.requireNonNullElse(failureDomain, host);
    String zoneName = zone == null ? "" : zone.strip().toLowerCase(Locale.ROOT);
    if (!zoneName.isEmpty() && !NODE_ID.matcher(zoneName).matches()) {
      throw new IllegalArgumentException(
          "--zone '" + zone + "' must consist of letters, digits, dots, hyphens and underscores");
    }
    return zoneName.isEmpty() ? name : Member.formatFailureDomain(zoneName, name);
  }

  private Voter parseVoter(String text) {
    int separatorIndex = text.indexOf('=');
    URI url =
        credentialsOption.parseApiUrl(text.substring(separatorIndex + 1).toLowerCase(Locale.ROOT));
    String defaultId =
        url.getHost().replaceAll("[^\\w.-]", "_")
            + (url.getPort() == DEFAULT_API_PORT ? "" : "-" + url.getPort());
    String id = separatorIndex < 0 ? defaultId : text.substring(0, separatorIndex).strip();
    if (!NODE_ID.matcher(id).matches()) {
      throw new IllegalArgumentException(
          "node id '" + id + "' must consist of letters, digits, dots, hyphens and underscores");
    }
    return new Voter(id, url.toString());
  }
}
