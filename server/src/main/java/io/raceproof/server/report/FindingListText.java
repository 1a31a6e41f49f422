package io.raceproof.server.report;

import io.raceproof.protocol.finding.Assessment;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingPage;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.json.Json;
import io.raceproof.server.document.Labels;
import io.raceproof.server.document.TextRenderer;
import java.util.ArrayList;
import java.util.List;

/** The output of {@code raceproof findings}. */
public final class FindingListText {
  private FindingListText() {}

  /** Lists {@code page} and then {@code anomalies}, and always counts the matching anomalies. */
  public static String renderFindings(FindingPage page, List<Finding> anomalies) {
    List<String> sections = new ArrayList<>();
    if (page.findings().isEmpty()) {
      sections.add(
          anomalies.isEmpty()
              ? "No finding matches. `raceproof status` shows what is being watched.\n"
              : "No report matches.\n");
    }
    page.findings().forEach(finding -> sections.add(describeFinding(finding)));
    if (!anomalies.isEmpty()) {
      sections.add("Anomalies, highest rank first. These are not reports.\n");
    }
    anomalies.forEach(finding -> sections.add(describeFinding(finding)));
    sections.add(describeAnomalyCount(page.getCount(FindingState.ANOMALY)));
    return TextRenderer.escapeControls(String.join("\n", sections));
  }

  private static String describeAnomalyCount(int count) {
    return count == 0
        ? "0 anomalies.\n"
        : "%d %s for a decision. List: `raceproof findings --state anomaly`. Read one: `raceproof show ID`.\n"
            .formatted(count, count == 1 ? "anomaly waits" : "anomalies wait");
  }

  private static String describeAnomaly(Finding finding, Assessment assessment) {
    return "%s  anomaly  %s (%s)\n  %s\n  services: %s; occurrences: %d\n"
        .formatted(
            finding.id(),
            assessment.outcomeKey().keyPattern(),
            Labels.formatName(finding.evidence()),
            DecisionSection.getQuestion(finding),
            String.join(", ", finding.services()),
            finding.occurrenceCount());
  }

  private static String describeFinding(Finding finding) {
    if (finding.state() == FindingState.ANOMALY && finding.assessment() != null) {
      return describeAnomaly(finding, finding.assessment());
    }
    String harm =
        finding.harm() == null
            ? ""
            : "  "
                + Json.formatEnum(finding.harm())
                + " ("
                + Labels.formatName(finding.severity())
                + " severity, "
                + Labels.formatName(finding.evidence())
                + ")";
    String reason =
        finding.state() == FindingState.CONFIRMED ? "" : "  " + finding.getCause() + "\n";
    String remedy =
        finding.getRemedy().isEmpty() ? "" : "  To decide it: " + finding.getRemedy() + "\n";
    return finding.id()
        + "  "
        + Json.formatEnum(finding.state())
        + harm
        + "\n  "
        + finding.summary()
        + "\n"
        + reason
        + remedy
        + "  services: "
        + String.join(", ", finding.services())
        + "; occurrences: "
        + finding.occurrenceCount()
        + "\n";
  }
}
