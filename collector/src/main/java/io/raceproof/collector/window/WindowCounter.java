package io.raceproof.collector.window;

import io.raceproof.analysis.window.Completeness;
import io.raceproof.analysis.window.WindowView;
import io.raceproof.analysis.window.Windows;
import io.raceproof.collector.peer.Peers;
import io.raceproof.collector.platform.Worker;
import io.raceproof.protocol.cluster.ClusterMap;
import io.raceproof.protocol.cluster.CollectorStatus;
import io.raceproof.protocol.cluster.WindowDefect;
import io.raceproof.protocol.io.Timeline;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts each second of this collector's partitions once, when its state is decided. A worker
 * judges them. Confined to the collector's thread.
 */
public final class WindowCounter {
  private static final Logger LOGGER = LoggerFactory.getLogger(WindowCounter.class);
  private static final int RECENT_SECOND_COUNT = 30;

  /** Bounds the work after a clock jump or a long outage; older open seconds are incomplete. */
  private static final int MAX_OPEN_SECOND_COUNT = 3600;

  private final Peers peers;
  private final Worker worker;
  private final TreeSet<Long> openSeconds = new TreeSet<>();
  private final TreeMap<Long, CollectorStatus.WindowSecond> recentSeconds = new TreeMap<>();
  private long nextSecond;
  private boolean judging;
  private long completeCount;
  private long incompleteCount;

  public WindowCounter(Peers peers, Worker worker, long startMicros) {
    this.worker = worker;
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
    while (openSeconds.size() > MAX_OPEN_SECOND_COUNT) {
      openSeconds.pollFirst();
      incompleteCount += countPartitions();
    }
    if (judging) {
      return;
    }
    judging = true;
    List<Long> seconds = List.copyOf(openSeconds);
    ClusterMap map = peers.getMap();
    String selfId = peers.getSelf().id();
    int partitionCount = countPartitions();
    worker.submitTask(
        () ->
            seconds.stream()
                .flatMap(
                    second ->
                        decideSecond(
                            view, second, partitionCount, keyHash -> map.isOwner(selfId, keyHash))
                            .stream())
                .toList(),
        decided -> {
          judging = false;
          decided.forEach(this::countSecond);
        },
        failure -> {
          judging = false;
          LOGGER.error("Judging {} open seconds failed", seconds.size(), failure);
        });
  }

  public CollectorStatus.Windows getCounts() {
    return new CollectorStatus.Windows(
        (long) openSeconds.size() * countPartitions(),
        completeCount,
        incompleteCount,
        List.copyOf(recentSeconds.values()));
  }

  private void countSecond(CollectorStatus.WindowSecond decided) {
    if (openSeconds.remove(decided.epochSecond())) {
      Timeline.logStage(Timeline.Stage.SEALED, decided.epochSecond(), decided.incomplete());
      completeCount += decided.complete();
      incompleteCount += decided.incomplete();
      recentSeconds.put(decided.epochSecond(), decided);
      if (recentSeconds.size() > RECENT_SECOND_COUNT) {
        recentSeconds.pollFirstEntry();
      }
    }
  }

  private static Optional<CollectorStatus.WindowSecond> decideSecond(
      WindowView view, long second, int partitionCount, Predicate<Long> ownsKey) {
    long micros = second * Windows.LENGTH_MICROS;
    int incomplete = partitionCount;
    Completeness.State state =
        view.judgeWindows(micros, micros, WindowDefect::affectsAnyPattern).state();
    if (state == Completeness.State.COMPLETE) {
      state =
          view.judgeWindows(
                  micros, micros, defect -> listPartitions(defect, ownsKey).findAny().isPresent())
              .state();
      incomplete =
          (int)
              view.coverage().defects().stream()
                  .filter(defect -> defect.overlapsRange(micros, Windows.getEnd(micros)))
                  .flatMap(defect -> listPartitions(defect, ownsKey))
                  .distinct()
                  .count();
    }
    return state == Completeness.State.OPEN
        ? Optional.empty()
        : Optional.of(
            new CollectorStatus.WindowSecond(second, partitionCount - incomplete, incomplete));
  }

  private static Stream<Integer> listPartitions(WindowDefect defect, Predicate<Long> ownsKey) {
    return defect.scope() != WindowDefect.Scope.KEYS
        ? Stream.empty()
        : defect.ids().stream().filter(ownsKey).map(ClusterMap::getPartition);
  }

  private int countPartitions() {
    return Collections.frequency(peers.getMap().partitionOwners(), peers.getSelf().id());
  }
}
