package io.raceproof.replay.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.clock.PauseDetector;
import io.raceproof.protocol.finding.Verdict;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PauseGuardTest {
  private long nowNanos;

  /** A replay is in brackets. P is a pause, F a finished proof, and R or I the verdict. */
  @ParameterizedTest
  @CsvSource({
    "[FR], false",
    "[FPR], false",
    "[I]P, false",
    "[PFR], true",
    "[PR], true",
    "[PI], true",
    "[FPI], true",
    "[FR][PR], true",
    "[FPR][FR], true"
  })
  void onlyAPauseBeforeTheEndOfTheProofAffectsTheVerdict(String steps, boolean expected) {
    PauseGuard guard = new PauseGuard(new PauseDetector(() -> nowNanos));
    for (String part : steps.split("]", -1)) {
      if (part.startsWith("[")) {
        guard.runReplay(() -> runSteps(guard, part));
      } else {
        runSteps(guard, part);
      }
    }

    assertThat(guard.isVerdictAffected()).isEqualTo(expected);
    assertThat(guard.hasPaused()).isEqualTo(steps.contains("P"));
  }

  private Verdict runSteps(PauseGuard guard, String steps) {
    for (int index = 0; index < steps.length(); index++) {
      if (steps.charAt(index) == 'P') {
        nowNanos += TimeUnit.SECONDS.toNanos(3);
      } else if (steps.charAt(index) == 'F') {
        guard.recordProof();
      }
    }
    return steps.endsWith("R") ? new Verdict.Reproduced(null) : new Verdict.Inconclusive("", "");
  }
}
