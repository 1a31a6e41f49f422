package io.raceproof.controller.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.raceproof.controller.blob.BlobId;
import io.raceproof.protocol.cluster.CollectorStatus;
import io.raceproof.protocol.cluster.Delivery;
import io.raceproof.protocol.cluster.EmitterProgress;
import io.raceproof.protocol.cluster.EmitterRegistration;
import io.raceproof.protocol.cluster.LaterCalls;
import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.cluster.ReplayInputs;
import io.raceproof.protocol.cluster.Retirement;
import io.raceproof.protocol.cluster.RosterEntry;
import io.raceproof.protocol.cluster.ServicePatterns;
import io.raceproof.protocol.finding.OutcomeDecision;
import io.raceproof.protocol.finding.ProofPreview;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.json.Json;
import io.raceproof.protocol.witness.ConflictSummary;
import io.raceproof.protocol.witness.Signature;
import io.raceproof.protocol.witness.Witness;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A change to the {@link ControllerState}. A command carries every clock reading that it needs, so
 * that all replicas compute the same state. Its stored form is a version byte followed by JSON.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "command")
@JsonSubTypes({
  @JsonSubTypes.Type(value = StateCommand.RegisterNode.class, name = "register_node"),
  @JsonSubTypes.Type(value = StateCommand.RemoveNode.class, name = "remove_node"),
  @JsonSubTypes.Type(value = StateCommand.AddCollector.class, name = "add_collector"),
  @JsonSubTypes.Type(value = StateCommand.ReadmitCollectors.class, name = "readmit_collectors"),
  @JsonSubTypes.Type(value = StateCommand.ExpireCollectors.class, name = "expire_collectors"),
  @JsonSubTypes.Type(value = StateCommand.SetDraining.class, name = "set_draining"),
  @JsonSubTypes.Type(value = StateCommand.UpdateRoster.class, name = "update_roster"),
  @JsonSubTypes.Type(value = StateCommand.SaveCoverage.class, name = "save_coverage"),
  @JsonSubTypes.Type(value = StateCommand.AddOccurrences.class, name = "add_occurrences"),
  @JsonSubTypes.Type(value = StateCommand.MarkIncomplete.class, name = "mark_incomplete"),
  @JsonSubTypes.Type(value = StateCommand.MarkReplaced.class, name = "mark_replaced"),
  @JsonSubTypes.Type(value = StateCommand.MarkUntested.class, name = "mark_untested"),
  @JsonSubTypes.Type(value = StateCommand.EnqueueCandidate.class, name = "enqueue_candidate"),
  @JsonSubTypes.Type(value = StateCommand.EnqueueReruns.class, name = "enqueue_reruns"),
  @JsonSubTypes.Type(value = StateCommand.EnqueueRetries.class, name = "enqueue_retries"),
  @JsonSubTypes.Type(value = StateCommand.CompleteJob.class, name = "complete_job"),
  @JsonSubTypes.Type(value = StateCommand.ConfirmJob.class, name = "confirm_job"),
  @JsonSubTypes.Type(value = StateCommand.PreviewReport.class, name = "preview_report"),
  @JsonSubTypes.Type(value = StateCommand.MarkLateEvidence.class, name = "mark_late_evidence"),
  @JsonSubTypes.Type(value = StateCommand.DeleteFinding.class, name = "delete_finding"),
  @JsonSubTypes.Type(value = StateCommand.UpdateLostBlobs.class, name = "update_lost_blobs"),
  @JsonSubTypes.Type(value = StateCommand.SetLinesHash.class, name = "set_lines_hash"),
  @JsonSubTypes.Type(value = StateCommand.ReplaceDelivery.class, name = "replace_delivery"),
  @JsonSubTypes.Type(value = StateCommand.DelayPosts.class, name = "delay_posts"),
  @JsonSubTypes.Type(value = StateCommand.SaveDecision.class, name = "save_decision"),
  @JsonSubTypes.Type(value = StateCommand.UpdateRechecks.class, name = "update_rechecks"),
  @JsonSubTypes.Type(value = StateCommand.ApplyOnce.class, name = "apply_once"),
  @JsonSubTypes.Type(value = StateCommand.MergeDecision.class, name = "merge_decision"),
  @JsonSubTypes.Type(value = StateCommand.MergeDeletion.class, name = "merge_deletion"),
  @JsonSubTypes.Type(value = StateCommand.MergeUndo.class, name = "merge_undo"),
  @JsonSubTypes.Type(value = StateCommand.MergeLaterCalls.class, name = "merge_later_calls"),
  @JsonSubTypes.Type(value = StateCommand.MergeProgress.class, name = "merge_progress"),
  @JsonSubTypes.Type(value = StateCommand.MergeReport.class, name = "merge_report"),
  @JsonSubTypes.Type(value = StateCommand.MergeSignature.class, name = "merge_signature"),
  @JsonSubTypes.Type(value = StateCommand.SaveLaterCalls.class, name = "save_later_calls"),
  @JsonSubTypes.Type(value = StateCommand.SaveLosses.class, name = "save_losses"),
  @JsonSubTypes.Type(value = StateCommand.ApplyBatch.class, name = "apply_batch"),
  @JsonSubTypes.Type(value = StateCommand.UpgradeFormat.class, name = "upgrade_format"),
  @JsonSubTypes.Type(value = StateCommand.MarkAnnounced.class, name = "mark_announced")
})
public sealed interface StateCommand {
  record RegisterNode(Member member) implements StateCommand {}

  record RemoveNode(String nodeId) implements StateCommand {}

  /**
   * The resulting map's epoch exceeds {@code knownEpoch}, the highest that the collector has seen.
   */
  record AddCollector(Member member, long knownEpoch, Instant at) implements StateCommand {}

  /** Returns former members to the map in one epoch. Needs format 5. */
  record ReadmitCollectors(List<Member> members, Instant at) implements StateCommand {}

  record ExpireCollectors(Set<Long> incarnations) implements StateCommand {}

  record SetDraining(String nodeId, boolean draining) implements StateCommand {}

  /**
   * The collectors of the map {@code mapEpoch} hold every example of the absent {@code nodeIds}.
   */
  record MarkReplaced(List<String> nodeIds, long mapEpoch) implements StateCommand {}

  record UpdateRoster(
      List<EmitterRegistration> registrations,
      List<Retirement> retirements,
      List<ProbeAnswer> answers,
      List<ServicePatterns> patterns,
      long clusterMicros)
      implements StateCommand {
    /** {@code clusterMicros} dates the return of retired emitters. It is 0 before format 4. */
    public UpdateRoster {
      answers = Objects.requireNonNullElse(answers, List.of());
    }

    public UpdateRoster(
        List<EmitterRegistration> registrations,
        List<Retirement> retirements,
        List<ProbeAnswer> answers,
        List<ServicePatterns> patterns) {
      this(registrations, retirements, answers, patterns, 0);
    }
  }

  /**
   * Saves the counts that must outlive their collector, emitter or leader, and purges the emitters
   * that were retired {@link RosterEntry#RETENTION} before {@code at}.
   *
   * @param seconds the totals of recently decided seconds; empty before version 5
   */
  record SaveCoverage(
      List<WindowCounts> windows,
      List<EmitterProgress> emitters,
      long shedClassCount,
      Instant at,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<CollectorStatus.WindowSecond> seconds)
      implements StateCommand {
    public SaveCoverage {
      seconds = Objects.requireNonNullElse(seconds, List.of());
    }

    public SaveCoverage(
        List<WindowCounts> windows,
        List<EmitterProgress> emitters,
        long shedClassCount,
        Instant at) {
      this(windows, emitters, shedClassCount, at, List.of());
    }
  }

  record AddOccurrences(List<Occurrences> occurrences) implements StateCommand {}

  record MarkIncomplete(Witness witness, ConflictSummary conflict, String reason, Instant at)
      implements StateCommand {}

  /** Records deferred classes, until whose verdicts no signature is refuted. Version 4 lacks it. */
  record MarkUntested(List<UntestedClass> classes) implements StateCommand {}

  record UntestedClass(String signatureId, WitnessClass witnessClass) {}

  /**
   * Queues a candidate.
   *
   * @param samplesReports false only in log entries of releases that did not
   * @param repeatsCall whether its calls need a search for refunds. Only format 5 reads this
   */
  record EnqueueCandidate(
      Witness witness,
      ConflictSummary conflict,
      BlobId candidate,
      Instant at,
      boolean samplesReports,
      boolean repeatsCall)
      implements StateCommand {
    public EnqueueCandidate(
        Witness witness,
        ConflictSummary conflict,
        BlobId candidate,
        Instant at,
        boolean samplesReports) {
      this(witness, conflict, candidate, at, samplesReports, /* repeatsCall= */ false);
    }
  }

  /** Queues the kept candidates of some signatures. */
  record EnqueueRetries(List<String> signatureIds, Instant at) implements StateCommand {}

  record EnqueueReruns(List<String> reportIds, Instant at) implements StateCommand {}

  /**
   * Ends a job without a proof. {@code buildFingerprints} identifies the builds, by service, that
   * produced {@code verdict}. Only version 1 has no {@code inputs}.
   */
  record CompleteJob(
      long jobId,
      Verdict verdict,
      Map<String, Long> buildFingerprints,
      @Nullable ReplayInputs inputs,
      Instant at)
      implements StateCommand {}

  /**
   * Ends a job whose replay reproduced a harm. Only version 1 has no {@code inputs}.
   *
   * @param rerunConflict that of the job's candidate if it reran a revisable report, and otherwise
   *     null
   */
  record ConfirmJob(
      long jobId,
      StoredProof proof,
      Map<String, Long> buildFingerprints,
      @Nullable ReplayInputs inputs,
      @Nullable ConflictSummary rerunConflict,
      Instant at)
      implements StateCommand {}

  /**
   * Creates the report of a running job, unless its root cause has one. Needs format 4. The blobs
   * {@code candidate} and {@code proof} are not minimized.
   */
  record PreviewReport(
      long jobId,
      ProofPreview preview,
      BlobId candidate,
      BlobId proof,
      Map<String, Long> buildFingerprints,
      Instant at)
      implements StateCommand {}

  record MarkLateEvidence(String reportId, String description) implements StateCommand {}

  /**
   * {@code id} is a report's or a signature's. Version 2 has no {@code at} and records no deletion.
   *
   * @param requestHash identifies the API request that this command completes, if any
   */
  record DeleteFinding(String id, @Nullable Instant at, @Nullable Long requestHash)
      implements StateCommand {}

  /** With {@code cleared}, the report is to be announced again. */
  record MarkAnnounced(String reportId, boolean cleared) implements StateCommand {
    public MarkAnnounced(String reportId) {
      this(reportId, false);
    }
  }

  /** Has no effect unless the receiver's delivery is {@code expected}. Needs format 5. */
  record ReplaceDelivery(
      String findingId, long urlHash, @Nullable Delivery expected, @Nullable Delivery replacement)
      implements StateCommand {}

  /** The {@code Retry-After} of the webhook's receiver. Version 2 lacks this command. */
  record DelayPosts(long urlHash, Instant at, Duration delay) implements StateCommand {}

  /** No controller holds {@code lostIds}, and the proofs of {@code restoredReportIds} are back. */
  record UpdateLostBlobs(List<BlobId> lostIds, List<String> restoredReportIds, Instant at)
      implements StateCommand {}

  /** Records the lines of a report that version 2 stored, if {@code proof} is still its proof. */
  record SetLinesHash(String reportId, BlobId proof, long linesHash) implements StateCommand {}

  /** Replaces the decision about an outcome. Version 3 lacks this command. */
  record SaveDecision(OutcomeDecision decision) implements StateCommand {}

  /** Queues or drops the {@link Recheck}s of some reports. Version 3 lacks this command. */
  record UpdateRechecks(List<String> queuedReportIds, List<String> droppedReportIds, Instant at)
      implements StateCommand {}

  /** Applies {@code commands} in order. Version 3 lacks this command. */
  record ApplyBatch(List<StateCommand> commands) implements StateCommand {}

  /** Applies {@code commands} if the request's target is unchanged. Needs format 5. */
  record ApplyOnce(RevisionTable.Request request, List<StateCommand> commands, Instant at)
      implements StateCommand {}

  /** Ends the search if all {@code results} are complete, or there are none. Needs format 5. */
  record SaveLaterCalls(String occurrenceId, List<LaterCalls> results, long searchedMicros)
      implements StateCommand {}

  /**
   * Adds {@code ranges}, and drops those that end before {@code retainedMicros}. Needs format 5.
   */
  record SaveLosses(List<LostRanges.Range> ranges, long retainedMicros) implements StateCommand {}

  /** A record of another history, which replaces none of this one. Needs format 5. */
  sealed interface MergeRecord extends StateCommand {}

  record MergeDecision(OutcomeDecision decision) implements MergeRecord {}

  /** The other history set {@code outcomeId} to undecided at {@code at}. */
  record MergeUndo(String outcomeId, Instant at) implements MergeRecord {}

  /** The other history deleted the signature or root cause {@code id} at {@code at}. */
  record MergeDeletion(String id, Instant at) implements MergeRecord {}

  record MergeLaterCalls(String occurrenceId, List<LaterCalls> results) implements MergeRecord {}

  record MergeProgress(EmitterProgress progress) implements MergeRecord {}

  record MergeReport(Report report) implements MergeRecord {}

  /** {@code reportProof} is that of the signature's report, whose id may differ in this history. */
  record MergeSignature(
      SignatureHistory history,
      Report.@Nullable ProofSummary reportProof,
      List<Job> jobs,
      Instant at)
      implements MergeRecord {}

  /**
   * Enables {@code version}. A replica of an earlier release stops at its version byte.
   *
   * @param firstTerm that of the log's entry 0, which snapshots keep from format 5 on
   */
  record UpgradeFormat(int version, long firstTerm) implements StateCommand {
    /** The entries of format 3 have no {@code version}. */
    public UpgradeFormat {
      version = version == 0 ? 3 : version;
    }

    public UpgradeFormat() {
      this(ControllerState.FORMAT_VERSION, 0);
    }
  }

  record ProbeAnswer(long emitterId, String collectorId) {}

  /** New occurrences of one signature. */
  record Occurrences(Signature signature, long count) {}

  /** The decided windows of one collector incarnation. */
  record WindowCounts(long incarnation, long complete, long incomplete) {}

  /** Returns the {@link ApplyBatch} of some encoded commands, without encoding them again. */
  static byte[] encodeBatch(List<byte[]> commands) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.write(ControllerState.INITIAL_FORMAT_VERSION);
    output.writeBytes(
        "{\"command\":\"apply_batch\",\"commands\":".getBytes(StandardCharsets.UTF_8));
    char separator = '[';
    for (byte[] command : commands) {
      output.write(separator);
      output.write(command, 1, command.length - 1);
      separator = ',';
    }
    output.write(']');
    output.write('}');
    return output.toByteArray();
  }

  default byte[] encode() {
    byte[] json = Json.encodeValue(this);
    return ByteBuffer.allocate(1 + json.length)
        .put(
            this instanceof UpgradeFormat upgrade
                ? (byte) upgrade.version()
                : ControllerState.INITIAL_FORMAT_VERSION)
        .put(json)
        .array();
  }
}
