package io.raceproof.protocol.cluster;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.finding.Assessment;
import io.raceproof.protocol.finding.Bundle;
import io.raceproof.protocol.finding.Decision;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.finding.Reporting;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.json.CompressedJson;
import io.raceproof.protocol.witness.Candidate;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * A candidate leased to one sandbox worker.
 *
 * @param compressedCandidate see {@link PackedCandidate#compressed}
 * @param bundle if not null, the job reruns this bundle on the catalog's current builds
 * @param deployedDigests for a kept candidate, the builds that production now runs, by service
 * @param pinnedBuilds builds that production still runs. An origin with one of them keeps it,
 *     whatever {@code bundle} and {@code deployedDigests} say
 * @param reportedProofs the hashes of the proofs that the controller would not store again
 * @param sharedLengthLimits for some of {@code reportedProofs}: the controller does store such a
 *     proof if its {@link ReplayInputs#sharedLength} is below this
 * @param acceptedOutcomeIds the outcomes that their owners have accepted
 * @param downtimes by service, how long it has had no instance; a service that ended long ago is
 *     absent. Null if unknown, as from a controller of an earlier release
 * @param acceptsAnomalies false before state format 4, which reports every proof that it gets
 * @param laterCalls what the leader has found of the calls that may offset the candidate's effects
 */
public record ReplayJob(
    long jobId,
    Bytes compressedCandidate,
    @Nullable Bundle bundle,
    Map<String, String> deployedDigests,
    List<DeployedBuild> pinnedBuilds,
    List<Long> reportedProofs,
    Map<Long, Integer> sharedLengthLimits,
    List<String> acceptedOutcomeIds,
    @Nullable Map<String, Duration> downtimes,
    boolean acceptsAnomalies,
    List<LaterCalls> laterCalls) {
  /** A controller of format 4 replays each candidate again whose verdict has this remedy. */
  public static final String UPGRADE_REMEDY =
      "upgrade the controllers, which then list it as an anomaly";

  public ReplayJob {
    sharedLengthLimits = Objects.requireNonNullElse(sharedLengthLimits, Map.of());
    acceptedOutcomeIds = Objects.requireNonNullElse(acceptedOutcomeIds, List.of());
    pinnedBuilds = Objects.requireNonNullElse(pinnedBuilds, List.of());
    reportedProofs = Objects.requireNonNullElse(reportedProofs, List.of());
    laterCalls = Objects.requireNonNullElse(laterCalls, List.of());
  }

  public ReplayJob(long jobId, Bytes compressedCandidate, @Nullable Bundle bundle) {
    this(
        jobId,
        compressedCandidate,
        bundle,
        Map.of(),
        List.of(),
        List.of(),
        Map.of(),
        List.of(),
        null,
        true,
        List.of());
  }

  /** Whether {@code jobId} is that of {@link CandidateSink#submitSpeculativeCandidate}. */
  public static boolean isSpeculativeId(long jobId) {
    return jobId < 0;
  }

  /** Returns {@code verdict}, or an inconclusive one if the controller would report an anomaly. */
  public Verdict restrictVerdict(Verdict verdict, Reporting reporting) {
    Assessment assessment =
        verdict instanceof Verdict.Reproduced reproduced ? reproduced.proof().assessment() : null;
    return acceptsAnomalies
            || bundle != null
            || reporting.deriveState(assessment, Decision.UNDECIDED) == FindingState.CONFIRMED
        ? verdict
        : new Verdict.Inconclusive(Objects.requireNonNull(assessment).question(), UPGRADE_REMEDY);
  }

  /** Whether {@code example} is a job of a service that has not run within {@code maxStaleness}. */
  public boolean isStoppedJob(Trace example, Duration maxStaleness) {
    return downtimes != null
        && example
            .findRootEntry()
            .filter(root -> root.operation().protocol() == Protocol.JOB)
            .filter(
                root ->
                    downtimes
                            .getOrDefault(root.origin().service(), ChronoUnit.FOREVER.getDuration())
                            .compareTo(maxStaleness)
                        > 0)
            .isPresent();
  }

  /** Lists the {@link #reportedProofs} that hold for a candidate with {@code sharedLength}. */
  public List<Long> listRedundantProofs(OptionalInt sharedLength) {
    return reportedProofs.stream()
        .filter(
            hash ->
                sharedLength.orElse(Integer.MAX_VALUE) >= sharedLengthLimits.getOrDefault(hash, 0))
        .toList();
  }

  /** Returns the candidate as it was recorded. */
  public Candidate decodeRecording() {
    return CompressedJson.decodeValue(compressedCandidate.unwrap(), Candidate.class);
  }

  public Candidate decodeCandidate() {
    return decodeRecording()
        .withBuildDigests(
            deployedDigests, origin -> pinnedBuilds.contains(DeployedBuild.of(origin)));
  }
}
