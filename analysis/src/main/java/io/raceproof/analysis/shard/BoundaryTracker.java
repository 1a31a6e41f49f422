package io.raceproof.analysis.shard;

import io.raceproof.protocol.batch.AccessRecord;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.protocol.witness.Anomaly;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the conflicts next to a threshold. A check-then-act race is harmless everywhere else, and
 * the threshold often shows only afterwards, so the latest such conflict of each key and check site
 * is held. Not thread-safe.
 */
final class BoundaryTracker {
  /** The time in which later writes extend a range and concurrent writes end. */
  private static final long SETTLE_MICROS = 1_000_000;

  private static final long RETENTION_MICROS = 30_000_000;
  private static final int MAX_HELD_COUNT = 8192;

  /** Receives a conflict for the second time, with the kind that hindsight gives it. */
  interface Listener {
    void onBoundary(Conflict conflict, Anomaly anomaly, ValueKind kind);
  }

  private static final class HeldConflict {
    final Conflict conflict;
    final Anomaly anomaly;
    final AccessRecord seedRead;
    final long endMicros;
    long pathChangeMicros = Long.MAX_VALUE;
    boolean rangeChecked;

    HeldConflict(Conflict conflict, Anomaly anomaly, AccessRecord seedRead) {
      this.conflict = conflict;
      this.anomaly = anomaly;
      this.seedRead = seedRead;
      this.endMicros = conflict.getEndMicros();
    }
  }

  private final AccessLog log;
  private final SiteProfiles profiles;
  private final Listener listener;
  private final Map<Long, HeldConflict> heldConflicts = new LinkedHashMap<>();

  BoundaryTracker(AccessLog log, SiteProfiles profiles, Listener listener) {
    this.log = log;
    this.profiles = profiles;
    this.listener = listener;
  }

  /** Learns from every access, whether or not it conflicts. */
  void observeAccess(ParticipantCursor participant) {
    long index = participant.getIndex();
    if (log.isWrite(index)) {
      if (participant.getBasisIndex() != AccessLog.NONE) {
        recordExpectedResult(index, participant.getBasisIndex());
      }
    } else if (!participant.hasLaterWrite() && log.getOperation(index).profile.isSeedOfConflict()) {
      AccessRecord read = log.getAccess(index);
      markPathChange(read, Anomaly.SHARED_CHECK);
      markPathChange(read, Anomaly.NONE);
    }
  }

  private void recordExpectedResult(long index, long basisIndex) {
    ValueSummary read = log.getAfter(basisIndex);
    if (read.hasNumber()) {
      boolean sameField = log.getFieldHash(basisIndex) == log.getFieldHash(index);
      long delta =
          ValueKind.getDelta(
              log.getBefore(index), sameField ? read : ValueSummary.UNKNOWN, log.getAfter(index));
      log.getOperation(basisIndex)
          .checkedRange
          .addValue(read.number() + delta, log.getKeyHash(index));
    }
  }

  void addConflict(Conflict conflict, Anomaly anomaly) {
    AccessRecord seedRead = conflict.findSeedRead();
    if (seedRead == null
        || !(anomaly == Anomaly.SHARED_CHECK
            || (anomaly == Anomaly.NONE && isCheckThenAct(conflict)))) {
      return;
    }
    Long slotId = getSlotId(seedRead, anomaly);
    HeldConflict next = new HeldConflict(conflict, anomaly, seedRead);
    HeldConflict held = heldConflicts.get(slotId);
    if (held != null) {
      boolean leavesBoundary = findRangeKind(held) != null && findRangeKind(next) == null;
      if (leavesBoundary || seedRead.position().startMicros() > held.pathChangeMicros) {
        releaseConflict(held);
      } else if (seedRead.position().endMicros() < held.seedRead.position().endMicros()) {
        return;
      } else {
        next.pathChangeMicros = held.pathChangeMicros;
      }
    } else if (heldConflicts.size() == MAX_HELD_COUNT) {
      Iterator<HeldConflict> oldest = heldConflicts.values().iterator();
      releaseConflict(oldest.next());
      oldest.remove();
    }
    heldConflicts.put(slotId, next);
    profiles.getProfile(seedRead).markSeedOfConflict();
  }

  void advanceTo(long micros) {
    for (Iterator<HeldConflict> iterator = heldConflicts.values().iterator();
        iterator.hasNext(); ) {
      HeldConflict held = iterator.next();
      long ageMicros = micros - held.endMicros;
      if (ageMicros >= SETTLE_MICROS) {
        releaseConflict(held);
        if (ageMicros >= RETENTION_MICROS || held.pathChangeMicros != Long.MAX_VALUE) {
          iterator.remove();
        }
      }
    }
  }

  /** Releases the conflicts on {@code keyHashes}, so that they displace no earlier ones. */
  void releaseKeys(Set<Long> keyHashes) {
    for (Iterator<HeldConflict> iterator = heldConflicts.values().iterator();
        iterator.hasNext(); ) {
      HeldConflict held = iterator.next();
      if (keyHashes.contains(held.seedRead.keyHash())) {
        releaseConflict(held);
        iterator.remove();
      }
    }
  }

  private void markPathChange(AccessRecord read, Anomaly anomaly) {
    HeldConflict held = heldConflicts.get(getSlotId(read, anomaly));
    if (held != null && !read.before().isKnownEqual(held.seedRead.before())) {
      held.pathChangeMicros = Math.min(held.pathChangeMicros, read.position().endMicros());
    }
  }

  private void releaseConflict(HeldConflict held) {
    ValueKind rangeKind = held.rangeChecked ? null : findRangeKind(held);
    held.rangeChecked = true;
    if (rangeKind != null) {
      listener.onBoundary(held.conflict, held.anomaly, rangeKind);
    }
    if (held.pathChangeMicros != Long.MAX_VALUE) {
      listener.onBoundary(held.conflict, held.anomaly, ValueKind.BEFORE_PATH_CHANGE);
    }
  }

  private @Nullable ValueKind findRangeKind(HeldConflict held) {
    ValueSummary seed = held.seedRead.before();
    if (!seed.hasNumber()) {
      return null;
    }
    ValueRange range = profiles.getProfile(held.seedRead).getCheckedRange();
    long delta =
        ValueKind.getDelta(held.conflict.earlier()) + ValueKind.getDelta(held.conflict.later());
    if (delta == 0) {
      // The writes reveal no amount, so the range holds the values that passed the check.
      if (!range.isExtreme(seed.number())) {
        return null;
      }
      return range.isOutside(seed.number() + 1) ? ValueKind.AT_MAXIMUM : ValueKind.AT_MINIMUM;
    }
    if (!range.isOutside(seed.number() + delta)) {
      return null;
    }
    return range.isBeyondLimit(seed.number() + delta)
        ? ValueKind.BEYOND_LIMIT
        : ValueKind.OUT_OF_RANGE;
  }

  private static boolean isCheckThenAct(Conflict conflict) {
    AccessRecord basis = conflict.later().basis();
    return conflict.relation() == Conflict.Relation.OVERLAPPING
        && conflict.earlier().isWrite()
        && conflict.later().isWrite()
        && conflict.later().access().type().isRead()
        && basis != null
        && basis.type() == AccessType.READ;
  }

  private static long getSlotId(AccessRecord read, Anomaly anomaly) {
    return Hashing.combineHashes(read.keyHash(), read.site().siteId())
        + read.fieldHash() * 2L
        + (anomaly == Anomaly.NONE ? 0 : 1);
  }
}
