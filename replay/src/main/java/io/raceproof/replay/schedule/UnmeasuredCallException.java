package io.raceproof.replay.schedule;

import io.raceproof.protocol.run.RunStep;

/** Ends a run at a call whose arguments differ from the recording, possibly only by noise. */
final class UnmeasuredCallException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final transient RunStep call;

  UnmeasuredCallException(RunStep call) {
    this.call = call;
  }

  RunStep getCall() {
    return call;
  }
}
