package io.raceproof.collector.window;

import io.raceproof.analysis.window.Completeness;
import io.raceproof.analysis.window.WindowView;
import io.raceproof.analysis.window.Windows;
import io.raceproof.collector.peer.Peers;
import io.raceproof.protocol.cluster.ClusterMap;
import io.raceproof.protocol.cluster.CollectorStatus;
import io.raceproof.protocol.cluster.WindowDefect;
import io.raceproof.protocol.io.Timeline;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Counts each second of this collector's partitions once, when its state is decided. Confined to
 * the collector's thread.
 */
public final class WindowCounter {
  private static final int RECENT_SECOND_COUNT = 30;

  /** Bounds the work after a clock jump or a long outage; older open seconds are incomplete. */
  private static final int MAX_OPEN_SECOND_COUNT = 3600;

  private final Peers peers;
  private final TreeSet<Long> openSeconds = new TreeSet<>();
  private final TreeMap<Long, CollectorStatus.WindowSecond> recentSeconds = new TreeMap<>();
  private long nextSecond;
  private long completeCount;
  private long incompleteCount;

  public WindowCounter(Peers peers, long startMicros) {
    this.peers = peers;
    this.nextSecond = startMicros / Windows.LENGTH_MICROS;
  }

  public long getOldestOpenMicros() {
    return (openSeconds.isEmpty() ? nextSecond : openSeconds.first()) * Windows.LENGTH_MICROS;
  }

  public void countWindows(WindowView view, long nowMicros) {
    long currentSecond = nowMicros / Windows.LENGTH_MICROS;
    for (nextSecond = Math.max(nextSecond, currentSecond - MAX_OPEN_SECOND_COUNT);
        nextSecond <= currentSecond;
        nextSecond++) {
      openSeconds.add(nextSecond);
    }
    int partitionCount = countPartitions();
    openSeconds.removeIf(second -> decideSecond(view, second, partitionCount));
    while (openSeconds.size() > MAX_OPEN_SECOND_COUNT) {
      openSeconds.pollFirst();
      incompleteCount += partitionCount;
    }
  }

  public CollectorStatus.Windows getCounts() {
    return new CollectorStatus.Windows(
        (long) openSeconds.size() * countPartitions(),
        completeCount,
        incompleteCount,
        List.copyOf(recentSeconds.values()));
  }

  private boolean decideSecond(WindowView view, long second, int partitionCount) {
    long micros = second * Windows.LENGTH_MICROS;
    int incomplete = partitionCount;
    Completeness.State state =
        view.judgeWindows(micros, micros, WindowDefect::affectsAnyPattern).state();
    if (state == Completeness.State.COMPLETE) {
      state =
          view.judgeWindows(
                  micros, micros, defect -> listOwnedPartitions(defect).findAny().isPresent())
              .state();
      incomplete =
          (int)
              view.coverage().defects().stream()
                  .filter(defect -> defect.overlapsRange(micros, Windows.getEnd(micros)))
                  .flatMap(this::listOwnedPartitions)
                  .distinct()
                  .count();
    }
    if (state == Completeness.State.OPEN) {
      return false;
    }
    Timeline.logStage(Timeline.Stage.SEALED, second, incomplete);
    completeCount += partitionCount - incomplete;
    incompleteCount += incomplete;
    recentSeconds.put(
        second, new CollectorStatus.WindowSecond(second, partitionCount - incomplete, incomplete));
    if (recentSeconds.size() > RECENT_SECOND_COUNT) {
      recentSeconds.pollFirstEntry();
    }
    return true;
  }

  private Stream<Integer> listOwnedPartitions(WindowDefect defect) {
    return defect.scope() != WindowDefect.Scope.KEYS
        ? Stream.empty()
        : defect.ids().stream()
            .filter(keyHash -> peers.getMap().isOwner(peers.getSelf().id(), keyHash))
            .map(ClusterMap::getPartition);
  }

  private int countPartitions() {
    return Collections.frequency(peers.getMap().partitionOwners(), peers.getSelf().id());
  }
}
