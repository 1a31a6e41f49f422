package io.raceproof.analysis.shard;

import io.raceproof.analysis.shard.SiteProfile.CodeProfile;
import io.raceproof.protocol.batch.AccessRecord;
import io.raceproof.protocol.batch.AccessSite;
import io.raceproof.protocol.batch.AccessView;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.protocol.witness.Signature;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The profiles of the sites that a shard has seen, and which key patterns they rewrite. Not
 * thread-safe.
 */
final class SiteProfiles {
  private static final int MAX_SITE_COUNT = 1 << 16;
  private static final int MAX_PATTERN_COUNT = 1 << 14;

  /** Sites with unbounded patterns may fill the pattern table only up to this size. */
  private static final int MAX_UNBOUNDED_PATTERN_COUNT = 1 << 10;

  private static final int CACHE_SIZE = 1 << 14;

  // A direct-mapped cache, because each conflict looks up its sites several times.
  private final long[] cachedSiteIds = new long[CACHE_SIZE];
  private final @Nullable SiteProfile[] cachedProfiles = new SiteProfile[CACHE_SIZE];
  private final Map<Long, Boolean> rewrittenByPatternId = new HashMap<>();
  private final GenerationalMap<SiteProfile> profiles = new GenerationalMap<>(MAX_SITE_COUNT);
  private final GenerationalMap<CodeProfile> codeProfiles = new GenerationalMap<>(MAX_SITE_COUNT);

  SiteProfile getProfile(AccessRecord access) {
    long siteId = access.site().siteId();
    int slot = (int) siteId & (CACHE_SIZE - 1);
    SiteProfile profile = cachedProfiles[slot];
    if (profile == null || cachedSiteIds[slot] != siteId) {
      profile = loadProfile(access.site());
      cachedProfiles[slot] = profile;
      cachedSiteIds[slot] = siteId;
    }
    return profile;
  }

  private SiteProfile loadProfile(AccessSite site) {
    return profiles.getOrCreate(
        site.siteId(),
        () -> new SiteProfile(codeProfiles.getOrCreate(site.codeId(), CodeProfile::new)));
  }

  /** Records the pattern of {@code site}, and returns the site's profile. */
  SiteProfile registerSite(AccessSite site) {
    SiteProfile profile = loadProfile(site);
    profile.addPattern(site.patternId());
    return profile;
  }

  /** Records whether {@code access} rewrites a key of its pattern. */
  void recordPattern(SiteOperation operation, AccessView access) {
    long patternId = operation.patternId;
    boolean rewrite = isRewrite(access);
    boolean known = hasSeenPattern(patternId);
    int maxPatternCount =
        operation.profile.hasUnboundedPatterns() ? MAX_UNBOUNDED_PATTERN_COUNT : MAX_PATTERN_COUNT;
    if (known || rewrittenByPatternId.size() < maxPatternCount) {
      rewrittenByPatternId.merge(patternId, rewrite, Boolean::logicalOr);
    }
    operation.patternRecorded = known && (operation.type != AccessType.INCREMENT || rewrite);
  }

  Signature getSignature(Conflict conflict) {
    AccessRecord earlier = conflict.earlier().access();
    AccessRecord later = conflict.later().access();
    // A SQL pattern holds no id, but one commit has many: a race on each table is its own bug.
    boolean unbounded =
        !later.site().derivedValues()
            && getProfile(earlier).hasUnboundedPatterns()
            && getProfile(later).hasUnboundedPatterns();
    return Signature.of(
        unbounded ? Signature.ANY_PATTERN : later.patternId(),
        earlier.site().siteId(),
        later.site().siteId());
  }

  boolean hasSeenPattern(long patternId) {
    return rewrittenByPatternId.containsKey(patternId);
  }

  boolean isRewritten(long patternId) {
    return rewrittenByPatternId.getOrDefault(patternId, false);
  }

  private static boolean isRewrite(AccessView access) {
    AccessType type = access.getType();
    boolean byOne =
        access.getAfter().hasNumber()
            && access.getBefore().kind() != ValueSummary.Kind.UNKNOWN
            && access.getAfter().number() - access.getBefore().number() == 1;
    return type == AccessType.WRITE
        || (type == AccessType.INCREMENT && !byOne && !access.isIndeterminate());
  }
}
