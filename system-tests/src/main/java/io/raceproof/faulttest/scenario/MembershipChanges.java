package io.raceproof.faulttest.scenario;

import io.raceproof.faulttest.cluster.NodeProcess;
import io.raceproof.faulttest.cluster.TestCluster;
import io.raceproof.faulttest.history.Recorder;
import io.raceproof.server.rpc.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Adds, drains and removes collectors by the steps of docs/operations.md. Each method returns
 * whether its steps succeeded in time.
 */
record MembershipChanges(TestCluster cluster, Recorder recorder, CopyCounter copies) {
  boolean addSpare() throws IOException {
    NodeProcess spare = cluster.getSpare();
    spare.startIfStopped();
    return Polling.waitUntil(TestCluster.RECOVERY_TIMEOUT, () -> cluster.isReady(spare));
  }

  /** Also erases the spare's disk. */
  boolean removeSpare() throws IOException {
    NodeProcess spare = cluster.getSpare();
    // An overlapping power loss may have stopped it.
    if (!addSpare() || !drainCollector(spare)) {
      return false;
    }
    spare.terminateProcess();
    spare.getDisk().eraseData();
    return cluster.runNodesCommand("remove", spare);
  }

  /** Drains {@code node} on another thread, so that other faults can interrupt the drain. */
  CompletableFuture<Boolean> startDrain(NodeProcess node) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return drainCollector(node);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        task -> new Thread(task, "drain").start());
  }

  /**
   * As soon as the drain ends, counts the other collectors' copies of the latest batches before its
   * start and its end.
   */
  private boolean drainCollector(NodeProcess node) throws IOException {
    List<Recorder.Acknowledgement> earlier = recorder.listRecentAcknowledgements();
    if (!cluster.runNodesCommand("drain", node)) {
      return false;
    }
    copies.countCopies(
        Stream.concat(earlier.stream(), recorder.listRecentAcknowledgements().stream())
            .distinct()
            .toList(),
        cluster.getCollectors().stream().filter(other -> !other.equals(node)).toList());
    return true;
  }
}
