package io.raceproof.server.ui;

import static j2html.TagCreator.a;
import static j2html.TagCreator.div;
import static j2html.TagCreator.each;
import static j2html.TagCreator.header;
import static j2html.TagCreator.li;
import static j2html.TagCreator.main;
import static j2html.TagCreator.nav;
import static j2html.TagCreator.strong;
import static j2html.TagCreator.text;
import static j2html.TagCreator.ul;

import io.raceproof.protocol.status.ClusterStatus;
import io.raceproof.server.document.HtmlRenderer;
import io.raceproof.server.report.StatusReport;
import j2html.tags.DomContent;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The parts that every page of the web UI shares. */
final class PageLayout {
  private PageLayout() {}

  /** {@code status} is null if it is unavailable, or the reader may not see it. */
  static String renderPage(
      String pageTitle, @Nullable ClusterStatus status, DomContent... content) {
    return HtmlRenderer.renderPage(
        pageTitle,
        header(
            nav(
                strong("Raceproof"),
                a("Reports").withHref("/"),
                a("Anomalies").withHref("/?state=anomaly"),
                a("Unproven candidates").withHref("/?state=inconclusive"),
                a("Coverage").withHref("/coverage"),
                status == null ? text("") : renderSummary(status))),
        main(content));
  }

  private static DomContent renderSummary(ClusterStatus status) {
    return renderLive(
        "coverage-summary",
        a(StatusReport.summarizeCoverage(status))
            .withHref("/coverage")
            .withCondClass(!status.alerts().isEmpty(), "warning"));
  }

  static DomContent renderAlerts(List<String> alerts) {
    return renderLive(
        "alerts",
        alerts.isEmpty() ? text("") : ul(each(alerts, alert -> li(alert))).withClass("alerts"));
  }

  /**
   * refresh.js replaces {@code content} with that of the same {@code id} on this page, if it is a
   * list, or else on the coverage page.
   */
  static DomContent renderLive(String id, DomContent... content) {
    return div(content).withId(id).withClass("live");
  }
}
