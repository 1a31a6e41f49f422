package io.raceproof.replay.proof;

import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.witness.Candidate;
import java.util.List;
import java.util.Map;

/** Explains an undecided retry that ran other builds than the recorded ones. */
public final class ReplacedBuilds {
  private ReplacedBuilds() {}

  /**
   * {@code verdict} is that of {@code replayed}, which is {@code recorded} with the deployed
   * builds.
   */
  public static Verdict explainVerdict(Verdict verdict, Candidate recorded, Candidate replayed) {
    Map<String, String> recordedDigests = recorded.getBuildDigests();
    List<String> replacements =
        replayed.getBuildDigests().entrySet().stream()
            .filter(build -> !build.getValue().equals(recordedDigests.get(build.getKey())))
            .map(build -> build.getKey() + " " + build.getValue())
            .toList();
    if (replacements.isEmpty()
        || !(verdict instanceof Verdict.Inconclusive doubt)
        || !doubt.remedy().equals(PathCoverage.EXCLUSION_REMEDY)) {
      return verdict;
    }
    return new Verdict.Inconclusive(
        doubt.reason()
            + ". The recorded build is gone, so the sandbox ran "
            + String.join(", ", replacements),
        "if that build fixes the race, delete the finding; if the race remains, its next occurrence is replayed");
  }
}
