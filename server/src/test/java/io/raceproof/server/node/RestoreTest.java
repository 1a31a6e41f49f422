package io.raceproof.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.raceproof.collector.CollectorSettings;
import io.raceproof.controller.raft.Voter;
import io.raceproof.protocol.cluster.DecisionStore;
import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.cluster.Role;
import io.raceproof.protocol.finding.Decision;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingQuery;
import io.raceproof.protocol.io.Directories;
import io.raceproof.protocol.io.LoopbackPorts;
import io.raceproof.server.config.ConfigurationSource;
import io.raceproof.server.config.LocalCatalog;
import io.raceproof.server.rpc.ControlClient;
import io.raceproof.server.rpc.NodeClient;
import io.raceproof.server.security.TokenKind;
import io.raceproof.server.testing.FindingSeeder;
import io.raceproof.server.testing.TestNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups whose log the running controllers cannot continue. */
class RestoreTest {
  @TempDir Path directory;
  private final NodeClient client = new NodeClient(null, TokenKind.PEER);
  private final Map<Voter, Node> nodes = new HashMap<>();
  private List<Voter> voters = List.of();
  private FindingSeeder seeder;
  private DecisionStore decisions;

  @AfterEach
  void stopNodes() {
    nodes.values().forEach(Node::close);
    nodes.clear();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreAfterAnEmptyStartKeepsTheRecordsOfBothHistories(boolean withSnapshot)
      throws IOException {
    createBackup(withSnapshot);
    voters.forEach(voter -> Directories.deleteTree(directory.resolve(voter.id())));
    startNodes();
    seeder.addReport("cart:2");
    decideAnomaly("quota:2", Decision.BUG);

    for (Voter voter : voters) {
      nodes.remove(voter).close();
      restoreBackup(voter);
      startNode(voter);
      awaitReadiness(voter);

      assertThat(describeFindings())
          .containsExactlyInAnyOrder(
              "stock:1 CONFIRMED",
              "seats:1 BENIGN",
              "queued:1 PENDING",
              "cart:2 CONFIRMED",
              "quota:2 CONFIRMED");
    }
  }

  @Test
  void backupOpensUnderOtherIds() throws IOException {
    createBackup(/* withSnapshot= */ true);
    createVoters("renamed");
    for (Voter voter : voters) {
      restoreBackup(voter);
    }

    startNodes();

    assertThat(describeFindings())
        .containsExactlyInAnyOrder("stock:1 CONFIRMED", "seats:1 BENIGN", "queued:1 PENDING");
    for (Finding finding : listFindings()) {
      if (finding.outcomeId() != null) {
        assertThat(seeder.store.getBundle(finding.id()).candidate().traces()).isNotEmpty();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"1, true", "1, false", "2, false"})
  void backupFromBeforeAReplacementStartsOnAllListedControllers(
      int remainingCount, boolean overridesRecovery) throws IOException {
    createBackup(/* withSnapshot= */ true);
    List<Voter> remaining = List.copyOf(voters.subList(0, remainingCount));
    createVoters("added");
    for (int index = 0; index < remainingCount; index++) {
      voters.set(index, remaining.get(index));
    }
    createClients();
    for (Voter voter : voters) {
      restoreBackup(voter);
    }
    for (Voter voter : voters) {
      startNode(voter);
    }

    for (Voter voter : overridesRecovery ? voters : List.<Voter>of()) {
      client.sendRequest(
          voter.address(),
          NodeClient.Request.post(
              "/api/v1/controller/override-recovery", new byte[0], TestNode.TIMEOUT));
    }

    voters.forEach(this::awaitReadiness);
    assertThat(describeFindings())
        .containsExactlyInAnyOrder("stock:1 CONFIRMED", "seats:1 BENIGN", "queued:1 PENDING");
  }

  /** Leaves all nodes stopped. */
  private void createBackup(boolean withSnapshot) throws IOException {
    createVoters("node");
    startNodes();
    seeder.addReport("stock:1");
    decideAnomaly("seats:1", Decision.ACCEPTABLE);
    seeder.addCandidate("queued:1");
    // A restart makes the copied node catch up, and each stop takes a snapshot.
    nodes.remove(voters.get(0)).close();
    startNode(voters.get(0));
    awaitReadiness(voters.get(0));
    stopNodes();
    copyFiles(directory.resolve(voters.get(0).id()), directory.resolve("backup"), withSnapshot);
  }

  private void restoreBackup(Voter voter) throws IOException {
    Path target = directory.resolve(voter.id());
    if (Files.exists(target)) {
      Directories.deleteTree(target);
    }
    copyFiles(directory.resolve("backup"), target, /* withSnapshot= */ true);
  }

  private static void copyFiles(Path source, Path target, boolean withSnapshot) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        if (withSnapshot || !path.getFileName().toString().startsWith("snapshot.")) {
          Files.copy(path, target.resolve(source.relativize(path)));
        }
      }
    }
  }

  private void decideAnomaly(String key, Decision decision) throws IOException {
    decisions.decideOutcome(seeder.addAnomaly(key, "overdrawn").outcomeId(), decision, "");
  }

  private List<Finding> listFindings() throws IOException {
    return seeder.store.listFindings(FindingQuery.ofState(null)).findings();
  }

  private List<String> describeFindings() throws IOException {
    return listFindings().stream()
        .map(finding -> finding.resources().get(0) + " " + finding.state())
        .toList();
  }

  private void createVoters(String prefix) throws IOException {
    voters = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      voters.add(new Voter(prefix + index, "http://127.0.0.1:" + LoopbackPorts.findFreePort()));
    }
    createClients();
  }

  private void createClients() {
    List<String> urls = voters.stream().map(Voter::address).toList();
    seeder = new FindingSeeder(null, urls.toArray(String[]::new));
    decisions =
        new ControlClient(client, urls, null).createProxy(DecisionStore.class, TestNode.TIMEOUT);
  }

  private void startNodes() throws IOException {
    for (Voter voter : voters) {
      startNode(voter);
    }
    voters.forEach(this::awaitReadiness);
  }

  private void startNode(Voter voter) throws IOException {
    int port = URI.create(voter.address()).getPort();
    nodes.put(
        voter,
        Node.start(
            new NodeOptions(
                new Member(voter.id(), 1, Set.of(Role.CONTROLLER), voter.id(), voter.address(), ""),
                new NodeOptions.Network(InetAddress.getLoopbackAddress(), port, 0, null),
                voters,
                directory.resolve(voter.id()),
                CollectorSettings.DEFAULT,
                null),
            new ConfigurationSource(
                Files.writeString(directory.resolve(voter.id() + ".yaml"), "services: {}\n"),
                new LocalCatalog(directory.resolve("catalog")))));
  }

  private void awaitReadiness(Voter voter) {
    NodeClient.Request request = NodeClient.Request.get("/readyz", TestNode.TIMEOUT);
    await()
        .atMost(TestNode.TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(() -> client.sendRequest(voter.address(), request));
  }
}
