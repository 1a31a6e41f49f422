package io.raceproof.controller.state;

import io.raceproof.controller.blob.BlobId;
import io.raceproof.protocol.finding.Diagnosis;
import io.raceproof.protocol.finding.Evidence;
import io.raceproof.protocol.finding.Proof;
import java.util.List;

/** A proof's blob, and the part of the proof that the state needs. */
public record StoredProof(
    BlobId id, Diagnosis diagnosis, Evidence evidence, List<String> services) {
  public static StoredProof of(BlobId id, Proof proof) {
    return new StoredProof(id, proof.diagnosis(), proof.evidence(), proof.listServices());
  }
}
