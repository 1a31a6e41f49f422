package io.raceproof.oracle.experiment;

import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.run.Run;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A trial with the result of each experiment that was performed on it, so that it can be judged
 * again without a sandbox.
 *
 * @param verdict the strongest judgment when it was recorded
 */
public record TrialRecord(
    Trial trial,
    Declarations declarations,
    List<Result> results,
    List<KeyFacts> keys,
    List<String> pathParameters,
    String verdict) {
  /** {@code branches} is null unless they were recorded. */
  public record Result(Experiment experiment, @Nullable Run run, @Nullable Set<Branch> branches) {}

  /** {@code readers} is null unless they were requested. */
  public record KeyFacts(Resource key, String pattern, @Nullable List<Reader> readers) {}
}
