package io.raceproof.controller.blob;

import io.raceproof.controller.raft.Voter;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * The blobs that this controller has read for the latest change of voters. An attempt that follows
 * a timeout or a leader change continues with the others. Thread-safe.
 */
final class VerificationProgress {
  private static final int MAX_IDLE_SCAN_COUNT = 180;

  private List<Voter> targets = List.of();
  private Set<BlobId> verifiedIds = ConcurrentHashMap.newKeySet();
  private int idleScanCount;

  /** {@code changeTargets}, the voters that must hold the blobs, identifies the change. */
  void verifyRemaining(
      List<Voter> changeTargets, Collection<BlobId> ids, Consumer<BlobId> verifier) {
    Set<BlobId> completedIds = resumeChange(changeTargets);
    for (BlobId id : ids) {
      if (!completedIds.contains(id)) {
        verifier.accept(id);
        completedIds.add(id);
        markActive();
      }
    }
  }

  /** Forgets the progress of a change that is no longer attempted. */
  synchronized void countScan() {
    if (++idleScanCount == MAX_IDLE_SCAN_COUNT) {
      verifiedIds = ConcurrentHashMap.newKeySet();
    }
  }

  private synchronized Set<BlobId> resumeChange(List<Voter> changeTargets) {
    if (changeTargets.isEmpty() || !changeTargets.equals(targets)) {
      targets = List.copyOf(changeTargets);
      verifiedIds = ConcurrentHashMap.newKeySet();
    }
    markActive();
    return verifiedIds;
  }

  private synchronized void markActive() {
    idleScanCount = 0;
  }
}
