package io.raceproof.controller.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.raceproof.protocol.cluster.ClusterMap;
import io.raceproof.protocol.cluster.CollectorStatus.WindowSecond;
import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.cluster.Role;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** The known nodes, the partition map of the live collectors, and their saved window counts. */
@Stored
public final class Membership {
  public static final int RECENT_SECOND_COUNT = 120;

  /** The key under which the counts of ended incarnations accumulate. */
  private static final long ENDED_INCARNATIONS = 0;

  private static final Duration REJOIN_RETENTION = Duration.ofMinutes(5);

  private final SortedMap<String, Member> nodes = new TreeMap<>();
  private final SortedSet<String> drainingIds = new TreeSet<>();
  private final SortedMap<Long, StateCommand.WindowCounts> windowCounts = new TreeMap<>();
  private final SortedMap<String, Rejoins> rejoins = new TreeMap<>();
  private ClusterMap map = ClusterMap.EMPTY;

  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  private final SortedSet<String> replacedIds = new TreeSet<>();

  /** Collectors report only their last 30 seconds to a new leader. */
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  private final NavigableMap<Long, WindowSecond> recentSeconds = new TreeMap<>();

  private record Rejoins(long incarnation, int count, Instant lastAt) {}

  /** Returns how often this incarnation has recently returned after it was declared dead. */
  public int countRejoins(Member member, Instant now) {
    Rejoins known = rejoins.get(member.id());
    return known != null
            && known.incarnation() == member.incarnation()
            && now.isBefore(known.lastAt().plus(REJOIN_RETENTION))
        ? known.count()
        : 0;
  }

  public Collection<Member> listNodes() {
    return Collections.unmodifiableCollection(nodes.values());
  }

  public Optional<Member> findNode(String nodeId) {
    return Optional.ofNullable(nodes.get(nodeId));
  }

  public boolean isDraining(String nodeId) {
    return drainingIds.contains(nodeId);
  }

  /** Whether the collector has left the map, and the others have since copied all its examples. */
  public boolean isReplaced(String nodeId) {
    return replacedIds.contains(nodeId);
  }

  /** Lists the collectors outside the map that may hold an example which those inside it lack. */
  public List<Member> listAbsentHolders() {
    List<String> presentIds = map.collectors().stream().map(Member::id).toList();
    return nodes.values().stream()
        .filter(node -> node.roles().contains(Role.COLLECTOR))
        .filter(node -> !presentIds.contains(node.id()) && !isReplaced(node.id()))
        .toList();
  }

  /** Whether both copies of a reader's example may be absent. */
  public boolean mayLackExamples() {
    return listAbsentHolders().size() > 1;
  }

  public ClusterMap getMap() {
    return map;
  }

  /** Returns the saved counts by incarnation. Their sum covers every collector that ever ran. */
  public Map<Long, StateCommand.WindowCounts> getWindowCounts() {
    return Collections.unmodifiableMap(windowCounts);
  }

  /** Returns the saved totals of all collectors, by epoch second. */
  public Map<Long, WindowSecond> getRecentSeconds() {
    return Collections.unmodifiableMap(recentSeconds);
  }

  void saveRecentSeconds(List<WindowSecond> seconds) {
    seconds.forEach(second -> recentSeconds.put(second.epochSecond(), second));
    while (recentSeconds.size() > RECENT_SECOND_COUNT) {
      recentSeconds.pollFirstEntry();
    }
  }

  void registerNode(Member member) {
    nodes.put(member.id(), member);
  }

  void removeNode(String nodeId) {
    nodes.remove(nodeId);
    rejoins.remove(nodeId);
    drainingIds.remove(nodeId);
    replacedIds.remove(nodeId);
  }

  void markReplaced(List<String> nodeIds, long mapEpoch) {
    if (mapEpoch == map.epoch()) {
      replacedIds.addAll(nodeIds);
      replacedIds.retainAll(nodes.keySet());
    }
  }

  void addCollector(Member member, long knownEpoch, Instant at, boolean upgraded) {
    if (map.findCollector(member.incarnation()).isPresent() && knownEpoch <= map.epoch()) {
      return;
    }
    if (knownEpoch > 0 && (!upgraded || map.findCollector(member.incarnation()).isEmpty())) {
      recordRejoin(member, at);
    }
    registerNode(member);
    List<Member> collectors = new ArrayList<>(map.collectors());
    if (knownEpoch > map.epoch()) {
      // This map does not describe the collectors' shards, so version 3 reassigns every partition.
      map =
          upgraded
              ? new ClusterMap(knownEpoch, List.of(), List.of(), List.of())
              : new ClusterMap(
                  knownEpoch, map.collectors(), map.partitionOwners(), map.partitionEpochs());
    }
    collectors.removeIf(collector -> collector.id().equals(member.id()));
    collectors.add(member);
    rebalancePartitions(collectors, upgraded);
  }

  /** Skips those whose id is in the map, which a restart may have taken meanwhile. */
  void readmitCollectors(List<Member> members, Instant at) {
    List<Member> collectors = new ArrayList<>(map.collectors());
    for (Member member : members) {
      if (collectors.stream().noneMatch(collector -> collector.id().equals(member.id()))) {
        recordRejoin(member, at);
        registerNode(member);
        collectors.add(member);
      }
    }
    if (collectors.size() > map.collectors().size()) {
      rebalancePartitions(collectors, /* upgraded= */ true);
    }
  }

  void expireCollectors(Set<Long> incarnations, boolean upgraded) {
    List<Member> collectors = new ArrayList<>(map.collectors());
    if (collectors.removeIf(collector -> incarnations.contains(collector.incarnation()))) {
      rebalancePartitions(collectors, upgraded);
    }
  }

  void setDraining(String nodeId, boolean draining, boolean upgraded) {
    if (draining ? drainingIds.add(nodeId) : drainingIds.remove(nodeId)) {
      rebalancePartitions(map.collectors(), upgraded);
    }
  }

  void saveWindowCounts(List<StateCommand.WindowCounts> updates) {
    for (StateCommand.WindowCounts counts : updates) {
      if (map.findCollector(counts.incarnation()).isPresent()) {
        windowCounts.put(counts.incarnation(), counts);
      }
    }
  }

  private void recordRejoin(Member member, Instant at) {
    rejoins.put(member.id(), new Rejoins(member.incarnation(), countRejoins(member, at) + 1, at));
  }

  private void rebalancePartitions(List<Member> collectors, boolean upgraded) {
    map = map.rebalancePartitions(collectors, drainingIds);
    collectors.forEach(collector -> replacedIds.remove(collector.id()));
    long complete = 0;
    long incomplete = 0;
    for (StateCommand.WindowCounts counts : List.copyOf(windowCounts.values())) {
      // An incarnation that rejoins reports its totals again.
      boolean mayRejoin =
          upgraded
              && nodes.values().stream()
                  .anyMatch(node -> node.incarnation() == counts.incarnation());
      if (!mayRejoin && map.findCollector(counts.incarnation()).isEmpty()) {
        windowCounts.remove(counts.incarnation());
        complete += counts.complete();
        incomplete += counts.incomplete();
      }
    }
    windowCounts.put(
        ENDED_INCARNATIONS,
        new StateCommand.WindowCounts(ENDED_INCARNATIONS, complete, incomplete));
  }
}
