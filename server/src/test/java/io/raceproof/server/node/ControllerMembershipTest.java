package io.raceproof.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import io.raceproof.collector.CollectorSettings;
import io.raceproof.controller.raft.Voter;
import io.raceproof.protocol.cluster.ControllerGroup;
import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.cluster.Role;
import io.raceproof.protocol.io.LoopbackPorts;
import io.raceproof.server.config.ConfigurationSource;
import io.raceproof.server.config.LocalCatalog;
import io.raceproof.server.rpc.ControlClient;
import io.raceproof.server.rpc.NodeClient;
import io.raceproof.server.security.TokenKind;
import io.raceproof.server.testing.TestNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes whose list of controllers differs from the group in the log. */
class ControllerMembershipTest {
  @TempDir Path directory;
  private final NodeClient client = new NodeClient(null, TokenKind.PEER);
  private final Deque<Node> nodes = new ArrayDeque<>();

  @AfterEach
  void stopNodes() {
    while (!nodes.isEmpty()) {
      nodes.pop().close();
    }
  }

  @Test
  void listedControllerRegainsItsVoteAfterARestoreFromBeforeItsPromotion() throws IOException {
    Voter first = startLeader();
    stopNodes();
    Path backup = directory.resolve(first.id());
    try (Stream<Path> paths = Files.walk(backup)) {
      for (Path path : paths.toList()) {
        Files.copy(path, directory.resolve("promoted").resolve(backup.relativize(path)));
      }
    }
    Voter promoted = createVoter("promoted");

    startNode(promoted, Set.of(Role.CONTROLLER), first, promoted);
    startNode(first, Set.of(Role.CONTROLLER), first, promoted);

    awaitReadiness(promoted);
    assertThat(listControllerIds(connectTo(first, promoted), TestNode.TIMEOUT))
        .containsExactly("first", "promoted");
  }

  @Test
  void callSkipsAFormerControllerThatRunsWithoutTheRole() throws IOException {
    Voter leader = startLeader();
    Voter demoted = createVoter("demoted");
    startNode(demoted, Set.of(), leader);

    assertThat(listControllerIds(connectTo(demoted, leader), TestNode.TIMEOUT))
        .containsExactly("first");
  }

  @Test
  void discoverySkipsADeadController() throws IOException {
    Voter leader = startLeader();
    ControlClient control = connectTo(createVoter("dead"), leader);

    await()
        .atMost(Duration.ofSeconds(30))
        .ignoreExceptions()
        .untilAsserted(control::refreshControllers);

    stopNodes();
    assertThatIOException()
        .isThrownBy(() -> listControllerIds(control, Duration.ZERO))
        .withMessageContaining(leader.address())
        .withMessageNotContaining(";");
  }

  private Voter startLeader() throws IOException {
    Voter leader = createVoter("first");
    startNode(leader, Set.of(Role.CONTROLLER), leader);
    awaitReadiness(leader);
    return leader;
  }

  private void startNode(Voter node, Set<Role> roles, Voter... controllers) throws IOException {
    int port = URI.create(node.address()).getPort();
    nodes.push(
        Node.start(
            new NodeOptions(
                new Member(node.id(), 1, roles, node.id(), node.address(), ""),
                new NodeOptions.Network(InetAddress.getLoopbackAddress(), port, 0, null),
                List.of(controllers),
                directory.resolve(node.id()),
                CollectorSettings.DEFAULT,
                null),
            new ConfigurationSource(
                Files.writeString(directory.resolve(node.id() + ".yaml"), "services: {}\n"),
                new LocalCatalog(directory.resolve("catalog")))));
  }

  private void awaitReadiness(Voter node) {
    NodeClient.Request request = NodeClient.Request.get("/readyz", TestNode.TIMEOUT);
    await()
        .atMost(TestNode.TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(() -> client.sendRequest(node.address(), request));
  }

  private ControlClient connectTo(Voter... controllers) {
    return new ControlClient(client, Stream.of(controllers).map(Voter::address).toList(), null);
  }

  private static List<String> listControllerIds(ControlClient control, Duration retryTimeout)
      throws IOException {
    return control.createProxy(ControllerGroup.class, retryTimeout).listControllerIds();
  }

  private static Voter createVoter(String id) throws IOException {
    return new Voter(id, "http://127.0.0.1:" + LoopbackPorts.findFreePort());
  }
}
