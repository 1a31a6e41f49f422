package io.raceproof.collector.peer;

import io.raceproof.protocol.cluster.ClusterMap;
import io.raceproof.protocol.cluster.Member;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One collector's view of the cluster: the newest map that it knows, and every collector's progress
 * under that map. Confined to the collector's thread.
 */
public final class Peers {
  private static final long SILENCE_MICROS = 2_000_000;
  private static final long MAX_IDLE_LAG_MICROS = 1_200_000;
  private static final long MAX_IDLE_WRITE_DELAY_MICROS = 400_000;

  private record Report(PeerMessage.Progress progress, long monotonicMicros) {}

  private final Member self;
  private final PeerNetwork network;
  private final ClusterClock clock;
  private final Map<Long, Report> reports = new HashMap<>();

  private final PeerMonitor monitor;
  private ClusterMap map = ClusterMap.EMPTY;
  private Set<Long> activeIncarnations = Set.of();

  public Peers(Member self, PeerNetwork network, ClusterClock clock) {
    this.self = self;
    this.network = network;
    this.clock = clock;
    this.monitor = new PeerMonitor(clock);
  }

  public Member getSelf() {
    return self;
  }

  public ClusterMap getMap() {
    return map;
  }

  public ClusterClock getClock() {
    return clock;
  }

  public PeerMonitor getMonitor() {
    return monitor;
  }

  public long getEpoch() {
    return map.epoch();
  }

  public void setMap(ClusterMap newMap) {
    map = newMap;
    Set<String> ownerIds = Set.copyOf(map.partitionOwners());
    activeIncarnations =
        map.collectors().stream()
            .filter(member -> ownerIds.contains(member.id()))
            .map(Member::incarnation)
            .collect(Collectors.toSet());
    reports.clear();
    monitor.setPeers(
        map.collectors().stream()
            .map(Member::incarnation)
            .filter(incarnation -> isSelfMember() && incarnation != self.incarnation())
            .collect(Collectors.toSet()));
  }

  public boolean isSelfMember() {
    return map.findCollector(self.incarnation()).isPresent();
  }

  /** Whether {@code incarnation} owns partitions, so that it is neither dead nor draining. */
  public boolean isActive(long incarnation) {
    return activeIncarnations.contains(incarnation);
  }

  public boolean isInOtherDomain(Member member) {
    return !member.sharesFailureDomain(self);
  }

  /** Also true for a member of another failure domain whose zone is unknown. */
  public boolean isInOtherZone(Member member) {
    return !member.getZoneOrDomain().equals(self.getZoneOrDomain());
  }

  public boolean isSelfDraining() {
    return isSelfMember() && !isActive(self.incarnation());
  }

  public void sendMessage(Member receiver, PeerMessage message) {
    network.sendMessage(receiver, message);
  }

  /** Sends {@code message} to every collector of the map, this one included. */
  public void broadcastMessage(PeerMessage message) {
    map.collectors().forEach(member -> network.sendMessage(member, message));
  }

  public void recordProgress(Member sender, PeerMessage.Progress progress) {
    if (sender.incarnation() != self.incarnation()) {
      clock.addReading(sender.id(), sender.incarnation(), progress.clock());
    }
    reports.put(sender.incarnation(), new Report(progress, clock.getMonotonicMicros()));
  }

  /** False for a collector of an earlier release, and until it has reported in this epoch. */
  public boolean readsParsedAccesses(Member member) {
    Report report = reports.get(member.incarnation());
    return report != null && report.progress.protocolVersion() >= 1;
  }

  /** Sends {@code message} to the other collectors if all read it, because any may relay it. */
  public void announceExamples(PeerMessage.ExamplesStored message) {
    if (getMinimum(PeerMessage.Progress::protocolVersion) >= 2) {
      map.collectors().stream()
          .filter(member -> member.incarnation() != self.incarnation())
          .forEach(member -> network.sendMessage(member, message));
    }
  }

  /** Returns the minimum of {@code field} over all collectors, or 0 until all have reported. */
  public long getMinimum(ToLongFunction<PeerMessage.Progress> field) {
    long minimum = map.collectors().isEmpty() ? 0 : Long.MAX_VALUE;
    for (Member member : map.collectors()) {
      Report report = reports.get(member.incarnation());
      minimum = Math.min(minimum, report == null ? 0 : field.applyAsLong(report.progress));
    }
    return minimum;
  }

  /**
   * Returns the receive time that all replays have reached, or {@link Long#MAX_VALUE} after them.
   */
  public long getReplayedMicros() {
    return getMinimum(PeerMessage.Progress::replayedMicros);
  }

  public boolean isReplaying() {
    return getReplayedMicros() != Long.MAX_VALUE;
  }

  /** Whether every collector has reported progress that {@code condition} accepts. */
  public boolean isEveryCollector(Predicate<PeerMessage.Progress> condition) {
    return getMinimum(progress -> condition.test(progress) ? 1 : 0) == 1;
  }

  /** Returns the latest progress of the responsive collectors that own partitions. */
  public Stream<PeerMessage.Progress> streamProgress() {
    return map.collectors().stream()
        .filter(member -> isResponsive(member) && isActive(member.incarnation()))
        .map(member -> Objects.requireNonNull(reports.get(member.incarnation())).progress);
  }

  /** Whether some collector is slow with new batches, so that replays and repairs should yield. */
  public boolean isAnyCollectorBusy() {
    long overdueMicros = clock.getWallMicros() - MAX_IDLE_LAG_MICROS;
    return isAnyCollectorShortOfCapacity()
        || streamProgress().anyMatch(progress -> progress.processedMicros() < overdueMicros);
  }

  /** Whether some collector's emitters or appends wait. A takeover's old batches do not count. */
  public boolean isAnyCollectorShortOfCapacity() {
    return streamProgress()
        .map(PeerMessage.Progress::load)
        .anyMatch(
            load -> load.overloaded() || load.writeDelayMicros() > MAX_IDLE_WRITE_DELAY_MICROS);
  }

  /** Whether at least half of the collectors lack capacity. */
  public boolean isClusterOverloaded() {
    return 2 * streamProgress().filter(progress -> progress.load().overloaded()).count()
        >= Math.max(2, map.collectors().size());
  }

  /** Whether {@code member} has recently reported progress. */
  public boolean isResponsive(Member member) {
    Report report = reports.get(member.incarnation());
    return report != null && report.monotonicMicros > clock.getMonotonicMicros() - SILENCE_MICROS;
  }

  /** Returns the time before which {@code member} sends only replayed batches, or 0 if unknown. */
  public long getProcessedMicros(Member member) {
    Report report = reports.get(member.incarnation());
    return report == null ? 0 : report.progress.processedMicros();
  }

  /** Returns how long an append to the log of {@code member} takes, or 0 if unknown. */
  public long getWriteDelayMicros(Member member) {
    Report report = reports.get(member.incarnation());
    return report == null ? 0 : report.progress.load().writeDelayMicros();
  }

  /** Returns the maximum of {@code field} over the collectors that have reported, or 0. */
  public long getMaximum(ToLongFunction<PeerMessage.Progress> field) {
    return reports.values().stream().map(Report::progress).mapToLong(field).max().orElse(0);
  }
}
