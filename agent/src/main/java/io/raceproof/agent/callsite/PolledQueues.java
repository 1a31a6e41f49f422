package io.raceproof.agent.callsite;

/** The identity hashes of the queues that one thread has polled most recently. */
final class PolledQueues {
  private static final ThreadLocal<PolledQueues> CURRENT =
      ThreadLocal.withInitial(PolledQueues::new);

  private final int[] hashes = new int[16];
  private int nextIndex;

  private PolledQueues() {}

  static PolledQueues getCurrent() {
    return CURRENT.get();
  }

  void addQueue(Object queue) {
    int hash = System.identityHashCode(queue);
    if (hashes[Math.floorMod(nextIndex - 1, hashes.length)] != hash) {
      hashes[nextIndex] = hash;
      nextIndex = (nextIndex + 1) % hashes.length;
    }
  }

  boolean containsQueue(Object queue) {
    int hash = System.identityHashCode(queue);
    for (int polledHash : hashes) {
      if (polledHash == hash) {
        return true;
      }
    }
    return false;
  }
}
