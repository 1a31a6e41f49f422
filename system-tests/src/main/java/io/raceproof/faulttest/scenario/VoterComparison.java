package io.raceproof.faulttest.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import io.raceproof.controller.blob.BlobDirectory;
import io.raceproof.controller.raft.ForeignLog;
import io.raceproof.controller.raft.VoterStatus;
import io.raceproof.controller.state.ControllerState;
import io.raceproof.faulttest.check.Violation;
import io.raceproof.faulttest.cluster.Endpoints;
import io.raceproof.faulttest.cluster.NodeProcess;
import io.raceproof.faulttest.cluster.TestCluster;
import io.raceproof.faulttest.load.ClusterObserver;
import io.raceproof.protocol.json.Json;
import io.raceproof.server.rpc.NodeClient;
import io.raceproof.server.rpc.Polling;
import io.raceproof.server.security.TokenKind;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Rebuilds each running controller's state from its own disk, at one log index, and compares them.
 * The API cannot show a difference, because the leader gives its answers.
 */
record VoterComparison(TestCluster cluster) {
  /** A snapshot's format version and length precede its JSON. */
  private static final int SNAPSHOT_HEADER_BYTES = 1 + Integer.BYTES;

  /** {@code occasion} names the preceding step in the messages. */
  List<Violation> compareVoters(String occasion) throws IOException {
    List<JsonNode> states = new ArrayList<>();
    if (!Polling.waitUntil(TestCluster.RECOVERY_TIMEOUT, () -> tryLoadStates(states))) {
      return List.of(
          Violation.Rule.VOTERS_AGREE.createViolation(
              "the voters' logs reached no common index after " + occasion));
    }
    List<Violation> violations = new ArrayList<>();
    List<NodeProcess> voters = cluster.listControllers();
    for (int index = 1; index < states.size(); index++) {
      for (Map.Entry<String, JsonNode> table : states.get(0).properties()) {
        if (!table.getValue().equals(states.get(index).get(table.getKey()))) {
          violations.add(
              Violation.Rule.VOTERS_AGREE.createViolation(
                  "%s and %s differ in '%s' after %s"
                      .formatted(
                          voters.get(0).getId(),
                          voters.get(index).getId(),
                          table.getKey(),
                          occasion)));
        }
      }
    }
    return violations;
  }

  /** Fails if a voter is down, or takes a snapshot meanwhile. */
  private boolean tryLoadStates(List<JsonNode> states) {
    states.clear();
    try {
      List<VoterStatus> statuses = new ArrayList<>();
      for (NodeProcess voter : cluster.listControllers()) {
        statuses.add(fetchStatus(voter));
      }
      long term = statuses.get(0).term();
      if (statuses.stream().anyMatch(status -> status.lastEntry().term() != term)) {
        return false;
      }
      long commonIndex =
          statuses.stream().mapToLong(status -> status.lastEntry().index()).min().orElseThrow();
      for (NodeProcess voter : cluster.listControllers()) {
        states.add(loadState(voter, commonIndex));
      }
      return true;
    } catch (IOException changed) {
      Progress.printLine("cannot compare the voters yet: " + changed.getMessage());
      return false;
    }
  }

  private VoterStatus fetchStatus(NodeProcess voter) throws IOException {
    return Json.decodeValue(
        new NodeClient(cluster.getEndpoints().credentials(), TokenKind.READER)
            .sendRequest(
                Endpoints.formatApiUrl(voter.getAddress()),
                NodeClient.Request.get("/api/v1/controller", ClusterObserver.REQUEST_TIMEOUT)),
        VoterStatus.class);
  }

  private static JsonNode loadState(NodeProcess voter, long logIndex) throws IOException {
    Path logDirectory = voter.getDisk().getControllerDirectory().resolve("raft");
    ControllerState state =
        new ControllerState(new BlobDirectory(voter.getDisk().root().resolve("unused-blobs")));
    long loadedIndex = ForeignLog.loadState(logDirectory, state, logIndex);
    if (loadedIndex != logIndex) {
      throw new IOException(voter.getId() + " is at index " + loadedIndex + ", not " + logIndex);
    }
    ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
    state.writeSnapshot(snapshot, () -> {});
    return Json.MAPPER.readTree(
        snapshot.toByteArray(), SNAPSHOT_HEADER_BYTES, snapshot.size() - SNAPSHOT_HEADER_BYTES);
  }
}
