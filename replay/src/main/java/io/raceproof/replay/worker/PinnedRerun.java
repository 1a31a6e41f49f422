package io.raceproof.replay.worker;

import io.raceproof.protocol.cluster.DeployedBuild;
import io.raceproof.protocol.finding.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Clears a report only if each of its pinned builds is harmless, and the current ones are too. */
final class PinnedRerun {
  private PinnedRerun() {}

  /** {@code rerun} gives the services that its argument omits their current builds. */
  static Verdict decideVerdict(
      List<DeployedBuild> pinned, Function<List<DeployedBuild>, Verdict> rerun) {
    Verdict verdict = rerun.apply(pinned);
    for (List<DeployedBuild> builds : listAlternatives(pinned)) {
      if (verdict.dismissesWitness()) {
        verdict = rerun.apply(builds);
      }
    }
    return verdict;
  }

  /** One run may use only one of a service's builds. */
  private static List<List<DeployedBuild>> listAlternatives(List<DeployedBuild> pinned) {
    List<List<DeployedBuild>> alternatives = new ArrayList<>();
    for (DeployedBuild build : pinned) {
      List<DeployedBuild> selected =
          pinned.stream()
              .filter(other -> other.equals(build) || !other.service().equals(build.service()))
              .toList();
      if (!selected.equals(pinned)) {
        alternatives.add(selected);
      }
    }
    if (!pinned.isEmpty()) {
      alternatives.add(List.of());
    }
    return alternatives;
  }
}
