package io.raceproof.server.ui;

import static j2html.TagCreator.a;
import static j2html.TagCreator.button;
import static j2html.TagCreator.each;
import static j2html.TagCreator.form;
import static j2html.TagCreator.input;
import static j2html.TagCreator.label;
import static j2html.TagCreator.nav;
import static j2html.TagCreator.text;

import io.raceproof.protocol.finding.Decision;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingDetail;
import io.raceproof.protocol.finding.OutcomeDecision;
import io.raceproof.protocol.json.Json;
import io.raceproof.protocol.status.ClusterStatus;
import io.raceproof.server.document.HtmlRenderer;
import io.raceproof.server.report.DecisionSection;
import io.raceproof.server.report.FindingReport;
import io.raceproof.server.report.ShellCommands;
import io.raceproof.server.report.TraceLinks;
import j2html.tags.DomContent;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;

/** One finding, with a link to its bundle and a form for its owner's decision. */
public final class FindingDetailPage {
  private FindingDetailPage() {}

  /**
   * {@code revision} precedes {@code detail}, so that the form cannot replace an unseen decision.
   */
  public static String renderPage(
      FindingDetail detail,
      OptionalLong revision,
      ShellCommands commands,
      TraceLinks traces,
      ClusterStatus status) {
    DomContent download =
        detail.proof() == null
            ? text("")
            : a("Download bundle")
                .withHref("/api/v1/findings/" + detail.finding().id() + "/bundle")
                .withClass("download");
    return PageLayout.renderPage(
        detail.finding().summary(),
        status,
        download,
        detail.variants().isEmpty()
            ? text("")
            : nav(each(
                    detail.variants(),
                    variant ->
                        a(variant.id())
                            .withHref("/findings/" + variant.id())
                            .withTitle(variant.summary())
                            .withCondClass(variant.id().equals(detail.finding().id()), "selected")))
                .withClasses("tabs", "variants"),
        HtmlRenderer.renderContent(
            FindingReport.createDocument(detail, commands, traces),
            renderDecisionForm(detail, revision)));
  }

  private static DomContent renderDecisionForm(FindingDetail detail, OptionalLong revision) {
    Finding finding = detail.finding();
    // The finding goes on to show its next outcome, so the form returns to the decided variant.
    String variantId =
        detail.variants().stream()
            .filter(variant -> Objects.equals(variant.outcomeId(), finding.outcomeId()))
            .min(Comparator.comparing(variant -> !variant.id().equals(finding.id())))
            .orElse(finding)
            .id();
    List<Decision> choices = DecisionSection.listChoices(finding);
    return form()
        // The Enter key in a text field activates a form's first button, which must not decide.
        .with(button().isDisabled().isHidden())
        .condWith(
            !choices.contains(Decision.UNDECIDED),
            label(
                text("Reason (optional)"),
                input().withName("reason").attr("maxlength", OutcomeDecision.MAX_REASON_LENGTH)))
        .with(
            choices.stream()
                .map(
                    choice ->
                        button(formatChoice(choice))
                            .withName("decision")
                            .withValue(Json.formatEnum(choice))))
        .withId("decision")
        .withMethod("post")
        .withAction(
            "/findings/"
                + variantId
                + "/decisions/"
                + finding.outcomeId()
                + (revision.isPresent() ? "?revision=" + revision.getAsLong() : ""));
  }

  private static String formatChoice(Decision choice) {
    return switch (choice) {
      case BUG -> "Report as a bug";
      case ACCEPTABLE -> "Accept this outcome";
      case UNDECIDED -> "Undo the decision";
    };
  }
}
