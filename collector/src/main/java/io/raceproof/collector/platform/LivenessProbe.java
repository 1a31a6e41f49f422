package io.raceproof.collector.platform;

import io.raceproof.protocol.cluster.ProbeTarget;

/** Connects to the port on which an emitter answers with its id. */
public interface LivenessProbe {
  /** A host that reboots, or a firewall that drops an idle connection, closes nothing. */
  long MAX_CONNECTION_MICROS = 30_000_000;

  /** Called on the collector's thread. */
  interface Listener {
    void onAnswer();

    /**
     * A new connection was refused while the open one stayed open. A host without the process would
     * have reset it, so a firewall rejects the probes. {@link #onClose} follows.
     */
    void onFiltered();

    /** Ends every probe. A timeout or an unreachable host is not {@code refused}. */
    void onClose(boolean refused);
  }

  void openProbe(ProbeTarget target, Listener listener);
}
