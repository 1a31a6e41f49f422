package io.raceproof.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raceproof.protocol.config.Configuration;
import io.raceproof.protocol.finding.Decision;
import io.raceproof.protocol.finding.OutcomeDecision;
import io.raceproof.protocol.finding.OutcomeKey;
import io.raceproof.protocol.finding.Reporting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DecisionYamlTest {
  private static final String ENTRY =
      "{shape: overdrawn, key_pattern: 'stock:*', endpoints: [shop POST /a], decision: %s}";

  @TempDir private Path directory;

  @Test
  void exportKeepsEveryCharacterAlsoWithCrlfAndAByteOrderMark() throws IOException {
    String text = " a: \"b\" # 'c' \\ \n\t\u0085\u007f\u2028 é \uD83D\uDE00 ";
    var decision =
        new OutcomeDecision(
            new OutcomeKey("overdrawn", text, "", List.of(text, "null"), List.of(text)),
            Decision.BUG,
            text,
            null);
    String yaml = DecisionYaml.formatDecisions(List.of(decision));

    assertThat(parseText("\uFEFF" + yaml.replace("\n", "\r\n")).decisions())
        .isEqualTo(Map.of(decision.outcomeKey().getId(), decision));
    assertThat(parseText(DecisionYaml.formatDecisions(List.of())).decisions()).isEmpty();
  }

  @Test
  void outcomeIdIsStable() throws IOException {
    assertThat(parseText("decisions: [" + ENTRY.formatted("BUG") + "]").decisions())
        .containsOnlyKeys("oc-cfd99462c251c960");
  }

  @Test
  void readsTheReportingSetting() throws IOException {
    assertThat(parseText("{}").reporting()).isEqualTo(Reporting.PROVEN);
    assertThat(parseText("reporting: Likely").reporting()).isEqualTo(Reporting.LIKELY);
    assertThatThrownBy(() -> parseText("reporting: all")).hasMessageContaining("declared, proven");
  }

  @Test
  void refusesContradictoryAndEmptyDecisions() {
    assertThatThrownBy(
            () ->
                parseText(
                    "decisions:\n- "
                        + ENTRY.formatted("bug")
                        + "\n- "
                        + ENTRY.formatted("acceptable")))
        .hasMessageContainingAll(":3:", "same outcome as bug");
    assertThatThrownBy(() -> parseText("decisions: [" + ENTRY.formatted("undecided") + "]"))
        .hasMessageContaining("bug or acceptable");
  }

  private Configuration parseText(String text) throws IOException {
    return ConfigurationParser.parseFile(
            Files.writeString(directory.resolve("raceproof.yaml"), text))
        .configuration();
  }
}
