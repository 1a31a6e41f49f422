package io.raceproof.agent.context;

import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.clock.StepPath;

/**
 * The work of {@code branch} up to {@code last}.
 *
 * @param hasOperations false if the work neither performed nor followed an operation since its fork
 */
record Release(long traceId, StepPath branch, Label last, boolean hasOperations)
    implements Joinable {
  @Override
  public void joinInto(Task joiner) {
    if (joiner.getTraceId() == traceId) {
      joiner.joinRelease(this);
    }
  }
}
