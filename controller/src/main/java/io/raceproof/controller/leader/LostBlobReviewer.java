package io.raceproof.controller.leader;

import io.raceproof.controller.blob.BlobId;
import io.raceproof.controller.blob.BlobStore;
import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.Job;
import io.raceproof.controller.state.Report;
import io.raceproof.controller.state.StateCommand;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Commits the loss of blobs that no controller holds, and the return of a report's proof. */
final class LostBlobReviewer {
  private static final int MAX_IDS_PER_COMMAND = 10_000;
  private static final int MAX_NAMED_REPORT_COUNT = 10;

  private final StateAccess access;
  private final BlobStore blobs;

  LostBlobReviewer(StateAccess access, BlobStore blobs) {
    this.access = access;
    this.blobs = blobs;
  }

  /** The caller holds the state's lock. */
  static List<String> listAlerts(ControllerState state) {
    List<String> ids =
        state.getReports().listReports().stream()
            .filter(report -> report.isProofLost() && report.isOpen())
            .map(Report::getGroupId)
            .distinct()
            .toList();
    return ids.isEmpty()
        ? List.of()
        : List.of(
            "No controller holds the proof of %s%s. Each is proven again when its race recurs; or restore the blob files, or run `raceproof delete`."
                .formatted(
                    ids.stream().limit(MAX_NAMED_REPORT_COUNT).collect(Collectors.joining(", ")),
                    ids.size() > MAX_NAMED_REPORT_COUNT
                        ? " and " + (ids.size() - MAX_NAMED_REPORT_COUNT) + " more reports"
                        : ""));
  }

  void reviewBlobs() throws IOException {
    Set<BlobId> lostIds = new HashSet<>(blobs.getLostBlobs());
    lostIds.removeIf(blobs::isVerified);
    Optional<StateCommand> command = access.callLocked(state -> findUpdate(state, lostIds));
    if (command.isPresent()) {
      access.commitCommand(command.get());
    }
  }

  private Optional<StateCommand> findUpdate(ControllerState state, Set<BlobId> lostIds) {
    if (!state.hasFormat(3)) {
      return Optional.empty();
    }
    List<String> restoredReportIds = new ArrayList<>();
    Set<BlobId> unhandledIds = new HashSet<>(lostIds);
    List<BlobId> neededIds = new ArrayList<>();
    boolean hasFutileRerun = false;
    for (Report report : state.getReports().listReports()) {
      List<BlobId> ids = List.of(report.getProof().candidate(), report.getProof().proof());
      if (!report.isProofLost()) {
        ids.stream().filter(lostIds::contains).forEach(neededIds::add);
      } else if (ids.stream().allMatch(blobs::isVerified)) {
        restoredReportIds.add(report.getId());
      } else {
        ids.forEach(unhandledIds::remove);
        hasFutileRerun |= !state.getJobs().listGroupJobs(report.getId()).isEmpty();
      }
    }
    if (!lostIds.isEmpty()) {
      state.getJobs().listJobs().stream()
          .map(Job::candidate)
          .filter(lostIds::contains)
          .forEach(neededIds::add);
    }
    List<BlobId> reportedIds =
        Stream.concat(neededIds.stream(), unhandledIds.stream())
            .distinct()
            .limit(MAX_IDS_PER_COMMAND)
            .toList();
    return reportedIds.isEmpty() && restoredReportIds.isEmpty() && !hasFutileRerun
        ? Optional.empty()
        : Optional.of(
            new StateCommand.UpdateLostBlobs(reportedIds, restoredReportIds, access.getTime()));
  }
}
