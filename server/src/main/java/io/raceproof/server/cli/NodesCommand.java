package io.raceproof.server.cli;

import io.raceproof.protocol.status.NodeStatus;
import io.raceproof.server.rpc.Polling;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "nodes",
    description = "Drains, removes, promotes or recovers nodes. `status` lists them.")
final class NodesCommand {
  private static final String ID_DESCRIPTION = "The node's id.";

  /** A change of the voters copies and verifies every blob. A repeated command resumes the copy. */
  private static final Duration COPY_TIMEOUT = Duration.ofMinutes(10);

  private static final long STATUS_INTERVAL_MILLIS = 500;

  @Command(
      name = "drain",
      description = "Moves a collector's work to the others, and returns once it can be stopped.")
  void drainNode(
      @Parameters(paramLabel = "ID", description = ID_DESCRIPTION) String id,
      @Option(
              names = "--timeout-seconds",
              paramLabel = "S",
              defaultValue = "300",
              description = "Default: ${DEFAULT-VALUE}.")
          int timeoutSeconds,
      @Mixin ApiOptions api)
      throws IOException {
    api.sendRequest("POST", getPath(id) + "/drain" + api.fetchRevisionQuery(), null);
    Terminal.printProgress("draining " + id);
    AtomicReference<String> problem = new AtomicReference<>();
    if (!Polling.waitUntil(
        Duration.ofSeconds(timeoutSeconds),
        () -> {
          Polling.sleepMillis(STATUS_INTERVAL_MILLIS);
          problem.set(findDrainProblem(id, api).orElse(null));
          return problem.get() == null;
        })) {
      throw new IOException(problem.get() + " after " + timeoutSeconds + " s");
    }
    Terminal.printText(id + " is drained and can be stopped.");
  }

  @Command(name = "undrain", description = "Returns a drained collector to service.")
  void undrainNode(
      @Parameters(paramLabel = "ID", description = ID_DESCRIPTION) String id, @Mixin ApiOptions api)
      throws IOException {
    api.sendRequest("DELETE", getPath(id) + "/drain" + api.fetchRevisionQuery(), null);
    Terminal.printText(id + " is in service.");
  }

  @Command(
      name = "remove",
      description = "Forgets a stopped node. A controller also loses its vote.")
  void removeNode(
      @Parameters(paramLabel = "ID", description = ID_DESCRIPTION) String id, @Mixin ApiOptions api)
      throws IOException {
    boolean listed = api.fetchStatus().findNode(id).isPresent();
    try {
      api.sendRequest("DELETE", getPath(id) + api.fetchRevisionQuery(), null, COPY_TIMEOUT);
    } catch (NoSuchElementException e) {
      // An attempt at another address may have removed a listed node, and lost its response.
      if (!listed || api.fetchStatus().findNode(id).isPresent()) {
        throw e;
      }
    }
    Terminal.printText(id + " is removed.");
  }

  @Command(
      name = "promote",
      description =
          "Gives a vote to a running controller that its own --controllers does not list.")
  void promoteNode(
      @Parameters(paramLabel = "ID", description = ID_DESCRIPTION) String id, @Mixin ApiOptions api)
      throws IOException {
    api.sendRequest(
        "POST", getPath(id) + "/promote" + api.fetchRevisionQuery(), null, COPY_TIMEOUT);
    Terminal.printText(id + " is a voting controller.");
  }

  @Command(
      name = "recover",
      description =
          "Shows the Raft state of the controller at --api, or overrides its wait for missing controllers.")
  void recoverController(
      @Option(
              names = "--accept-data-loss",
              description =
                  "Continue from the reachable controllers' logs. Findings that only a missing controller holds are lost.")
          boolean acceptDataLoss,
      @Mixin ApiOptions api)
      throws IOException {
    if (api.addresses.size() != 1) {
      throw new IllegalArgumentException("--api must name the one controller to recover");
    }
    if (acceptDataLoss) {
      api.sendRequest("POST", "controller/override-recovery", null);
    }
    Terminal.printBytes(api.fetchResource("controller"));
  }

  /** The drain continues through an election, so a failed request does not end the wait. */
  private static Optional<String> findDrainProblem(String id, ApiOptions api)
      throws InterruptedIOException {
    try {
      return api.fetchStatus()
              .findNode(id)
              .filter(node -> node.state() == NodeStatus.State.DRAINED)
              .isPresent()
          ? Optional.empty()
          : Optional.of(id + " is still draining");
    } catch (InterruptedIOException e) {
      throw e;
    } catch (IOException e) {
      return Optional.of(e.getMessage() + "; the state of " + id + " is unknown");
    }
  }

  private static String getPath(String id) {
    return "nodes/" + ApiOptions.encodeSegment(id);
  }
}
