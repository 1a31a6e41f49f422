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

  /** Code with more callers gets no further signature for a pair of them. */
  static final int MAX_PAIRED_CALLER_COUNT = 8;

  private static final int MAX_CODE_PAIR_COUNT = 1 << 14;

  /** Further callers still get classes, but are always taken for rare. */
  private static final int MAX_CALLER_COUNT = 128;

  record SharedClass(Signature signature, long earlierVariantId, long laterVariantId) {}

  private static final class CodePair {
    final Set<Signature> signatures = new HashSet<>(4);

    /**
     * By site id, how often it was the side whose caller a class kept, or -1 if it was only the
     * other side.
     */
    final Map<Long, Long> keptCounts = new HashMap<>(0);
  }

  private final GenerationalMap<CodePair> codePairs = new GenerationalMap<>(MAX_CODE_PAIR_COUNT);

  private final SiteProfiles profiles;

  SharedCode(SiteProfiles profiles) {
    this.profiles = profiles;
  }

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
    if (pair.signatures.size() < MAX_SIGNATURE_COUNT && !hasManyCallers(conflict)) {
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
      pair.keptCounts.merge(keptSiteId, 1L, (count, one) -> Math.max(0, count) + one);
    }
    if (pair.keptCounts.size() < MAX_CALLER_COUNT) {
      pair.keptCounts.putIfAbsent(keepsEarlier ? later.siteId() : earlier.siteId(), -1L);
    }
    return new SharedClass(
        shared,
        keepsEarlier ? conflict.earlier().variantId() : hashCodePath(conflict.earlier()),
        keepsEarlier ? hashCodePath(conflict.later()) : conflict.later().variantId());
  }

  /** Each shard sees few of the conflicts, but soon all of the callers. */
  private boolean hasManyCallers(Conflict conflict) {
    return profiles.getProfile(conflict.earlier().first()).getCallerCount()
            > MAX_PAIRED_CALLER_COUNT
        || profiles.getProfile(conflict.later().first()).getCallerCount() > MAX_PAIRED_CALLER_COUNT;
  }

  /** Whether both sides only maintain a log, or store and read one value that replaces no other. */
  static boolean changesNoValue(Conflict conflict) {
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
  static long hashCodePath(Participant side) {
    AccessSite site = side.access().site();
    return Hashing.combineHashes(
        Hashing.combineHashes(side.pathId(), site.codeId()), SiteOperation.digestTask(site));
  }
}
