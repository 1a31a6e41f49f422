package io.raceproof.controller.state;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.raceproof.controller.blob.BlobId;
import io.raceproof.controller.blob.BlobStore;
import io.raceproof.protocol.cluster.ReplayInputs;
import io.raceproof.protocol.finding.Assessment;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.finding.ProofPreview;
import io.raceproof.protocol.json.CompressedJson;
import io.raceproof.protocol.json.Json;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Converts version 1 commands and snapshots, and the commands of later versions to earlier ones.
 */
final class StateMigration {
  private final BlobStore blobs;

  StateMigration(BlobStore blobs) {
    this.blobs = blobs;
  }

  /** Returns {@code command} as a replica that knows only {@code formatVersion} decodes it. */
  static StateCommand omitLaterFields(StateCommand command, int formatVersion) {
    StateCommand version4 = formatVersion < 5 ? omitVersion5Fields(command) : command;
    StateCommand version3 = formatVersion < 4 ? omitVersion4Fields(version4) : version4;
    return formatVersion < 3 ? omitVersion3Fields(version3) : version3;
  }

  private static StateCommand omitVersion5Fields(StateCommand command) {
    if (command instanceof StateCommand.CompleteJob complete) {
      return new StateCommand.CompleteJob(
          complete.jobId(),
          complete.verdict(),
          complete.buildFingerprints(),
          omitUsedBuilds(complete.inputs()),
          complete.at());
    }
    if (command instanceof StateCommand.ConfirmJob confirm) {
      return new StateCommand.ConfirmJob(
          confirm.jobId(),
          confirm.proof().withAssessment(omitTargets(confirm.proof().assessment())),
          confirm.buildFingerprints(),
          omitUsedBuilds(confirm.inputs()),
          confirm.rerunConflict(),
          confirm.at());
    }
    if (command instanceof StateCommand.PreviewReport report) {
      ProofPreview preview = report.preview();
      return new StateCommand.PreviewReport(
          report.jobId(),
          preview.withAssessment(Objects.requireNonNull(omitTargets(preview.assessment()))),
          report.candidate(),
          report.proof(),
          report.buildFingerprints(),
          report.at());
    }
    return command;
  }

  private static @Nullable Assessment omitTargets(@Nullable Assessment assessment) {
    return assessment == null
        ? null
        : assessment.withOutcomeKey(assessment.outcomeKey().withoutTargets());
  }

  private static @Nullable ReplayInputs omitUsedBuilds(@Nullable ReplayInputs inputs) {
    return inputs == null
        ? null
        : new ReplayInputs(
            inputs.settingsFingerprint(),
            inputs.buildDigests(),
            inputs.readers(),
            inputs.buildFingerprints());
  }

  private static StateCommand omitVersion4Fields(StateCommand command) {
    if (command instanceof StateCommand.ConfirmJob confirm) {
      return new StateCommand.ConfirmJob(
          confirm.jobId(),
          confirm.proof().withAssessment(null),
          confirm.buildFingerprints(),
          confirm.inputs(),
          confirm.rerunConflict(),
          confirm.at());
    }
    return command;
  }

  private static StateCommand omitVersion3Fields(StateCommand command) {
    if (command instanceof StateCommand.EnqueueCandidate enqueue) {
      return new StateCommand.EnqueueCandidate(
          enqueue.witness(),
          enqueue.conflict(),
          enqueue.candidate(),
          enqueue.at(),
          /* samplesReports= */ false);
    }
    if (command instanceof StateCommand.CompleteJob complete) {
      return new StateCommand.CompleteJob(
          complete.jobId(),
          complete.verdict(),
          complete.buildFingerprints(),
          omitBuildFingerprints(complete.inputs()),
          complete.at());
    }
    if (command instanceof StateCommand.ConfirmJob confirm) {
      return new StateCommand.ConfirmJob(
          confirm.jobId(),
          confirm.proof().withoutLinesHash(),
          confirm.buildFingerprints(),
          omitBuildFingerprints(confirm.inputs()),
          /* rerunConflict= */ null,
          confirm.at());
    }
    if (command instanceof StateCommand.DeleteFinding delete) {
      return new StateCommand.DeleteFinding(delete.id(), /* at= */ null, /* requestHash= */ null);
    }
    if (command instanceof StateCommand.MarkAnnounced mark) {
      return new StateCommand.MarkAnnounced(mark.reportId());
    }
    return command;
  }

  private static @Nullable ReplayInputs omitBuildFingerprints(@Nullable ReplayInputs inputs) {
    return inputs == null
        ? null
        : new ReplayInputs(
            inputs.settingsFingerprint(), inputs.buildDigests(), inputs.readers(), Map.of());
  }

  byte[] upgradeCommand(byte[] json) throws IOException {
    ObjectNode command = Json.decodeValue(json, ObjectNode.class);
    if (command.has("compressed_candidate")) {
      command.putPOJO(
          "candidate", blobs.storeBlob(command.remove("compressed_candidate").binaryValue()));
    }
    if (command.path("verdict").has("proof")) {
      JsonNode proof = command.remove("verdict").get("proof");
      command.put("command", "confirm_job");
      command.putPOJO(
          "proof",
          StoredProof.of(
                  blobs.storeBlob(CompressedJson.encodeValue(proof)),
                  null,
                  Json.MAPPER.treeToValue(proof, Proof.class))
              .withoutEndpoints());
    }
    return Json.encodeValue(command);
  }

  /** {@code blobSection} is the rest of the snapshot: its candidates, then its proofs. */
  byte[] upgradeSnapshot(byte[] json, DataInputStream blobSection) throws IOException {
    ObjectNode tables = Json.decodeValue(json, ObjectNode.class);
    Map<Long, BlobId> candidates = storeBlobs(blobSection);
    Map<Long, BlobId> proofs = storeBlobs(blobSection);
    JsonNode reports = tables.at("/reports/reports");
    for (JsonNode report : reports) {
      ObjectNode summary = (ObjectNode) report.get("proof");
      long jobId = summary.remove("blob_id").asLong();
      summary.putPOJO("candidate", candidates.get(jobId)).putPOJO("proof", proofs.get(jobId));
    }
    for (JsonNode job : tables.at("/jobs/jobs")) {
      JsonNode rerunReport = reports.get(job.get("group_id").asText());
      ((ObjectNode) job)
          .putPOJO(
              "candidate",
              rerunReport == null
                  ? candidates.get(job.get("id").asLong())
                  : rerunReport.at("/proof/candidate"));
    }
    return Json.encodeValue(tables);
  }

  /** Reads a count, then each blob's job id, length and content. */
  private Map<Long, BlobId> storeBlobs(DataInputStream input) throws IOException {
    Map<Long, BlobId> idsByJob = new HashMap<>();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      idsByJob.put(input.readLong(), blobs.storeBlob(input.readNBytes(input.readInt())));
    }
    return idsByJob;
  }
}
