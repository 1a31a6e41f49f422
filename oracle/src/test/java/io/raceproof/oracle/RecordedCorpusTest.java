package io.raceproof.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.finding.Severity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Judges the recorded runs of real services in {@code corpus/recorded}. */
class RecordedCorpusTest {
  static List<Path> listCorpusFiles() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("../corpus/recorded"))) {
      return files.sorted().toList();
    }
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listCorpusFiles")
  void givesEachFlowItsExpectedVerdict(Path file) throws IOException {
    List<RecordedFlow> flows = RecordedFlow.readFlows(file);
    List<String> wrongVerdicts = new ArrayList<>();
    for (RecordedFlow flow : flows) {
      Judgment judgment = new RecordedLaboratory(flow.trial()).judgeTrial();
      if (!meetsExpectation(judgment, flow.expectation())) {
        wrongVerdicts.add(
            flow.name()
                + " expects "
                + flow.expectation()
                + ": "
                + (judgment instanceof Judgment.Harmful harmful ? harmful.diagnosis() : judgment));
      }
    }
    assertThat(flows).isNotEmpty();
    assertThat(wrongVerdicts).isEmpty();
  }

  private static boolean meetsExpectation(Judgment judgment, RecordedFlow.Expectation expectation) {
    boolean high =
        judgment instanceof Judgment.Harmful harmful
            && harmful.diagnosis().severity() == Severity.HIGH;
    return switch (expectation) {
      case HIGH -> high;
      case CONFIRMED -> judgment instanceof Judgment.Harmful;
      case NOT_CLEARED ->
          judgment instanceof Judgment.Harmful || judgment instanceof Judgment.Undecided;
      case INCONCLUSIVE -> judgment instanceof Judgment.Undecided;
      case BENIGN -> judgment instanceof Judgment.Benign;
      case AT_MOST_LOW -> !high;
      case CORRECT -> !(judgment instanceof Judgment.Harmful);
    };
  }
}
