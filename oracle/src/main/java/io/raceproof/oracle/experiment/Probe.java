package io.raceproof.oracle.experiment;

import java.time.Duration;
import java.util.Map;

/**
 * A recorded request, delivery or job run that is started again after a run.
 *
 * @param substitutions the texts to replace in its request
 * @param delay how long after the actors it starts, by the clocks that it reads
 */
public record Probe(long traceId, Map<String, String> substitutions, Duration delay) {
  public Probe(long traceId, Map<String, String> substitutions) {
    this(traceId, substitutions, Duration.ZERO);
  }

  public Probe withDelay(Duration replacement) {
    return new Probe(traceId, substitutions, replacement);
  }
}
