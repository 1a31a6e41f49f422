package io.raceproof.benchmarks.overload;

import io.raceproof.protocol.concurrent.PeriodicTask;
import io.raceproof.protocol.status.EmitterStatus;
import io.raceproof.server.rpc.Polling;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The faults of {@link FailoverCommand}. None touches a collector of zone 0. */
enum Fault {
  /** One collector runs for a tenth of each half second. */
  SLOW_COLLECTOR,
  /** One collector is killed, and restarts with an empty disk. */
  DESTROYED_COLLECTOR,
  KILLED_LEADER,
  /** A tenth of the emitters reach no collector. */
  CUT_OFF_EMITTERS,
  /**
   * A zone's nodes and a third of the emitters reach only each other. Those emitters are retired as
   * by {@code emitters watch}.
   */
  LOST_ZONE,
  DOUBLE_LOAD,
  /** No emitter of the fleet reaches a collector, so all are late afterwards. */
  CUT_OFF_FLEET;

  private static final int LOST_ZONE_INDEX = 2;
  private static final Duration RUN_TIME = Duration.ofMillis(50);
  private static final long PAUSE_MILLIS = 400;
  private static final Duration WATCH_INTERVAL = Duration.ofSeconds(3);

  int getLoadFactor() {
    return this == DOUBLE_LOAD ? 2 : 1;
  }

  /** Closing the result ends the fault. */
  Closeable injectFault(ZonedCluster cluster, SessionFleet fleet) throws IOException {
    return switch (this) {
      case SLOW_COLLECTOR -> slowNode(cluster.listCollectors(1).get(0));
      case DESTROYED_COLLECTOR -> {
        cluster.listCollectors(1).get(1).destroyNode();
        yield cluster::startStoppedNodes;
      }
      case KILLED_LEADER -> {
        cluster.findLeader().killProcess();
        yield cluster::startStoppedNodes;
      }
      case CUT_OFF_EMITTERS -> {
        fleet.setPartition((emitterIndex, address) -> emitterIndex % 10 == 0);
        yield () -> fleet.setPartition(SessionFleet.Partition.NONE);
      }
      case CUT_OFF_FLEET -> {
        fleet.setPartition((emitterIndex, address) -> true);
        yield () -> fleet.setPartition(SessionFleet.Partition.NONE);
      }
      case LOST_ZONE -> cutOffZone(cluster, fleet);
      case DOUBLE_LOAD -> () -> {};
    };
  }

  private static Closeable slowNode(ZonedCluster.Node node) {
    PeriodicTask throttle =
        PeriodicTask.start(
            "bench-throttle",
            RUN_TIME,
            () -> {
              node.pauseProcess();
              Polling.sleepMillis(PAUSE_MILLIS);
              node.resumeProcess();
            });
    return () -> {
      throttle.close();
      node.resumeProcess();
    };
  }

  private static Closeable cutOffZone(ZonedCluster cluster, SessionFleet fleet) throws IOException {
    String prefix = cluster.getZoneAddress(LOST_ZONE_INDEX) + ":";
    fleet.setPartition(
        (emitterIndex, address) -> isInLostZone(emitterIndex) != address.startsWith(prefix));
    cluster.cutOffZone(LOST_ZONE_INDEX);
    Set<String> emitterIds =
        IntStream.range(0, fleet.getEmitterCount())
            .filter(Fault::isInLostZone)
            .mapToObj(index -> EmitterStatus.formatId(fleet.getEmitterId(index)))
            .collect(Collectors.toSet());
    PeriodicTask watcher =
        PeriodicTask.start(
            "bench-watcher", WATCH_INTERVAL, () -> cluster.retireEndedEmitters(emitterIds));
    return () -> {
      watcher.close();
      cluster.healPartitions();
      fleet.setPartition(SessionFleet.Partition.NONE);
    };
  }

  private static boolean isInLostZone(int emitterIndex) {
    return emitterIndex % ZonedCluster.ZONE_COUNT == LOST_ZONE_INDEX;
  }
}
