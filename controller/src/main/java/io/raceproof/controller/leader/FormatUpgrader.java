package io.raceproof.controller.leader;

import io.raceproof.controller.raft.Consensus;
import io.raceproof.controller.raft.PeerMethod;
import io.raceproof.controller.raft.PeerTransport;
import io.raceproof.controller.raft.Voter;
import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.StateCommand;
import io.raceproof.protocol.json.Json;
import java.io.IOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Enables the current state format once every voter supports it. One thread calls it. */
public final class FormatUpgrader {
  private static final Logger LOG = LoggerFactory.getLogger(FormatUpgrader.class);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

  private final Consensus consensus;
  private final ControllerState state;
  private final PeerTransport transport;
  private List<String> loggedIds = List.of();

  public FormatUpgrader(Consensus consensus, ControllerState state, PeerTransport transport) {
    this.consensus = consensus;
    this.state = state;
    this.transport = transport;
  }

  /** An unreachable voter delays the upgrade only if it has registered as a node. */
  public void upgradeIfSupported(List<Voter> voters) throws IOException {
    Set<String> registeredIds = new HashSet<>();
    consensus.awaitReadIndex();
    state.runLocked(
        () -> state.getMembership().listNodes().forEach(node -> registeredIds.add(node.id())));
    List<String> pendingIds =
        voters.stream()
            .filter(voter -> !voter.id().equals(consensus.getNodeId()))
            .filter(voter -> mayBeOutdated(voter, registeredIds.contains(voter.id())))
            .map(Voter::id)
            .toList();
    if (pendingIds.isEmpty()) {
      consensus.submitCommand(
          new StateCommand.UpgradeFormat(ControllerState.FORMAT_VERSION, consensus.getFirstTerm())
              .encode());
      LOG.info(
          "Upgraded the controller state to format version {}", ControllerState.FORMAT_VERSION);
    } else if (!pendingIds.equals(loggedIds)) {
      LOG.info(
          "Format version {} of the controller state waits until the voters {} run this release or are removed",
          ControllerState.FORMAT_VERSION,
          pendingIds);
    }
    loggedIds = pendingIds;
  }

  private boolean mayBeOutdated(Voter voter, boolean registered) {
    try {
      byte[] reply =
          transport.sendRequest(
              voter.address(), PeerMethod.GET_FORMAT_VERSION, new byte[0], REQUEST_TIMEOUT);
      return Json.decodeValue(reply, Integer.class) < ControllerState.FORMAT_VERSION;
    } catch (IOException e) {
      LOG.debug("Voter {} did not report its format version", voter.id(), e);
      return registered || !(e instanceof ConnectException);
    }
  }
}
