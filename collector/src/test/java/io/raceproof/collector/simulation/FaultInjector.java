package io.raceproof.collector.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Starts faults. The caller ends each one, and lets copies be repaired before the next disk is
 * lost.
 */
final class FaultInjector {
  static final long MAX_CLOCK_JUMP_MICROS = 2 * EventQueue.SECOND;

  enum Fault {
    POWER_LOSS,
    EMPTY_DISK,
    STALE_DISK,
    CORRUPT_DISK,
    FULL_DISK,
    SLOW_DISK,
    CLUSTER_POWER_LOSS,
    EMPTY_DISK_AND_PAUSED_PEER,
    COLLECTOR_PAUSE,
    COLLECTOR_CLOCK_JUMP,
    COLLECTOR_PARTITION,
    ONE_WAY_PARTITION,
    PEER_PARTITION,
    MESSAGE_LOSS,
    CONTROLLER_OUTAGE,
    COLLECTOR_ADDITION,
    COLLECTOR_DRAIN,
    EMITTER_KILL,
    EMITTER_RESTART,
    EMITTER_PAUSE,
    EMITTER_PARTITION,
    WITHHELD_BATCH,
    LEADER_CHANGE,
    FLAPPING_LINK,
    STARVED_CPU,
    FIREWALLED_EMITTER_PAUSE,
    VANISHED_HOST,
    RETIRED_RUNNING_EMITTER,
    RETIRED_DISCONNECTED_EMITTER
  }

  /** The faults that may overlap any other. */
  static final List<Fault> SECONDARY_FAULTS =
      List.of(
          Fault.MESSAGE_LOSS,
          Fault.CONTROLLER_OUTAGE,
          Fault.EMITTER_KILL,
          Fault.EMITTER_RESTART,
          Fault.EMITTER_PAUSE,
          Fault.WITHHELD_BATCH);

  static final List<Fault> DISK_DAMAGE_FAULTS =
      List.of(
          Fault.EMPTY_DISK, Fault.STALE_DISK, Fault.CORRUPT_DISK, Fault.EMPTY_DISK_AND_PAUSED_PEER);

  private final SimulatedCluster cluster;

  FaultInjector(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Starts {@code fault} on a random machine, and returns the action that ends it. */
  Runnable startFault(Fault fault) {
    SimulatedCollector collector = cluster.drawElement(cluster.collectors);
    SimulatedEmitter emitter = cluster.drawElement(cluster.listRunningEmitters());
    cluster.history.faults.add(
        String.format(
            "%s (%s, %s) at %d ms",
            fault,
            collector.host,
            emitter.host,
            (cluster.queue.getNowMicros() - EventQueue.START_MICROS) / 1000));
    return switch (fault) {
      case POWER_LOSS ->
          crashCollector(collector, () -> collector.getDisk().tearTail(cluster.queue.random));
      case EMPTY_DISK -> crashCollector(collector, collector::installEmptyDisk);
      case STALE_DISK -> {
        SimulatedDisk snapshot = collector.getDisk().createSnapshot();
        cluster.queue.runFor(3 * EventQueue.SECOND);
        yield crashCollector(collector, () -> collector.installDisk(snapshot));
      }
      case CORRUPT_DISK -> {
        SimulatedDisk disk = collector.getDisk();
        collector.installDisk(disk.createSnapshot());
        collector.installDisk(disk);
        disk.corruptSegments(cluster.queue.random);
        yield crashLater(collector);
      }
      case FULL_DISK -> toggleFault(collector.getDisk()::setFull);
      case SLOW_DISK ->
          toggleFault(
              slow ->
                  collector.diskDelayMicros =
                      slow ? cluster.queue.random.nextLong(3 * EventQueue.SECOND) : 0);
      case CLUSTER_POWER_LOSS ->
          toggleFault(
              down ->
                  cluster.collectors.forEach(
                      down ? SimulatedCollector::losePower : SimulatedCollector::startProcess));
      case EMPTY_DISK_AND_PAUSED_PEER -> {
        SimulatedCollector peer =
            cluster.collectors.get(
                (cluster.collectors.indexOf(collector) + 1) % cluster.collectors.size());
        crashCollector(collector, collector::installEmptyDisk).run();
        yield toggleFault(peer.process::setPaused);
      }
      case COLLECTOR_PAUSE -> toggleFault(collector.process::setPaused);
      case COLLECTOR_CLOCK_JUMP ->
          toggleFault(
              jumped ->
                  collector.process.setClockOffset(
                      jumped
                          ? cluster.queue.random.nextLong(
                              -MAX_CLOCK_JUMP_MICROS, MAX_CLOCK_JUMP_MICROS)
                          : 0));
      case COLLECTOR_PARTITION -> isolateHost(collector.host, true, true);
      case ONE_WAY_PARTITION -> {
        boolean outgoing = cluster.queue.random.nextBoolean();
        yield isolateHost(collector.host, outgoing, !outgoing);
      }
      case PEER_PARTITION -> {
        String peerHost = cluster.drawElement(cluster.collectors).host;
        yield toggleFault(blocked -> cluster.network.setBlocked(collector.host, peerHost, blocked));
      }
      case MESSAGE_LOSS ->
          toggleFault(lossy -> cluster.network.setLossProbability(lossy ? 0.1 : 0));
      case CONTROLLER_OUTAGE -> isolateHost(SimulatedCluster.CONTROLLER_HOST, true, true);
      case COLLECTOR_ADDITION -> cluster::addCollector;
      case COLLECTOR_DRAIN ->
          toggleFault(draining -> cluster.controller.setDraining(collector.host, draining));
      case EMITTER_KILL -> {
        emitter.process.killProcess();
        if (cluster.queue.random.nextBoolean()) {
          emitter.closeConnection();
        }
        yield () -> cluster.addEmitter(emitter.origin.service());
      }
      case EMITTER_RESTART -> {
        emitter.beginShutdown();
        yield () -> cluster.addEmitter(emitter.origin.service());
      }
      case EMITTER_PAUSE -> toggleFault(emitter.process::setPaused);
      case EMITTER_PARTITION -> isolateHost(emitter.host, true, true);
      case LEADER_CHANGE -> {
        Runnable endOutage = isolateHost(SimulatedCluster.CONTROLLER_HOST, true, true);
        yield () -> {
          cluster.controller.startTerm();
          endOutage.run();
        };
      }
      case FLAPPING_LINK -> {
        long intervalMicros =
            cluster.queue.random.nextLong(EventQueue.SECOND / 2, 5 * EventQueue.SECOND);
        yield repeatFault(
            () -> isolateHost(collector.host, true, true), intervalMicros, intervalMicros);
      }
      case STARVED_CPU ->
          repeatFault(
              () -> toggleFault(collector.process::setPaused),
              cluster.queue.random.nextLong(200_000, EventQueue.SECOND),
              50_000);
      case FIREWALLED_EMITTER_PAUSE -> {
        SimulatedEmitter added = cluster.addEmitter(emitter.origin.service());
        added.firewalled = true;
        cluster.queue.runFor(2 * EventQueue.SECOND);
        yield toggleFault(added.process::setPaused);
      }
      case VANISHED_HOST -> {
        emitter.hostVanished = true;
        emitter.process.killProcess();
        cluster.addEmitter(emitter.origin.service());
        yield emitter::retireAsOperator;
      }
      case RETIRED_RUNNING_EMITTER -> emitter::retireAsOperator;
      case RETIRED_DISCONNECTED_EMITTER -> {
        Runnable reconnect = isolateHost(emitter.host, true, true);
        cluster.queue.runFor(cluster.queue.random.nextLong(5 * EventQueue.SECOND));
        emitter.retireAsOperator();
        yield reconnect;
      }
      case WITHHELD_BATCH ->
          toggleFault(withheld -> emitter.withheldSequence = withheld ? emitter.nextSequence : -1);
    };
  }

  private static Runnable crashCollector(SimulatedCollector collector, Runnable damageDisk) {
    collector.losePower();
    damageDisk.run();
    return collector::startProcess;
  }

  private static Runnable crashLater(SimulatedCollector collector) {
    return () -> {
      collector.losePower();
      collector.startProcess();
    };
  }

  Runnable isolateHost(String host, boolean outgoing, boolean incoming) {
    List<String> hosts = new ArrayList<>(List.of(SimulatedCluster.CONTROLLER_HOST));
    cluster.collectors.forEach(collector -> hosts.add(collector.host));
    cluster.emitters.forEach(emitter -> hosts.add(emitter.host));
    return toggleFault(
        blocked ->
            hosts.forEach(
                other -> {
                  cluster.network.setBlocked(host, other, blocked && outgoing);
                  cluster.network.setBlocked(other, host, blocked && incoming);
                }));
  }

  private Runnable repeatFault(Supplier<Runnable> start, long activeMicros, long idleMicros) {
    SimulatedProcess timer = new SimulatedProcess(cluster.queue);
    timer.repeatTask(
        activeMicros + idleMicros, () -> cluster.queue.scheduleTask(activeMicros, start.get()));
    return timer::killProcess;
  }

  private static Runnable toggleFault(Consumer<Boolean> setActive) {
    setActive.accept(true);
    return () -> setActive.accept(false);
  }
}
