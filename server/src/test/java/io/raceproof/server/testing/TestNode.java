package io.raceproof.server.testing;

import io.raceproof.collector.CollectorSettings;
import io.raceproof.controller.Controller;
import io.raceproof.controller.raft.Voter;
import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.cluster.Role;
import io.raceproof.protocol.io.LoopbackPorts;
import io.raceproof.server.config.ConfigurationSource;
import io.raceproof.server.config.LocalCatalog;
import io.raceproof.server.node.Node;
import io.raceproof.server.node.NodeOptions;
import io.raceproof.server.security.Credentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/** A single controller in the test's process, on a free port. */
public final class TestNode implements AutoCloseable {
  public static final Duration TIMEOUT = Duration.ofSeconds(90);

  public final String url;
  public final Path configurationFile;
  public final FindingSeeder seeder;
  private final Node node;

  public TestNode(Path directory, Credentials credentials) throws IOException {
    int port = LoopbackPorts.findFreePort();
    url = (credentials == null ? "http" : "https") + "://127.0.0.1:" + port;
    configurationFile =
        Files.writeString(
            directory.resolve("raceproof.yaml"),
            "services: {checkout: {command: [java], owner: team-checkout}}\n");
    Member member = new Member("node", 1, Set.of(Role.CONTROLLER), "node", url, "");
    var network = new NodeOptions.Network(InetAddress.getLoopbackAddress(), port, 0, credentials);
    node =
        Node.start(
            new NodeOptions(
                member,
                network,
                List.of(new Voter("node", url)),
                directory.resolve("data"),
                CollectorSettings.DEFAULT,
                null),
            new ConfigurationSource(
                configurationFile, new LocalCatalog(directory.resolve("catalog"))));
    seeder = new FindingSeeder(credentials, url);
  }

  public Controller getController() {
    return node.findComponent(Controller.class).orElseThrow();
  }

  public HttpRequest.Builder createRequest(String path) {
    return HttpRequest.newBuilder(URI.create(url + path)).version(HttpClient.Version.HTTP_1_1);
  }

  @Override
  public void close() {
    node.close();
  }
}
