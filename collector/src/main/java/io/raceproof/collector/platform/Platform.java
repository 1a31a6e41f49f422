package io.raceproof.collector.platform;

import io.raceproof.protocol.cluster.CandidateSink;
import io.raceproof.protocol.cluster.CollectorRegistry;
import java.util.function.Function;

/**
 * Everything outside a collector's state machines, real or simulated.
 *
 * @param workerFactory creates a worker with the given name
 */
public record Platform(
    Scheduler scheduler,
    Function<String, Worker> workerFactory,
    Disk disk,
    LivenessProbe probe,
    CollectorRegistry registry,
    CandidateSink sink) {
  public Platform withScheduler(Scheduler replacement) {
    return new Platform(replacement, workerFactory, disk, probe, registry, sink);
  }

  public Worker createWorker(String name) {
    return workerFactory.apply(name);
  }
}
