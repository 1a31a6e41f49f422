package io.raceproof.replay.proof;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.replay.plan.TraceBuilder;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReplacedBuildsTest {
  @Test
  void blamesProductionsLockOnlyOnTheRecordedBuild() {
    Verdict doubt = new Verdict.Inconclusive("One request waits", PathCoverage.EXCLUSION_REMEDY);
    Candidate recorded =
        TraceBuilder.createCandidate(
            new TraceBuilder(1, 100, 140).addRedis(130, "SET wallet 1 -> OK"),
            new TraceBuilder(2, 100, 140).addRedis(130, "SET wallet 2 -> OK"));
    String service = recorded.getBuildDigests().keySet().iterator().next();
    Candidate replayed = recorded.withBuildDigests(Map.of(service, "build-2"), origin -> false);

    assertThat(ReplacedBuilds.explainVerdict(doubt, recorded, recorded)).isEqualTo(doubt);
    assertThat(ReplacedBuilds.explainVerdict(doubt, recorded, replayed).describeReason())
        .contains(service + " build-2")
        .doesNotContain(PathCoverage.EXCLUSION_REMEDY);
  }
}
