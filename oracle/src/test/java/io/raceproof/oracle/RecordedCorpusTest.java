package io.raceproof.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.oracle.proof.Proofs;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.finding.Reporting;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Judges the recorded runs of real services in {@code corpus/recorded}. */
class RecordedCorpusTest {
  /** The counts are those of {@code bin/score-corpus}. A change may improve them. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "set-1, 30, 20, 6",
    "set-2, 29, 20, 6",
    "set-3, 30, 16, 6",
    "set-4, 45, 26, 10",
    "set-5, 44, 24, 6",
    "set-6, 44, 10, 45",
    "cases, 20, 6, 0"
  })
  void reportsNoCorrectFlowAndClearsNoBug(
      String name, int minReproducedCount, int minConfirmedCount, int maxAnomalyCount)
      throws IOException {
    List<RecordedFlow> flows = RecordedFlow.readFlows(Path.of("../corpus/recorded", name + ".zst"));
    CorpusScore score = CorpusScore.judgeFlows(flows, Proofs.ALL, Declarations.NONE);
    Predicate<Judgment> reported = CorpusScore.isReported(Reporting.PROVEN);
    assertThat(score.listNames(RecordedFlow.Label.CORRECT, reported)).as("false reports").isEmpty();
    assertThat(score.listNames(RecordedFlow.Label.ACCEPTED, reported))
        .as("reported accepted races")
        .isEmpty();
    assertThat(score.listNames(RecordedFlow.Label.BUG, CorpusScore::isCleared))
        .as("cleared bugs")
        .isEmpty();
    assertThat(score.listNames(RecordedFlow.Label.BUG, Judgment.Anomalous.class::isInstance))
        .hasSizeGreaterThanOrEqualTo(minReproducedCount);
    assertThat(score.listNames(RecordedFlow.Label.BUG, reported))
        .hasSizeGreaterThanOrEqualTo(minConfirmedCount);
    assertThat(score.listNames(RecordedFlow.Label.CORRECT, Judgment.Anomalous.class::isInstance))
        .hasSizeLessThanOrEqualTo(maxAnomalyCount);
    assertThat(
            CorpusScore.judgeFlows(flows, Proofs.ALL, CorpusScore.ALL_BUSINESS)
                .listNames(RecordedFlow.Label.CORRECT, reported))
        .as("false reports with every key declared business")
        .isEmpty();
  }
}
