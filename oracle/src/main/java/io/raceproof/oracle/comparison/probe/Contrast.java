package io.raceproof.oracle.comparison.probe;

import io.raceproof.oracle.outcome.Messages;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.run.Run;
import java.util.List;

/**
 * Two runs of one probe that start from different states and differ in their results.
 *
 * @param reader the probe's entry
 */
public record Contrast(Site reader, Run first, Run second) {
  /** Whether one of the runs refuses the probe as exceeding a rate. */
  public boolean limitsRate() {
    return Messages.countRateRefusals(first.steps()) != Messages.countRateRefusals(second.steps());
  }

  public List<Run> listRuns() {
    return List.of(first, second);
  }
}
