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
import java.util.List;
import java.util.Map;
import java.util.Optional;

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

  /** A member that {@code reporterCount} peers, a majority, have measured as slow. */
  record Outlier(Member member, int reporterCount, long maxDelayMillis) {}

  private record Link(long reporterIncarnation, long peerIncarnation) {}

  private record SlowReport(long delayMillis, Instant at) {}

  private final Map<Link, SlowReport> reports = new HashMap<>();
  private final Map<String, Instant> ejectedSeenTimes = new HashMap<>();

  void recordHealth(Member reporter, CollectorHealth health, Instant now) {
    health
        .slowPeerDelayMillis()
        .forEach(
            (peer, delayMillis) ->
                reports.put(
                    new Link(reporter.incarnation(), peer), new SlowReport(delayMillis, now)));
  }

  /** Records that {@code member} is outside the map and may be running. */
  void markEjected(Member member, Instant now) {
    ejectedSeenTimes.put(member.id(), now);
  }

  void markAdmitted(Member member) {
    ejectedSeenTimes.remove(member.id());
    reports
        .keySet()
        .removeIf(
            link ->
                link.peerIncarnation() == member.incarnation()
                    || link.reporterIncarnation() == member.incarnation());
  }

  boolean isEjected(Member member) {
    return ejectedSeenTimes.containsKey(member.id());
  }

  Optional<Outlier> findOutlier(ClusterMap map, Instant now) {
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
    return map.collectors().stream()
        .map(
            member -> {
              List<Long> delays = delaysByPeer.getOrDefault(member.incarnation(), List.of());
              return new Outlier(member, delays.size(), delays.stream().reduce(0L, Math::max));
            })
        .filter(outlier -> 2 * outlier.reporterCount() > map.collectors().size() - 1)
        .max(
            Comparator.comparingInt(Outlier::reporterCount)
                .thenComparingLong(Outlier::maxDelayMillis));
  }

  /** Whether the others can carry the load and store two copies without {@code member}. */
  boolean canEject(Membership membership, Member member, Instant now) {
    long ejectedCount =
        ejectedSeenTimes.values().stream().filter(now.minus(EJECTED_TIMEOUT)::isBefore).count();
    long totalCount = membership.getMap().collectors().size() + ejectedCount;
    return ejectedCount < Math.max(1, totalCount / COLLECTORS_PER_EJECTION)
        && isDispensable(membership, member);
  }

  /** Whether the other active members span two failure domains. */
  static boolean isDispensable(Membership membership, Member member) {
    return membership.getMap().collectors().stream()
            .filter(other -> !other.id().equals(member.id()) && !membership.isDraining(other.id()))
            .map(Member::failureDomain)
            .distinct()
            .count()
        >= 2;
  }

  /** Returns how long {@code member} must pass its load test, which doubles with each return. */
  static Duration getProbation(Membership membership, Member member, Instant now) {
    return FIRST_PROBATION.multipliedBy(
        1L << Math.min(MAX_PROBATION_DOUBLING_COUNT, membership.countRejoins(member, now)));
  }
}
