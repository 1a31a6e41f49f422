package io.raceproof.emitter;

import io.raceproof.protocol.wire.Frame;

/**
 * An emitter's one connection. No method blocks. The transport reports frames and failures of the
 * current connection, and of no earlier one, to the {@link EmitterSession} on the session's thread.
 */
public interface Transport {
  /**
   * Starts connecting. Frames sent meanwhile are queued. The connection fails if the host has not
   * accepted it within {@code connectTimeoutMillis}, which excludes the name's resolution and TLS.
   */
  void openConnection(String address, int connectTimeoutMillis);

  void sendFrame(Frame frame);

  void closeConnection();

  /** Returns the liveness probe's port, or 0 if there is none. Valid once a frame has arrived. */
  int getProbePort();

  /** Returns the IP address of the probe port, or an empty string. */
  default String getProbeHost() {
    return "";
  }
}
