package io.raceproof.controller.raft;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The only voter of a group elects itself without any message, so the {@link RecoveryGate} cannot
 * stop it. If its log is a backup from before the group grew, it would lead a second cluster. This
 * check runs before Ratis opens such a log.
 */
final class SingleVoterCheck {
  private static final Logger LOG = LoggerFactory.getLogger(SingleVoterCheck.class);

  private static final long RETRY_MILLIS = 200;

  /** In election timeouts. */
  private static final int MAX_WAIT_FACTOR = 120;

  private SingleVoterCheck() {}

  /**
   * If the stored group has no other voter but the settings list some, asks those. Sets the log
   * aside if one knows a later group, and throws if one stays unreachable.
   */
  static void checkStoredGroup(RaftSettings settings, PeerTransport transport) throws IOException {
    List<Voter> unanswered = new ArrayList<>(settings.voters());
    Set<String> expectedIds = new FormerVoters(settings).listExpectedIds();
    unanswered.removeIf(voter -> !expectedIds.contains(voter.id()));
    LogPosition stored = findSingleVoterEntry(settings).orElse(null);
    long deadlineNanos = System.nanoTime() + MAX_WAIT_FACTOR * settings.electionTimeout().toNanos();
    while (stored != null && !unanswered.isEmpty()) {
      for (Voter voter : List.copyOf(unanswered)) {
        VoterStatus status;
        try {
          status = VoterStatus.fetchStatus(transport, voter.address());
        } catch (IOException e) {
          LOG.debug("Voter {} did not report its status", voter.id(), e);
          continue;
        }
        if (stored.isBehind(status.lastEntry())
            && status.voters().stream()
                .anyMatch(member -> !member.id().equals(settings.nodeId()))) {
          StorageRepair.setLogAside(
              settings.directory(), "it predates the group that " + voter.id() + " knows");
          return;
        }
        unanswered.remove(voter);
      }
      if (!unanswered.isEmpty()) {
        waitForRetry(settings, unanswered, deadlineNanos);
      }
    }
  }

  /** Returns the position of the stored configuration, if this node is its only voter. */
  private static Optional<LogPosition> findSingleVoterEntry(RaftSettings settings)
      throws IOException {
    Path file = StorageRepair.findFile(settings.directory(), "raft-meta.conf").orElse(null);
    if (file == null) {
      return Optional.empty();
    }
    LogEntryProto entry = LogEntryProto.parseFrom(Files.readAllBytes(file));
    RaftConfigurationProto group = entry.getConfigurationEntry();
    return group.getPeersCount() == 1
            && group.getOldPeersCount() == 0
            && group.getPeers(0).getId().toStringUtf8().equals(settings.nodeId())
        ? Optional.of(LogPosition.of(entry.getTerm(), entry.getIndex()))
        : Optional.empty();
  }

  private static void waitForRetry(
      RaftSettings settings, List<Voter> unanswered, long deadlineNanos) throws IOException {
    if (System.nanoTime() - deadlineNanos >= 0) {
      throw new IOException(
          "the log in %s has one voter and may be an old backup, but the listed controllers %s do not answer; start them, or remove them from this node's list"
              .formatted(settings.directory(), unanswered.stream().map(Voter::id).toList()));
    }
    try {
      Thread.sleep(RETRY_MILLIS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for the listed controllers");
    }
  }
}
