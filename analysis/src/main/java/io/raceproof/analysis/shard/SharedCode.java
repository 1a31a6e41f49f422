package io.raceproof.analysis.shard;

import io.raceproof.protocol.batch.AccessSite;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.protocol.witness.Signature;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes a cache, session or log whose code many endpoints call. A site includes its callers'
 * endpoints, so N callers give N² signatures. Past the first few, conflicts that change no value
 * share the signature of their code, in which each caller has classes of its own with any partner.
 * See journal/replay-queue.md. Not thread-safe.
 */
final class SharedCode {
  /** For each key pattern and pair of code ids. */
  static final int MAX_SIGNATURE_COUNT = 6;

  private static final int MAX_CODE_PAIR_COUNT = 1 << 14;

  /** Further callers still get classes, but are always taken for rare. */
  private static final int MAX_CALLER_COUNT = 128;

  record SharedClass(Signature signature, long earlierVariantId, long laterVariantId) {}

  private static final class CodePair {
    final Set<Signature> signatures = new HashSet<>(4);

    /** By site id, how often it was the side whose caller a class kept. */
    final Map<Long, Long> keptCounts = new HashMap<>(0);
  }

  private final GenerationalMap<CodePair> codePairs = new GenerationalMap<>(MAX_CODE_PAIR_COUNT);

  /** Records {@code conflict}, and returns null if it keeps its own {@code signature}. */
  @Nullable SharedClass addConflict(Conflict conflict, Signature signature) {
    if (!changesNoValue(conflict)) {
      return null;
    }
    AccessSite earlier = conflict.earlier().access().site();
    AccessSite later = conflict.later().access().site();
    Signature shared = Signature.of(signature.patternId(), earlier.codeId(), later.codeId());
    CodePair pair =
        codePairs.getOrCreate(
            Hashing.combineHashes(
                Hashing.combineHashes(shared.patternId(), shared.firstSiteId()),
                shared.secondSiteId()),
            CodePair::new);
    if (pair.signatures.size() < MAX_SIGNATURE_COUNT) {
      pair.signatures.add(signature);
    }
    if (pair.signatures.contains(signature)) {
      return null;
    }
    // The rarer caller is kept, so that a frequent one cannot stand for it.
    boolean keepsEarlier =
        pair.keptCounts.getOrDefault(earlier.siteId(), 0L)
            < pair.keptCounts.getOrDefault(later.siteId(), 0L);
    long keptSiteId = keepsEarlier ? earlier.siteId() : later.siteId();
    if (pair.keptCounts.size() < MAX_CALLER_COUNT || pair.keptCounts.containsKey(keptSiteId)) {
      pair.keptCounts.merge(keptSiteId, 1L, Long::sum);
    }
    return new SharedClass(
        shared,
        keepsEarlier ? conflict.earlier().variantId() : hashCodePath(conflict.earlier()),
        keepsEarlier ? hashCodePath(conflict.later()) : conflict.later().variantId());
  }

  /** Whether both sides only maintain a log, or store and read one value that replaces no other. */
  private static boolean changesNoValue(Conflict conflict) {
    Participant earlier = conflict.earlier();
    Participant later = conflict.later();
    return (maintainsLog(earlier) && maintainsLog(later))
        || (Anomalies.hasEqualResults(conflict)
            && keepsValue(earlier, later)
            && keepsValue(later, earlier));
  }

  private static boolean maintainsLog(Participant side) {
    AccessType type = side.access().type();
    return side.first().type() == AccessType.APPEND
        && side.basis() == null
        && (type == AccessType.APPEND || type == AccessType.DELETE);
  }

  /** Whether {@code side} reads, fills an absent key, or repeats a write of {@code other}. */
  private static boolean keepsValue(Participant side, Participant other) {
    if (side.access().type() != AccessType.WRITE) {
      return side.access().type() == AccessType.READ;
    }
    return side.basis() == null
        ? other.isWrite() || other.earlierTypes().contains(AccessType.WRITE)
        : side.basis().before().kind() == ValueSummary.Kind.ABSENT;
  }

  /** Returns what {@link Participant#variantId} holds besides the endpoints. */
  private static long hashCodePath(Participant side) {
    AccessSite site = side.access().site();
    return Hashing.combineHashes(
        Hashing.combineHashes(side.pathId(), site.codeId()),
        site.lockDigest() * 2L + (site.detached() ? 1 : 0));
  }
}
