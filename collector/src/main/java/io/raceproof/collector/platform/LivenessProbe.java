package io.raceproof.collector.platform;

import io.raceproof.protocol.cluster.ProbeTarget;

/** Connects to the port on which an emitter answers with its id. */
public interface LivenessProbe {
  /** A host that reboots, or a firewall that drops an idle connection, closes nothing. */
  long MAX_CONNECTION_MICROS = 30_000_000;

  /** Called on the collector's thread. */
  interface Listener {
    void onAnswer();

    /** Ends every probe. A timeout or an unreachable host is not {@code refused}. */
    void onClose(boolean refused);
  }

  void openProbe(ProbeTarget target, Listener listener);
}
