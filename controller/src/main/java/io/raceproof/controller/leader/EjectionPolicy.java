package io.raceproof.controller.leader;

import io.raceproof.controller.state.Membership;
import io.raceproof.protocol.cluster.ClusterMap;
import io.raceproof.protocol.cluster.CollectorHealth;
import io.raceproof.protocol.cluster.Member;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Decides which collector is ejected for being slow, and when it returns. See
 * journal/slow-machines.md. Callers hold the state's lock.
 */
final class EjectionPolicy {
  /** Packet loss stalls a collector's connections at different times. */
  private static final Duration REPORT_RETENTION = Duration.ofSeconds(5);

  /** An ejected collector that stays silent for longer counts as dead, not toward the limit. */
  private static final Duration EJECTED_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration FIRST_PROBATION = Duration.ofSeconds(3);
  private static final int MAX_PROBATION_DOUBLING_COUNT = 6;
  private static final int COLLECTORS_PER_EJECTION = 5;
  private static final int ZONE_COUNT = 3;

  /** Below this round trip, a delay that load explains is no reason for an ejection. */
  private static final Duration MAX_EXPLAINED_DELAY = Duration.ofSeconds(8);

  /** A slow collector can itself prolong a rebuild, so that explains its delay only this long. */
  private static final Duration MAX_REBUILD_TIME = Duration.ofMinutes(2);

  /**
   * Collectors that return within this time of another restart only the beginning of its replay.
   */
  private static final Duration ADMISSION_GROUP_TIME = Duration.ofSeconds(3);

  /**
   * A member that {@code reporterCount} peers, a majority, have measured as slow, or that is {@link
   * CollectorHealth#starved}.
   */
  record Outlier(Member member, int reporterCount, long maxDelayMillis, boolean starved) {
    String describeCause() {
      return starved
          ? "its analysis is behind, and gets under half as much of a CPU as its peers"
          : "%d peers measured round trips of up to %d ms, far above their others"
              .formatted(reporterCount, maxDelayMillis);
    }
  }

  private record Link(long reporterIncarnation, long peerIncarnation) {}

  private record SlowReport(long delayMillis, Instant at) {}

  private record Ejection(String zoneOrDomain, Instant seenAt) {}

  private final Map<Link, SlowReport> reports = new HashMap<>();
  private final Map<String, Ejection> ejections = new HashMap<>();

  /** By node id, for the collectors whose latest heartbeat reported that state. */
  private final Map<String, Instant> rebuildStartTimes = new HashMap<>();

  private final Set<String> saturatedIds = new HashSet<>();
  private final Set<String> starvedIds = new HashSet<>();
  private Instant lastAdmissionAt = Instant.MIN;

  void recordHealth(Member reporter, CollectorHealth health, Instant now) {
    if (health.rebuilding()) {
      rebuildStartTimes.putIfAbsent(reporter.id(), now);
    } else {
      rebuildStartTimes.remove(reporter.id());
    }
    updateIds(saturatedIds, reporter.id(), health.saturated());
    updateIds(starvedIds, reporter.id(), health.starved());
    health
        .slowPeerDelayMillis()
        .forEach(
            (peer, delayMillis) ->
                reports.put(
                    new Link(reporter.incarnation(), peer), new SlowReport(delayMillis, now)));
  }

  /** Records that {@code member} is outside the map and may be running. */
  void markEjected(Member member, Instant now) {
    ejections.put(member.id(), new Ejection(member.getZoneOrDomain(), now));
  }

  /**
   * Whether {@code member} should return only after the running rebuild, which a new map would
   * restart. A saturated cluster needs its capacity at once.
   */
  boolean delaysAdmission(ClusterMap map, Member member, Instant now) {
    return now.isAfter(lastAdmissionAt.plus(ADMISSION_GROUP_TIME))
        && map.collectors().stream().anyMatch(other -> isRebuilding(other, now))
        && !areOthersSaturated(map, member);
  }

  void markAdmitted(Member member, Instant now) {
    lastAdmissionAt = now;
    ejections.remove(member.id());
    starvedIds.remove(member.id());
    reports
        .keySet()
        .removeIf(
            link ->
                link.peerIncarnation() == member.incarnation()
                    || link.reporterIncarnation() == member.incarnation());
  }

  boolean isEjected(Member member) {
    return ejections.containsKey(member.id());
  }

  /** Returns the worst first. */
  List<Outlier> listOutliers(ClusterMap map, Instant now) {
    reports.values().removeIf(report -> report.at().plus(REPORT_RETENTION).isBefore(now));
    Map<Long, List<Long>> delaysByPeer = new HashMap<>();
    reports.forEach(
        (link, report) -> {
          if (map.findCollector(link.reporterIncarnation()).isPresent()) {
            delaysByPeer
                .computeIfAbsent(link.peerIncarnation(), unused -> new ArrayList<>())
                .add(report.delayMillis());
          }
        });
    Predicate<Member> isReported =
        member ->
            2 * delaysByPeer.getOrDefault(member.incarnation(), List.of()).size()
                > map.collectors().size() - 1;
    return map.collectors().stream()
        .map(
            member -> {
              List<Long> delays = delaysByPeer.getOrDefault(member.incarnation(), List.of());
              return new Outlier(
                  member,
                  delays.size(),
                  delays.stream().reduce(0L, Math::max),
                  starvedIds.contains(member.id()) && !isRebuilding(member, now));
            })
        .filter(
            outlier ->
                outlier.starved()
                    || (isReported.test(outlier.member())
                        && (outlier.maxDelayMillis() >= MAX_EXPLAINED_DELAY.toMillis()
                            || !isDelayExplained(map, outlier.member(), now)
                            || isWholeZone(map, outlier.member(), isReported))))
        .sorted(
            Comparator.comparingInt(Outlier::reporterCount)
                .thenComparingLong(Outlier::maxDelayMillis)
                .reversed())
        .toList();
  }

  /** Returns the worst outliers, as far as the others can do without them. */
  List<Outlier> selectEjections(Membership membership, Instant now) {
    List<Outlier> outliers = listOutliers(membership.getMap(), now);
    List<Member> members = outliers.stream().map(Outlier::member).toList();
    int count = 0;
    while (count < members.size() && canEject(membership, members.subList(0, count + 1), now)) {
      count++;
    }
    return outliers.subList(0, count);
  }

  /**
   * Whether {@code condition} holds for exactly the several collectors of {@code member}'s zone.
   * Load does not select a zone, and the zone's loss itself makes the others look saturated.
   */
  static boolean isWholeZone(ClusterMap map, Member member, Predicate<Member> condition) {
    Predicate<Member> inZone = other -> other.getZoneOrDomain().equals(member.getZoneOrDomain());
    return member.findZone().isPresent()
        && map.collectors().stream().filter(inZone).count() > 1
        && map.collectors().stream().allMatch(other -> condition.test(other) == inZone.test(other));
  }

  /** Whether the others can carry the load and store two copies without {@code members}. */
  private boolean canEject(Membership membership, List<Member> members, Instant now) {
    List<String> absentZones =
        ejections.values().stream()
            .filter(ejection -> now.minus(EJECTED_TIMEOUT).isBefore(ejection.seenAt()))
            .map(Ejection::zoneOrDomain)
            .toList();
    int totalCount = membership.getMap().collectors().size() + absentZones.size();
    List<String> ejectedZones =
        Stream.concat(absentZones.stream(), members.stream().map(Member::getZoneOrDomain)).toList();
    // A cluster is sized for the loss of one zone, so one zone may be ejected whole.
    int maxCount =
        Set.copyOf(ejectedZones).size() == 1
            ? (totalCount + ZONE_COUNT - 1) / ZONE_COUNT
            : totalCount / COLLECTORS_PER_EJECTION;
    return ejectedZones.size() <= maxCount && areDispensable(membership, members);
  }

  /**
   * Whether {@code member} rebuilds, or half of the others are saturated. Moving its partitions
   * would then add to the load that delays it.
   */
  boolean isDelayExplained(ClusterMap map, Member member, Instant now) {
    return isRebuilding(member, now) || areOthersSaturated(map, member);
  }

  private boolean isRebuilding(Member member, Instant now) {
    Instant rebuildStartAt = rebuildStartTimes.get(member.id());
    return rebuildStartAt != null && now.isBefore(rebuildStartAt.plus(MAX_REBUILD_TIME));
  }

  private boolean areOthersSaturated(ClusterMap map, Member member) {
    long saturatedCount =
        map.collectors().stream()
            .filter(other -> !other.equals(member) && saturatedIds.contains(other.id()))
            .count();
    return saturatedCount > 0 && 2 * saturatedCount >= map.collectors().size() - 1;
  }

  /** Whether the other active members span two failure domains. */
  static boolean areDispensable(Membership membership, List<Member> members) {
    List<String> ids = members.stream().map(Member::id).toList();
    return membership.getMap().collectors().stream()
            .filter(other -> !ids.contains(other.id()) && !membership.isDraining(other.id()))
            .map(Member::failureDomain)
            .distinct()
            .count()
        >= 2;
  }

  private static void updateIds(Set<String> ids, String id, boolean included) {
    if (included) {
      ids.add(id);
    } else {
      ids.remove(id);
    }
  }

  /** Returns how long {@code member} must pass its load test, which doubles with each return. */
  static Duration getProbation(Membership membership, Member member, Instant now) {
    return FIRST_PROBATION.multipliedBy(
        1L << Math.min(MAX_PROBATION_DOUBLING_COUNT, membership.countRejoins(member, now)));
  }
}
