package io.raceproof.analysis.shard;

import io.raceproof.protocol.batch.AccessSite;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.SampleGroups;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes the {@link SampleGroups} of a conflict. The stronger its evidence of harm is, the fewer
 * classes share a group. The ids depend on the conflict alone, so they are equal on all shards.
 */
final class SampleGrouping {
  private SampleGrouping() {}

  /** Returns null for a stale check with a changed value, of which no class may wait. */
  static @Nullable SampleGroups computeGroups(
      Conflict conflict, long patternId, Anomaly anomaly, ValueKind kind) {
    Participant earlier = conflict.earlier();
    Participant later = conflict.later();
    boolean staleCheck = anomaly == Anomaly.OVERWRITTEN_READ || anomaly == Anomaly.SHARED_CHECK;
    boolean neutral = SharedCode.changesNoValue(conflict);
    if (staleCheck && !neutral) {
      return null;
    }
    long shapeId =
        Hashing.combineHashes(
            Hashing.combineHashes(patternId, anomaly.name().hashCode()),
            kind.name().hashCode() * 2L + (neutral ? 1 : 0));
    long earlierId;
    long laterId;
    if (neutral || (isBlindWrite(earlier) && isBlindWrite(later))) {
      // N services that share a session have N² pairs of code, so each side has its own group.
      earlierId = hashSide(shapeId, earlier, later);
      laterId = hashSide(shapeId, later, earlier);
    } else {
      earlierId =
          Hashing.combineHashes(
              shapeId,
              ConflictClassifier.computeClassId(
                  conflict,
                  kind,
                  SharedCode.hashCodePath(earlier),
                  SharedCode.hashCodePath(later)));
      laterId = earlierId;
    }
    List<Long> callerGroupIds =
        List.of(
            Hashing.combineHashes(earlierId, earlier.access().site().siteId()),
            Hashing.combineHashes(laterId, later.access().site().siteId()));
    // Two equal fills may be two requests past an idempotency flag, on which any caller may act.
    return new SampleGroups(
        staleCheck ? callerGroupIds : List.of(earlierId, laterId), callerGroupIds);
  }

  private static boolean isBlindWrite(Participant side) {
    return side.access().type() == AccessType.WRITE && !side.hasCheck();
  }

  private static long hashSide(long shapeId, Participant side, Participant partner) {
    AccessSite site = side.access().site();
    long typeHash =
        Hashing.combineHashes(
            side.access().type().name().hashCode(), partner.access().type().name().hashCode());
    return Hashing.combineHashes(
        Hashing.combineHashes(shapeId, typeHash),
        Hashing.combineHashes(site.codeId(), SiteOperation.digestTask(site)));
  }
}
