package io.raceproof.analysis.shard;

import io.raceproof.protocol.codec.Hashing;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Keeps the number of pairs that a group of conflicting members distinguishes linear in its
 * members. A member with itself, the group's first pairs and pairs of two rare members are
 * distinguished. Any other conflict is attributed to one of its members. Not thread-safe.
 */
final class PairSampler {
  /** A rare member has less than this fraction of the mean member's conflicts. */
  private static final int RARITY_FACTOR = 8;

  private static final int MAX_RARE_PAIR_COUNT = 256;
  private static final int MAX_MEMBER_COUNT = 8192;

  /** For the groups, pairs and members together. The least recently used groups are evicted. */
  private static final int MAX_ENTRY_COUNT = 1 << 16;

  /** A pair expires after this idle time, and the members' counts start again after it. */
  private static final long PERIOD_MICROS = 300_000_000;

  /** The members of a conflict that its class distinguishes. */
  enum Selection {
    BOTH,
    EARLIER,
    LATER
  }

  private static final class Member {
    long conflictCount;
    long selectedCount;
  }

  private static final class Group {
    /** The end of each distinguished pair's last conflict, in access order. */
    final Map<Long, Long> endMicrosByPairId = new LinkedHashMap<>(4, 0.75f, true);

    final Map<Long, Member> members = new HashMap<>(0);

    /** The sum of the members' conflict counts. */
    long conflictCount;

    long periodEndMicros;

    int countEntries() {
      return 1 + endMicrosByPairId.size() + members.size();
    }

    Member addConflict(long memberId) {
      Member member = members.computeIfAbsent(memberId, unused -> new Member());
      member.conflictCount++;
      conflictCount++;
      return member;
    }

    boolean isRare(Member member) {
      return member.conflictCount * RARITY_FACTOR * members.size() < conflictCount;
    }

    void removeExpired(long micros) {
      Iterator<Long> oldest = endMicrosByPairId.values().iterator();
      while (oldest.hasNext() && oldest.next() < micros - PERIOD_MICROS) {
        oldest.remove();
      }
      if (micros >= periodEndMicros || members.size() >= MAX_MEMBER_COUNT) {
        members.clear();
        conflictCount = 0;
        periodEndMicros = micros + PERIOD_MICROS;
      }
    }
  }

  private final int firstPairCount;
  private final Map<Long, Group> groups = new LinkedHashMap<>(16, 0.75f, true);
  private int entryCount;

  /** Each group distinguishes its first {@code firstPairCount} pairs, however frequent they are. */
  PairSampler(int firstPairCount) {
    this.firstPairCount = firstPairCount;
  }

  /** Records a conflict between two members of a group. */
  Selection addConflict(long groupId, long earlierId, long laterId, long endMicros) {
    if (earlierId == laterId) {
      return Selection.BOTH;
    }
    Group group = groups.get(groupId);
    if (group == null) {
      group = new Group();
      groups.put(groupId, group);
    } else {
      entryCount -= group.countEntries();
    }
    Selection selection = selectMembers(group, earlierId, laterId, endMicros);
    entryCount += group.countEntries();
    while (entryCount > MAX_ENTRY_COUNT) {
      Iterator<Group> oldest = groups.values().iterator();
      entryCount -= oldest.next().countEntries();
      oldest.remove();
    }
    return selection;
  }

  private Selection selectMembers(Group group, long earlierId, long laterId, long endMicros) {
    long pairId = Hashing.combineHashes(Math.min(earlierId, laterId), Math.max(earlierId, laterId));
    if (group.endMicrosByPairId.replace(pairId, endMicros) != null) {
      return Selection.BOTH;
    }
    group.removeExpired(endMicros);
    Member earlier = group.addConflict(earlierId);
    Member later = group.addConflict(laterId);
    boolean rare = group.isRare(earlier) && group.isRare(later);
    if (group.endMicrosByPairId.size() < firstPairCount + (rare ? MAX_RARE_PAIR_COUNT : 0)) {
      group.endMicrosByPairId.put(pairId, endMicros);
      return Selection.BOTH;
    }
    // The member that was selected less often wins, so that a frequent one hides no rare one.
    boolean selectsEarlier =
        earlier.selectedCount == later.selectedCount
            ? earlier.conflictCount > later.conflictCount
            : earlier.selectedCount < later.selectedCount;
    (selectsEarlier ? earlier : later).selectedCount++;
    return selectsEarlier ? Selection.EARLIER : Selection.LATER;
  }
}
