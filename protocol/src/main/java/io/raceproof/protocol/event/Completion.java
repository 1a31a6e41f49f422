package io.raceproof.protocol.event;

/** Every way an operation can end. Stored by ordinal. */
public enum Completion {
  /** A reply arrived, including an error reply. */
  REPLIED,
  /** The caller's timeout expired. The operation may still take effect. */
  TIMED_OUT,
  /** The connection or the handler failed. The operation may have taken effect. */
  FAILED,
  /** The operation has not ended: it waits at a replay gate, or its reply was never read. */
  PENDING
}
