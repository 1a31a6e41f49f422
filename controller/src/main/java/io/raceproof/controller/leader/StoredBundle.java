package io.raceproof.controller.leader;

import io.raceproof.controller.blob.BlobId;
import io.raceproof.controller.state.Report;
import io.raceproof.protocol.concurrent.ConcurrencyLimit;
import io.raceproof.protocol.finding.Bundle;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.json.CompressedJson;
import io.raceproof.protocol.witness.Candidate;
import java.io.IOException;

/** A report as read under the state's lock. Its blobs are read afterwards, without the lock. */
record StoredBundle(Finding finding, Report.ProofSummary summary, boolean hasBundle) {
  /** Shared by all terms, as the heap is. */
  private static final ConcurrencyLimit READS = new ConcurrencyLimit("reads of proofs", 2);

  StoredBundle(Finding finding, Report report) {
    this(finding, report.getProof(), report.hasBundle());
  }

  /** A worker is inside the cluster, so it may read the unminimized proof of a preview. */
  static StoredBundle forRerun(Finding finding, Report report) {
    return new StoredBundle(finding, report.getProof(), !report.isProofLost());
  }

  Candidate readCandidate(StateAccess access) throws IOException {
    return readValue(access, summary.candidate(), Candidate.class);
  }

  Proof readProof(StateAccess access) throws IOException {
    return readValue(access, summary.proof(), Proof.class);
  }

  Bundle readBundle(StateAccess access) throws IOException {
    if (!hasBundle) {
      throw new IllegalArgumentException(
          "no controller holds a minimized proof of finding "
              + finding.id()
              + "; it has a bundle once its race recurs or its running replay ends");
    }
    return new Bundle(
        finding,
        readCandidate(access),
        readProof(access),
        access.callLocked(
            state ->
                summary.services().stream()
                    .filter(state.getRoster()::hasSeveralInstances)
                    .toList()));
  }

  static <T> T readValue(StateAccess access, BlobId id, Class<T> type) throws IOException {
    return READS.runCall(() -> CompressedJson.decodeValue(access.readBlob(id), type));
  }
}
