package io.raceproof.protocol.cluster;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.finding.Bundle;
import io.raceproof.protocol.json.CompressedJson;
import io.raceproof.protocol.witness.Candidate;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A candidate leased to one sandbox worker.
 *
 * @param compressedCandidate see {@link PackedCandidate#compressed}
 * @param bundle if not null, the job reruns this bundle on the catalog's current builds
 * @param deployedDigests for a kept candidate, the builds that production now runs, by service
 * @param reportedProofs the hashes of the proofs that the controller would not store again
 */
public record ReplayJob(
    long jobId,
    Bytes compressedCandidate,
    @Nullable Bundle bundle,
    Map<String, String> deployedDigests,
    List<Long> reportedProofs) {

  public ReplayJob {
    reportedProofs = Objects.requireNonNullElse(reportedProofs, List.of());
  }

  public ReplayJob(long jobId, Bytes compressedCandidate, @Nullable Bundle bundle) {
    this(jobId, compressedCandidate, bundle, Map.of(), List.of());
  }

  public Candidate decodeCandidate() {
    return CompressedJson.decodeValue(compressedCandidate.unwrap(), Candidate.class)
        .withBuildDigests(deployedDigests);
  }
}
