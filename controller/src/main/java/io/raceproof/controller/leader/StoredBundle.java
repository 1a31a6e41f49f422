package io.raceproof.controller.leader;

import io.raceproof.controller.state.Report;
import io.raceproof.protocol.finding.Bundle;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.json.CompressedJson;
import io.raceproof.protocol.witness.Candidate;
import java.io.IOException;

/** A report as read under the state's lock. Its blobs are read afterwards, without the lock. */
record StoredBundle(Finding finding, Report.ProofSummary summary) {
  Proof readProof(StateAccess access) throws IOException {
    return CompressedJson.decodeValue(access.readBlob(summary.proof()), Proof.class);
  }

  Bundle readBundle(StateAccess access) throws IOException {
    return new Bundle(
        finding,
        CompressedJson.decodeValue(access.readBlob(summary.candidate()), Candidate.class),
        readProof(access));
  }
}
