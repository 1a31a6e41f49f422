package io.raceproof.faulttest.scenario;

/** The faults that a {@link FaultInjector} can inject. docs/guarantees.md describes them. */
public enum FaultKind {
  KILL,
  PAUSE,
  PARTITION,
  ONE_WAY_PARTITION,
  ONE_WAY_CONNECTIONS,
  LINK_PARTITION,
  POWER_LOSS,
  CORRUPT_SECTOR,
  FULL_DISK,
  SLOW_DISK,
  EMPTY_DISK,
  STALE_DISK,
  CLUSTER_POWER_LOSS,
  KILL_SANDBOX,
  WITHHELD_BATCH,
  REORDERED_BATCHES,
  DISCONNECTED_EMITTER
}
