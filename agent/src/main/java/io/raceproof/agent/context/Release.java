package io.raceproof.agent.context;

import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.clock.StepPath;

/** The work of {@code branch} up to {@code last}. */
record Release(long traceId, StepPath branch, Label last) implements Joinable {
  @Override
  public void joinInto(Task joiner) {
    if (joiner.getTraceId() == traceId) {
      joiner.joinBranch(branch, last);
    }
  }
}
