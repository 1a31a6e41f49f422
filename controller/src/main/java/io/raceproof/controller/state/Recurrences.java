package io.raceproof.controller.state;

import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.finding.Verdict;
import java.util.Collections;
import java.util.Map;

/**
 * Keeps a report from being {@code fixed} while production shows a new anomaly on its keys, on the
 * build that was cleared, and no replay explains that. A rerun tests only the recorded requests.
 */
final class Recurrences {
  private Recurrences() {}

  static void applyTo(Report report, SignatureHistory history) {
    if (!report.isFixed()
        || report.hasUndecidedRerun()
        || history.getIdentity().firstSeenAt().isBefore(report.getProof().provenAt())) {
      return;
    }
    history.listKeptCandidates().stream()
        .filter(kept -> kept.state() == FindingState.INCONCLUSIVE)
        .filter(kept -> kept.job().witnessClass().isAnomalous())
        .filter(kept -> report.hasKeyPattern(kept.job().witness().signature().patternId()))
        .filter(kept -> ranOnBuilds(kept, report.getBuildFingerprints()))
        .findFirst()
        .ifPresent(kept -> report.markRecurring(history.getId()));
  }

  private static boolean ranOnBuilds(KeptCandidate kept, Map<String, Long> builds) {
    return !kept.reason().contains(Verdict.OTHER_BUILD_PREFIX)
        && !Collections.disjoint(kept.buildFingerprints().keySet(), builds.keySet())
        && kept.buildFingerprints().entrySet().stream()
            .allMatch(
                build ->
                    builds.getOrDefault(build.getKey(), build.getValue()).equals(build.getValue()));
  }
}
