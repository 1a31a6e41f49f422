package io.raceproof.controller.leader;

import io.raceproof.controller.state.BlobStore;
import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.Report;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.finding.Bundle;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.json.CompressedJson;
import io.raceproof.protocol.witness.Candidate;
import java.io.IOException;

/** A report's blobs: read under the state's monitor, and decompressed outside it. */
record StoredBundle(Finding finding, Bytes candidate, Bytes proof) {
  static StoredBundle readReport(ControllerState state, Report report, Finding finding)
      throws IOException {
    long blobId = report.getProof().blobId();
    return new StoredBundle(
        finding,
        Bytes.wrap(state.getBlobs().readBlob(BlobStore.Kind.CANDIDATE, blobId)),
        Bytes.wrap(state.getBlobs().readBlob(BlobStore.Kind.PROOF, blobId)));
  }

  Proof decodeProof() {
    return CompressedJson.decodeValue(proof.unwrap(), Proof.class);
  }

  Bundle decodeBundle() {
    return new Bundle(
        finding, CompressedJson.decodeValue(candidate.unwrap(), Candidate.class), decodeProof());
  }
}
