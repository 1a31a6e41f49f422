package io.raceproof.protocol.cluster;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.json.CompressedJson;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.ConflictSummary;
import io.raceproof.protocol.witness.MissingEvidence;
import io.raceproof.protocol.witness.RepeatedCalls;
import io.raceproof.protocol.witness.Witness;
import java.util.List;

/**
 * A {@link Candidate} in the form that the controller stores. Its collector compresses it and a
 * sandbox worker decompresses it, so the leader never parses traces.
 *
 * @param compressed the candidate as {@link CompressedJson}; empty if it exceeds {@link
 *     #MAX_COMPRESSED_BYTES}, in which case {@code missingEvidence} is not empty
 * @param repeatsCall see {@link RepeatedCalls}; false from a collector of an earlier release
 */
public record PackedCandidate(
    Witness witness,
    ConflictSummary conflict,
    List<MissingEvidence> missingEvidence,
    Bytes compressed,
    boolean repeatsCall) {
  public static final int MAX_COMPRESSED_BYTES = 4 << 20;

  public PackedCandidate(
      Witness witness,
      ConflictSummary conflict,
      List<MissingEvidence> missingEvidence,
      Bytes compressed) {
    this(witness, conflict, missingEvidence, compressed, /* repeatsCall= */ false);
  }

  public static PackedCandidate of(Candidate candidate) {
    byte[] compressed;
    try {
      compressed = CompressedJson.encodeValue(candidate);
    } catch (IllegalArgumentException tooLarge) {
      return createOversized(candidate, "the traces' " + tooLarge.getMessage());
    }
    if (compressed.length > MAX_COMPRESSED_BYTES) {
      return createOversized(
          candidate,
          "the compressed traces have %d bytes; the limit is %d"
              .formatted(compressed.length, MAX_COMPRESSED_BYTES));
    }
    return new PackedCandidate(
        candidate.witness(),
        ConflictSummary.of(candidate),
        candidate.missingEvidence(),
        Bytes.wrap(compressed),
        RepeatedCalls.containsRepeat(candidate));
  }

  private static PackedCandidate createOversized(Candidate candidate, String detail) {
    return new PackedCandidate(
        candidate.witness(),
        ConflictSummary.of(candidate),
        candidate.missingEvidence().isEmpty()
            ? List.of(new MissingEvidence(MissingEvidence.Cause.PARTIAL_TRACE, 0, -1, -1, detail))
            : candidate.missingEvidence(),
        Bytes.EMPTY);
  }
}
