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
import java.util.Set;
import java.util.stream.Stream;

/**
 * The root causes that have a report, each with its harm and the builds that showed it. Fresh
 * processes have reproduced them, and another proof only adds a signature to the report. Immutable.
 *
 * @param hashes newest first
 * @param acceptedOutcomeIds the outcomes that their owners have accepted
 */
public record ProvenCauses(List<Long> hashes, Set<String> acceptedOutcomeIds) {
  public static final ProvenCauses NONE = new ProvenCauses(List.of(), Set.of());

  private static final int MAX_CAUSE_COUNT = 512;

  public ProvenCauses withAccepted(List<String> outcomeIds) {
    return new ProvenCauses(hashes, Set.copyOf(outcomeIds));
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
    return !reported.outcomeKey().isSameOutcome(remainder) && isAccepted(remainder);
  }

  boolean isAccepted(OutcomeKey outcome) {
    return Stream.of(outcome, outcome.withoutTargets())
        .anyMatch(key -> acceptedOutcomeIds.contains(key.getId()));
  }

  public ProvenCauses withProof(Proof proof) {
    return new ProvenCauses(
        Stream.concat(hashCauses(proof.diagnosis(), proof.liveServices()), hashes.stream())
            .distinct()
            .limit(MAX_CAUSE_COUNT)
            .toList(),
        acceptedOutcomeIds);
  }

  /** Adds the hashes of one job's reported proofs. */
  public ProvenCauses withReportedProofs(List<Long> reportedProofs) {
    return new ProvenCauses(
        Stream.concat(hashes.stream(), reportedProofs.stream()).toList(), acceptedOutcomeIds);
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
