package io.raceproof.protocol.cluster;

import io.raceproof.protocol.finding.Bundle;
import io.raceproof.protocol.finding.FindingDetail;
import io.raceproof.protocol.finding.FindingPage;
import io.raceproof.protocol.finding.FindingQuery;
import java.io.IOException;

/** The controller's interface for findings. Calls block and may be retried. */
public interface FindingStore {
  FindingPage listFindings(FindingQuery query) throws IOException;

  /** Throws {@link java.util.NoSuchElementException} if no finding has or had the id. */
  FindingDetail getFinding(String id) throws IOException;

  /** Throws {@link IllegalArgumentException} if the finding has no proof. */
  Bundle getBundle(String id) throws IOException;

  /** Deletes a finding with its traces and proofs. Throws as {@link #getFinding} does. */
  void deleteFinding(String id) throws IOException;

  /**
   * Like {@link #deleteFinding}, but succeeds if a call with the same arguments has deleted the
   * finding. A leader of an earlier release throws {@link java.util.NoSuchElementException}.
   */
  void deleteFindingOnce(String id, String requestId) throws IOException;

  /**
   * Queues the kept candidates or the bundles of a finding. Throws {@link IllegalArgumentException}
   * if it has none.
   */
  void retryFinding(String id) throws IOException;
}
