package io.raceproof.agent.context;

import java.util.List;

/**
 * The hashes of the keys that an entry's tasks have last read and not written since, and of those
 * that they have last written. Thread-safe.
 */
public final class CheckedKeys {
  private static final int CAPACITY = 16;
  private static final int CHECK_MASK = 3;
  private static final List<Check> CHECKS = List.of(Check.values());

  /** What was read of a key. Each constant includes the earlier ones. */
  public enum Check {
    NONE(0),
    CONTENT(1),
    TIME_TO_LIVE(2);

    private final int code;

    Check(int code) {
      this.code = code;
    }
  }

  /** A ring of hashes, each with the index of its check in the bits of {@link #CHECK_MASK}. */
  private final int[] slots = new int[CAPACITY];

  private int nextIndex;

  private final int[] writtenHashes = new int[CAPACITY];
  private int nextWriteIndex;

  CheckedKeys() {}

  public synchronized Check getCheck(int keyHash) {
    int index = findIndex(keyHash);
    return index < 0 ? Check.NONE : CHECKS.get(slots[index] & CHECK_MASK);
  }

  public synchronized void addCheck(int keyHash, Check check) {
    int index = findIndex(keyHash);
    if (index < 0) {
      index = nextIndex;
      nextIndex = (nextIndex + 1) % CAPACITY;
      slots[index] = 0;
    }
    slots[index] = keyHash << 2 | Math.max(slots[index] & CHECK_MASK, check.code);
  }

  /** Also removes the key's check. */
  public synchronized void addWrite(int keyHash) {
    int index = findIndex(keyHash);
    if (index >= 0) {
      slots[index] = 0;
    }
    writtenHashes[nextWriteIndex] = keyHash;
    nextWriteIndex = (nextWriteIndex + 1) % CAPACITY;
  }

  public synchronized boolean isWritten(int keyHash) {
    for (int writtenHash : writtenHashes) {
      if (writtenHash == keyHash) {
        return true;
      }
    }
    return false;
  }

  private int findIndex(int keyHash) {
    for (int index = 0; index < CAPACITY; index++) {
      if ((slots[index] & ~CHECK_MASK) == keyHash << 2) {
        return index;
      }
    }
    return -1;
  }
}
