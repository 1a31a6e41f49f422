package io.raceproof.server.ui;

import static j2html.TagCreator.div;
import static j2html.TagCreator.each;
import static j2html.TagCreator.h1;
import static j2html.TagCreator.h2;
import static j2html.TagCreator.p;
import static j2html.TagCreator.small;
import static j2html.TagCreator.tag;

import io.raceproof.protocol.cluster.CollectorStatus;
import io.raceproof.protocol.status.ClusterStatus;
import io.raceproof.server.document.HtmlRenderer;
import io.raceproof.server.report.StatusReport;
import j2html.tags.DomContent;
import java.time.Instant;
import java.util.List;

/** What the cluster is and is not watching. */
public final class CoveragePage {
  private static final int CHART_SECONDS = 120;

  private CoveragePage() {}

  public static String renderPage(ClusterStatus status) {
    HtmlRenderer renderer = new HtmlRenderer();
    return PageLayout.renderPage(
        "Coverage",
        status,
        h1("Coverage"),
        PageLayout.renderAlerts(status.alerts()),
        PageLayout.renderLive(
            "coverage",
            h2("Recording over time"),
            renderChart(status.windows().recentSeconds()),
            each(StatusReport.listBlocks(status), block -> block.renderWith(renderer))));
  }

  /** One bar per second, whose upper part is the share of incomplete windows. */
  private static DomContent renderChart(List<CollectorStatus.WindowSecond> seconds) {
    if (seconds.isEmpty()) {
      return p("No second of traffic has been analyzed yet.");
    }
    long endSecond = seconds.get(seconds.size() - 1).epochSecond() + 1;
    // A new leader learns only the last seconds from the collectors.
    long startSecond = Math.max(seconds.get(0).epochSecond(), endSecond - CHART_SECONDS);
    DomContent bars =
        each(
            seconds,
            second ->
                tag("g")
                    .with(
                        tag("title")
                            .withText(
                                "%s: %d complete, %d incomplete"
                                    .formatted(
                                        Instant.ofEpochSecond(second.epochSecond()),
                                        second.complete(),
                                        second.incomplete())),
                        renderBar("complete", second.epochSecond() - startSecond, 1),
                        renderBar(
                            "incomplete",
                            second.epochSecond() - startSecond,
                            second.incomplete()
                                / Math.max(1.0, second.complete() + second.incomplete()))));
    return div(
        tag("svg")
            .with(bars)
            .withId("windows")
            .attr("viewBox", "0 0 " + (endSecond - startSecond) + " 1")
            .attr("preserveAspectRatio", "none"),
        div(
                small(Instant.ofEpochSecond(startSecond).toString()),
                small("blue: fully recorded; orange: events are missing; blank: undecided"),
                small(Instant.ofEpochSecond(endSecond).toString()))
            .withClass("axis"));
  }

  private static DomContent renderBar(String styleClass, long offsetSeconds, double height) {
    return tag("rect")
        .withClass(styleClass)
        .attr("x", offsetSeconds)
        .attr("width", 0.85)
        .attr("height", height);
  }
}
