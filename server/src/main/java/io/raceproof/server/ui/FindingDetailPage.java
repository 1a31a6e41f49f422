package io.raceproof.server.ui;

import static j2html.TagCreator.a;
import static j2html.TagCreator.each;
import static j2html.TagCreator.nav;
import static j2html.TagCreator.text;

import io.raceproof.protocol.finding.FindingDetail;
import io.raceproof.protocol.status.ClusterStatus;
import io.raceproof.server.document.HtmlRenderer;
import io.raceproof.server.report.FindingReport;
import io.raceproof.server.report.ShellCommands;
import j2html.tags.DomContent;

/** One finding's report, with a link to its bundle. */
public final class FindingDetailPage {
  private FindingDetailPage() {}

  public static String renderPage(
      FindingDetail detail, ShellCommands commands, ClusterStatus status) {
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
        HtmlRenderer.renderContent(FindingReport.createDocument(detail, commands)));
  }
}
