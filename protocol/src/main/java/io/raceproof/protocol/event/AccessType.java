package io.raceproof.protocol.event;

/** What a command did to a resource, given its result. Stored by ordinal. */
public enum AccessType {
  READ(true, false),
  /** Replaces the value, whatever it was. */
  WRITE(false, true),
  DELETE(false, true),
  /** Adds to a number atomically. The caller may act on the result. */
  INCREMENT(true, true),
  /** Adds an element to a list, stream or table. */
  APPEND(false, true),
  /** Reads and writes atomically: a script, a pop, a swap. */
  UPDATE(true, true),
  /** A conditional write that succeeded: SET NX, a new set member, compare-and-set. */
  CLAIM(true, true),
  /** A conditional write that changed nothing. */
  FAILED_CLAIM(true, false);

  private final boolean read;
  private final boolean write;

  AccessType(boolean read, boolean write) {
    this.read = read;
    this.write = write;
  }

  public boolean isRead() {
    return read;
  }

  public boolean isWrite() {
    return write;
  }
}
