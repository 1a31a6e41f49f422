package io.raceproof.faulttest.disk;

/** How long a simulated disk takes for an fsync. */
public record DiskSpeed(long latencyMillis, long bytesPerSecond) {
  /** Even a healthy disk takes some time, so that a power loss can interrupt an fsync. */
  public static final DiskSpeed NORMAL = new DiskSpeed(3, Long.MAX_VALUE);

  long getSyncMillis(long byteCount) {
    return latencyMillis + 1000 * byteCount / bytesPerSecond;
  }
}
