package io.raceproof.server.ui;

import static j2html.TagCreator.a;
import static j2html.TagCreator.each;
import static j2html.TagCreator.header;
import static j2html.TagCreator.li;
import static j2html.TagCreator.main;
import static j2html.TagCreator.nav;
import static j2html.TagCreator.strong;
import static j2html.TagCreator.text;
import static j2html.TagCreator.ul;

import io.raceproof.server.document.HtmlRenderer;
import j2html.tags.DomContent;
import java.util.List;

/** The parts that every page of the web UI shares. */
final class PageLayout {
  private PageLayout() {}

  static String renderPage(String pageTitle, DomContent... content) {
    return HtmlRenderer.renderPage(
        pageTitle,
        header(
            nav(
                strong("Raceproof"),
                a("Reports").withHref("/"),
                a("Unproven candidates").withHref("/?state=inconclusive"),
                a("Coverage").withHref("/coverage"))),
        main(content));
  }

  static DomContent renderAlerts(List<String> alerts) {
    return alerts.isEmpty() ? text("") : ul(each(alerts, alert -> li(alert))).withClass("alerts");
  }
}
