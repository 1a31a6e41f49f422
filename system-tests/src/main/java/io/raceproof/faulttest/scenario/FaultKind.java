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
  DISCONNECTED_EMITTER,
  KILL_EMITTER,
  PAUSE_EMITTER,
  RESTART_EMITTER,
  CONTROLLER_PARTITION,
  ADD_COLLECTOR,
  DRAIN_COLLECTOR,
  ROLLING_RESTART,
  SLOW_LINK,
  LOSSY_LINK,
  FLAPPING_LINK,
  STARVED_CPU,
  VANISHED_HOST,
  WRONG_RETIREMENT,
  WRONG_SYNC;

  /**
   * Whether the fault destroys stored data or is an operator's change. The promises cover only one
   * of these at a time.
   */
  boolean isExclusive() {
    return switch (this) {
      case CORRUPT_SECTOR,
          EMPTY_DISK,
          STALE_DISK,
          ADD_COLLECTOR,
          DRAIN_COLLECTOR,
          ROLLING_RESTART,
          VANISHED_HOST,
          WRONG_RETIREMENT,
          WRONG_SYNC ->
          true;
      default -> false;
    };
  }

  /** Orders overlapping faults: exclusive ones need running nodes, and a power loss leaves none. */
  int getStartOrder() {
    return isExclusive() ? 0 : this == CLUSTER_POWER_LOSS ? 2 : 1;
  }
}
