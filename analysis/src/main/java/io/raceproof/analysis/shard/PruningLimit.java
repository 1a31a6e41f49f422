package io.raceproof.analysis.shard;

import io.raceproof.protocol.witness.MissingEvidence;

/** A limit past which pruning may drop a race. A witness that names one is incomplete. */
enum PruningLimit {
  CLASS_COUNT(
      "the signature has more than "
          + ClassQuotas.MAX_SIGNATURE_CLASS_COUNT
          + " classes, so the others are only sampled"),
  SHARD_CLASS_COUNT(
      "the collector has more than "
          + ClassQuotas.SOFT_CLASS_COUNT
          + " classes at once, so further ones of this key pattern are only sampled"),
  PAIR_COUNT(
      "too many code sites and endpoints use the key pattern to replay every pair of them, so each"
          + " is replayed with a sample of the others"),
  VARIANT_COUNT(
      "more than "
          + ScannedVariants.MAX_VARIANT_COUNT
          + " code paths use the key at once, so the least recent are not paired"),
  NEIGHBOR_COUNT(
      "a request with parallel branches makes more than "
          + ParticipantCursor.MAX_NEIGHBOR_COUNT
          + " accesses to the key, so the distant ones are not paired"),
  WRITER_COUNT(
      "more than "
          + FleetWideKeys.MAX_SITE_COUNT
          + " sites write the key without reading it, so their conflicts are only sampled"),
  LATENESS(
      "an access arrived after its key was pruned, and the collector lacked the capacity to"
          + " analyze that key again");

  private final String detail;

  PruningLimit(String detail) {
    this.detail = detail;
  }

  MissingEvidence toEvidence() {
    return new MissingEvidence(MissingEvidence.Cause.EVICTED, 0, -1, -1, detail);
  }
}
