package io.raceproof.replay.proof;

import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.finding.Assessment;
import io.raceproof.protocol.finding.Diagnosis;
import io.raceproof.protocol.finding.OutcomeKey;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.image.BuildId;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * The root causes that have a report, each with its harm and the builds that showed it. Fresh
 * processes have reproduced them, and another proof only adds a signature to the report. Immutable.
 *
 * @param hashes newest first
 */
public record ProvenCauses(List<Long> hashes) {
  public static final ProvenCauses NONE = new ProvenCauses(List.of());

  private static final int MAX_CAUSE_COUNT = 512;

  /**
   * Returns what a rerun knows: the outcomes that need no further proof, as their owners accept
   * them.
   */
  public static ProvenCauses ofAccepted(List<String> outcomeIds) {
    return new ProvenCauses(outcomeIds.stream().map(Hashing::hashText).toList());
  }

  /**
   * Whether {@code found}, in a rerun of {@code earlier}, is another outcome than the reported one,
   * and accepted.
   */
  boolean isAcceptedRemainder(Proof earlier, Assessment found) {
    Assessment reported = earlier.assessment();
    if (reported == null) {
      return false;
    }
    OutcomeKey remainder = found.outcomeKey().withEndpoints(reported.outcomeKey().endpoints());
    return !remainder.equals(reported.outcomeKey())
        && hashes.contains(Hashing.hashText(remainder.getId()));
  }

  public ProvenCauses withProof(Proof proof) {
    return new ProvenCauses(
        Stream.concat(hashCauses(proof.diagnosis(), proof.liveServices()), hashes.stream())
            .distinct()
            .limit(MAX_CAUSE_COUNT)
            .toList());
  }

  /** Adds the hashes of one job's reported proofs. */
  public ProvenCauses withReportedProofs(List<Long> reportedProofs) {
    return new ProvenCauses(Stream.concat(hashes.stream(), reportedProofs.stream()).toList());
  }

  /** Whether the controller has an equivalent proof, and so will not store this one. */
  public boolean isReported(Proof proof) {
    return hashes.contains(proof.hashFinding());
  }

  boolean containsAll(Diagnosis diagnosis, Collection<Origin> origins) {
    return !diagnosis.rootCauses().isEmpty()
        && hashCauses(diagnosis, origins).allMatch(hashes::contains);
  }

  private static Stream<Long> hashCauses(Diagnosis diagnosis, Collection<Origin> origins) {
    List<String> digests =
        origins.stream()
            .map(origin -> BuildId.parse(origin.buildDigest()).classDigest())
            .distinct()
            .sorted()
            .toList();
    return diagnosis.rootCauses().stream()
        .map(cause -> Hashing.hashText(cause + " " + diagnosis.harm() + digests));
  }
}
