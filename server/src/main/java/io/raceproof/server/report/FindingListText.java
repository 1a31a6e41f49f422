package io.raceproof.server.report;

import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.json.Json;
import io.raceproof.server.document.Labels;
import io.raceproof.server.document.TextRenderer;
import java.util.List;
import java.util.stream.Collectors;

/** The output of {@code raceproof findings}. */
public final class FindingListText {
  private FindingListText() {}

  public static String renderFindings(List<Finding> findings) {
    if (findings.isEmpty()) {
      return "No finding matches. `raceproof status` shows what is being watched.\n";
    }
    return TextRenderer.escapeControls(
        findings.stream().map(FindingListText::describeFinding).collect(Collectors.joining("\n")));
  }

  private static String describeFinding(Finding finding) {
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
