package io.raceproof.collector.ingest;

import io.raceproof.protocol.wire.Frame;

/** The collector's end of one emitter's connection. No method blocks or calls back. */
public interface EmitterLink {
  /** Returns the emitter's address as this collector sees it, without the port. */
  String getRemoteHost();

  void sendFrame(Frame frame);

  /** Closes the connection after the frames sent so far. */
  void closeLink();
}
