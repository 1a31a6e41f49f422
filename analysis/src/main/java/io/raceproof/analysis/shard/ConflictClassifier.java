package io.raceproof.analysis.shard;

import io.raceproof.analysis.shard.PairSampler.Selection;
import io.raceproof.protocol.batch.AccessSite;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.witness.Signature;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Gives each conflict its signature and class. N sites on one key pattern have N² pairs, so past
 * the limits here each site gets a signature in which its partner is sampled. Such signatures are
 * equal on all shards. See journal/hot-row.md. Not thread-safe.
 */
final class ConflictClassifier {
  /** For each key pattern. It is all pairs of 32 code locations. */
  static final int FIRST_CODE_PAIR_COUNT = 512;

  /** Two code locations keep every pair of callers if their caller counts multiply to this. */
  static final int MAX_CALLER_PRODUCT = 1024;

  /** Otherwise they keep this many for each key pattern. */
  static final int FIRST_CALLER_PAIR_COUNT = 32;

  /** {@code limit} is the one that made the partner a sample. */
  record ConflictClass(Signature signature, long classId, @Nullable PruningLimit limit) {}

  private final SiteProfiles profiles;
  private final FleetWideKeys fleetWideKeys;
  private final PairSampler codePairs = new PairSampler(FIRST_CODE_PAIR_COUNT);
  private final PairSampler callerPairs = new PairSampler(FIRST_CALLER_PAIR_COUNT);
  private final SharedCode sharedCode;

  ConflictClassifier(SiteProfiles profiles, FleetWideKeys fleetWideKeys) {
    this.fleetWideKeys = fleetWideKeys;
    this.profiles = profiles;
    this.sharedCode = new SharedCode(profiles);
  }

  ConflictClass addConflict(Conflict conflict, ValueKind kind) {
    if (fleetWideKeys.addConflict(conflict)) {
      return new ConflictClass(
          Signature.of(conflict.later().access().patternId(), 0, 0), 0, PruningLimit.WRITER_COUNT);
    }
    Signature signature = profiles.getSignature(conflict);
    AccessSite earlier = conflict.earlier().access().site();
    AccessSite later = conflict.later().access().site();
    boolean neutral = SharedCode.changesNoValue(conflict);
    // The keys of ANY_PATTERN have nothing in common, so they share no group.
    Selection code =
        codePairs.addConflict(
            Hashing.combineHashes(later.patternId(), neutral ? 1 : 0),
            earlier.codeId(),
            later.codeId(),
            conflict.getEndMicros());
    if (code != Selection.BOTH) {
      return createSampledClass(
          conflict, kind, signature, code, unused -> 0, ConflictClassifier::hashAccessTypes);
    }
    if (neutral) {
      SharedCode.SharedClass shared = sharedCode.addConflict(conflict, signature);
      if (shared != null) {
        return new ConflictClass(
            shared.signature(),
            computeClassId(conflict, kind, shared.earlierVariantId(), shared.laterVariantId()),
            null);
      }
    } else if (countCallers(conflict.earlier()) * countCallers(conflict.later())
        > MAX_CALLER_PRODUCT) {
      Selection caller =
          callerPairs.addConflict(
              hashCodePair(signature.patternId(), conflict),
              earlier.siteId(),
              later.siteId(),
              conflict.getEndMicros());
      if (caller != Selection.BOTH) {
        return createSampledClass(
            conflict, kind, signature, caller, AccessSite::codeId, SharedCode::hashCodePath);
      }
    }
    return new ConflictClass(
        signature,
        computeClassId(
            conflict, kind, conflict.earlier().variantId(), conflict.later().variantId()),
        null);
  }

  /** Identifies the conflict's two code locations on a pattern, in either order. */
  static long hashCodePair(long patternId, Conflict conflict) {
    int earlierId = conflict.earlier().access().site().codeId();
    int laterId = conflict.later().access().site().codeId();
    return Hashing.combineHashes(
        Hashing.combineHashes(patternId, Math.min(earlierId, laterId)),
        Math.max(earlierId, laterId));
  }

  /** Enum names are hashed, because their identity hashes differ between collectors. */
  static long computeClassId(
      Conflict conflict, ValueKind kind, long earlierVariantId, long laterVariantId) {
    long hash = Hashing.combineHashes(earlierVariantId, laterVariantId);
    hash = Hashing.combineHashes(hash, conflict.relation().name().hashCode());
    boolean redundant =
        conflict.earlier().isWrite()
            && conflict.later().isWrite()
            && Anomalies.hasEqualResults(conflict);
    return Hashing.combineHashes(hash, kind.name().hashCode() * 2L + (redundant ? 1 : 0));
  }

  private long countCallers(Participant side) {
    return profiles.getProfile(side.access()).getCallerCount();
  }

  /** The two functions return what the signature and the class retain of the sampled partner. */
  private static ConflictClass createSampledClass(
      Conflict conflict,
      ValueKind kind,
      Signature signature,
      Selection selection,
      ToLongFunction<AccessSite> getPartnerId,
      ToLongFunction<Participant> getPartnerVariantId) {
    boolean selectsEarlier = selection == Selection.EARLIER;
    Participant selected = selectsEarlier ? conflict.earlier() : conflict.later();
    Participant partner = selectsEarlier ? conflict.later() : conflict.earlier();
    long partnerVariantId = getPartnerVariantId.applyAsLong(partner);
    return new ConflictClass(
        Signature.of(
            signature.patternId(),
            selected.access().site().siteId(),
            getPartnerId.applyAsLong(partner.access().site())),
        selectsEarlier
            ? computeClassId(conflict, kind, selected.variantId(), partnerVariantId)
            : computeClassId(conflict, kind, partnerVariantId, selected.variantId()),
        PruningLimit.PAIR_COUNT);
  }

  /** Hashes what {@code side} does to the key, without its code. */
  private static long hashAccessTypes(Participant side) {
    long hash =
        Hashing.combineHashes(
            side.first().type().name().hashCode(), side.access().type().name().hashCode());
    return Hashing.combineHashes(
        hash, SiteOperation.digestTask(side.access().site()) * 2 + (side.hasCheck() ? 1 : 0));
  }
}
