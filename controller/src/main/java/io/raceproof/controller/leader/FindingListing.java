package io.raceproof.controller.leader;

import io.raceproof.protocol.finding.Finding;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * All findings in the order of a list. Describing one costs far more than filtering it, so queries
 * share a recent listing once there are many. Thread-safe.
 */
final class FindingListing {
  static final int MIN_SHARED_FINDING_COUNT = 5000;
  static final Duration MAX_AGE = Duration.ofSeconds(5);

  interface Source {
    List<Finding> listSorted() throws IOException;
  }

  record Snapshot(
      List<Finding> findings, Set<String> services, Instant createdAt, List<Object> version) {}

  private final InstantSource clock;
  private final Source source;
  private volatile Snapshot last = new Snapshot(List.of(), Set.of(), Instant.EPOCH, List.of());

  FindingListing(InstantSource clock, Source source) {
    this.clock = clock;
    this.source = source;
  }

  /** {@code version} changes with everything that a user expects to see at once. */
  Snapshot obtainSnapshot(List<Object> version) throws IOException {
    if (last.findings.size() < MIN_SHARED_FINDING_COUNT) {
      return createSnapshot(version);
    }
    synchronized (this) {
      Snapshot known = last;
      boolean recent =
          Duration.between(known.createdAt, clock.instant()).abs().compareTo(MAX_AGE) < 0;
      return recent && known.version.equals(version) ? known : createSnapshot(version);
    }
  }

  private Snapshot createSnapshot(List<Object> version) throws IOException {
    List<Finding> findings = source.listSorted();
    Set<String> services =
        findings.stream()
            .flatMap(finding -> finding.services().stream())
            .collect(Collectors.toSet());
    Snapshot snapshot = new Snapshot(findings, services, clock.instant(), version);
    last = snapshot;
    return snapshot;
  }
}
