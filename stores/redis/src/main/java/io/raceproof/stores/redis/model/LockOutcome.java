package io.raceproof.stores.redis.model;

import io.raceproof.protocol.event.AccessType;

/** How an operation on a reentrant lock ended. The access types match a {@code SET NX} lock's. */
public enum LockOutcome {
  ACQUIRED(AccessType.CLAIM),
  REFUSED(AccessType.FAILED_CLAIM),
  RELEASED(AccessType.DELETE),
  /** An unlock that only lowered the hold count. */
  STILL_HELD(AccessType.DELETE),
  /** An unlock by a thread that does not hold the lock, as after its lease has expired. */
  LOST(AccessType.FAILED_CLAIM),
  INSPECTED(AccessType.READ);

  final AccessType accessType;

  LockOutcome(AccessType accessType) {
    this.accessType = accessType;
  }
}
