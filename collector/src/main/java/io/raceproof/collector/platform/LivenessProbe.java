package io.raceproof.collector.platform;

/** Tests whether an emitter's process has ended. */
public interface LivenessProbe {
  /**
   * Runs {@code onRefused} on the collector's thread if the host of {@code address} refuses a
   * connection. A timeout or an unreachable host is not a refusal.
   */
  void probeAddress(String address, Runnable onRefused);
}
