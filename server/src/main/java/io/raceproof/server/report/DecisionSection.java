package io.raceproof.server.report;

import io.raceproof.protocol.finding.Assessment;
import io.raceproof.protocol.finding.Decision;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingDetail;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.finding.OutcomeDecision;
import io.raceproof.server.document.Document;
import io.raceproof.server.document.Document.Block;
import io.raceproof.server.document.Document.Heading;
import io.raceproof.server.document.Document.Paragraph;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** The part of a finding's page that asks its owner about the outcome, or shows the answer. */
public final class DecisionSection {
  private DecisionSection() {}

  /** Returns the decisions that would change {@code finding}, in the order of their buttons. */
  public static List<Decision> listChoices(Finding finding) {
    OutcomeDecision decision = finding.decision();
    if (decision != null) {
      return decision.decidedAt() == null ? List.of() : List.of(Decision.UNDECIDED);
    }
    if (finding.outcomeId() == null) {
      return List.of();
    }
    if (finding.state() == FindingState.ANOMALY) {
      return List.of(Decision.BUG, Decision.ACCEPTABLE);
    }
    return finding.state() == FindingState.CONFIRMED ? List.of(Decision.ACCEPTABLE) : List.of();
  }

  public static String getQuestion(Finding finding) {
    Assessment assessment = finding.assessment();
    if (assessment == null) {
      return finding.summary();
    }
    return assessment.offset()
        ? "Note that " + assessment.unwitnessedReason() + ". " + assessment.question()
        : assessment.question();
  }

  static List<Block> listBlocks(FindingDetail detail, ShellCommands commands) {
    Finding finding = detail.finding();
    List<Decision> choices = listChoices(finding);
    OutcomeDecision decision = finding.decision();
    String outcomeId = finding.outcomeId();
    if (outcomeId == null || (choices.isEmpty() && decision == null)) {
      return List.of();
    }
    List<Block> blocks = new ArrayList<>(List.of(new Heading("Decision")));
    if (finding.isUnreported() || decision != null) {
      blocks.add(new Paragraph(getQuestion(finding)));
    }
    blocks.add(
        new Paragraph(
            decision != null
                ? describeDecision(decision)
                : (finding.isUnreported()
                        ? "The answer"
                        : "If this outcome is intended, accept it. That")
                    + " applies to this outcome only, in all builds, and can be undone."));
    if (!choices.isEmpty()) {
      blocks.add(
          new Document.Action(
              choices.stream()
                  .map(choice -> commands.formatDecision(outcomeId, choice))
                  .collect(Collectors.joining("\n# or\n"))));
    }
    List<Finding> others =
        detail.variants().stream()
            .filter(variant -> !outcomeId.equals(variant.outcomeId()))
            .filter(variant -> variant.decision() != null || !listChoices(variant).isEmpty())
            .toList();
    if (!others.isEmpty()) {
      blocks.add(new Paragraph("Each other outcome of this finding has a decision of its own:"));
      blocks.add(
          Document.Table.of(
              List.of("Id", "Decision", "Outcome"),
              others,
              variant ->
                  List.of(
                      variant.id(),
                      variant.decision() == null
                          ? "Undecided."
                          : describeDecision(variant.decision()),
                      variant.summary())));
    }
    return blocks;
  }

  private static String describeDecision(OutcomeDecision decision) {
    return "Decided as "
        + (decision.decision() == Decision.BUG ? "a bug" : "acceptable")
        + (decision.decidedAt() == null
            ? " under `decisions:` in the configuration"
            : " at " + decision.decidedAt().truncatedTo(ChronoUnit.SECONDS))
        + (decision.reason().isEmpty() ? "." : ": " + decision.reason());
  }
}
