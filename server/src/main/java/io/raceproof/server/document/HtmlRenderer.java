package io.raceproof.server.document;

import static j2html.TagCreator.a;
import static j2html.TagCreator.body;
import static j2html.TagCreator.dd;
import static j2html.TagCreator.div;
import static j2html.TagCreator.dl;
import static j2html.TagCreator.dt;
import static j2html.TagCreator.each;
import static j2html.TagCreator.h1;
import static j2html.TagCreator.h2;
import static j2html.TagCreator.head;
import static j2html.TagCreator.html;
import static j2html.TagCreator.link;
import static j2html.TagCreator.main;
import static j2html.TagCreator.meta;
import static j2html.TagCreator.p;
import static j2html.TagCreator.pre;
import static j2html.TagCreator.rawHtml;
import static j2html.TagCreator.script;
import static j2html.TagCreator.style;
import static j2html.TagCreator.table;
import static j2html.TagCreator.tbody;
import static j2html.TagCreator.td;
import static j2html.TagCreator.th;
import static j2html.TagCreator.thead;
import static j2html.TagCreator.title;
import static j2html.TagCreator.tr;
import static java.nio.charset.StandardCharsets.UTF_8;

import j2html.tags.DomContent;
import j2html.tags.specialized.DivTag;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Renders self-contained HTML. j2html escapes all text, and the page's content security policy
 * allows only its own style sheet and script.
 */
public final class HtmlRenderer implements Document.Renderer<DomContent> {
  private static final String STYLE = Resources.readText("page.css");
  private static final String SCRIPT =
      Resources.readText("schedule.js") + Resources.readText("refresh.js");
  private static final String POLICY =
      "default-src 'none'; base-uri 'none'; form-action 'self'; connect-src 'self'; img-src data:; style-src '%s'; script-src '%s'"
          .formatted(hashSource(STYLE), hashSource(SCRIPT));

  private final @Nullable DomContent actionForm;

  public HtmlRenderer() {
    this(null);
  }

  private HtmlRenderer(@Nullable DomContent actionForm) {
    this.actionForm = actionForm;
  }

  public static String renderDocument(Document document) {
    return renderPage(document.title(), main(renderContent(document, null)));
  }

  /** {@code actionForm} replaces a {@link Document.Action}, unless it is null. */
  public static DomContent renderContent(Document document, @Nullable DomContent actionForm) {
    HtmlRenderer renderer = new HtmlRenderer(actionForm);
    return each(h1(document.title()), each(document.blocks(), block -> block.renderWith(renderer)));
  }

  public static String renderPage(String pageTitle, DomContent... content) {
    return "<!DOCTYPE html>\n"
        + html(
                head(
                    meta().withCharset("utf-8"),
                    meta().attr("http-equiv", "Content-Security-Policy").withContent(POLICY),
                    meta().withName("viewport").withContent("width=device-width, initial-scale=1"),
                    link().withRel("icon").withHref("data:,"),
                    title(pageTitle + " - Raceproof"),
                    style(rawHtml(STYLE))),
                body(each(content), script(rawHtml(SCRIPT))))
            .withLang("en")
            .render()
        + "\n";
  }

  @Override
  public DomContent renderHeading(String heading) {
    return h2(heading);
  }

  @Override
  public DomContent renderParagraph(String paragraph) {
    return p(paragraph);
  }

  @Override
  public DomContent renderLink(Document.Link link) {
    return p(a(link.text()).withHref(link.url()).withRel("noreferrer"));
  }

  @Override
  public DomContent renderCode(String source) {
    return pre(source);
  }

  @Override
  public DomContent renderAction(Document.Action action) {
    return actionForm == null ? renderCode(action.commands()) : actionForm;
  }

  @Override
  public DomContent renderTable(Document.Table content) {
    if (content.headers().isEmpty()) {
      return dl(each(content.rows(), row -> div(dt(row.get(0)), dd(row.get(1)))));
    }
    return renderPanel(content, row -> each(row, cell -> td(cell)));
  }

  @Override
  public DomContent renderComparison(Document.Comparison comparison) {
    return renderPanel(
            comparison.table(),
            row ->
                each(
                    IntStream.range(0, row.size())
                        .mapToObj(
                            column ->
                                td(row.get(column))
                                    .withCondClass(
                                        Document.Comparison.isDifferent(row, column),
                                        column == Document.Comparison.ACTUAL_COLUMN
                                            ? "actual"
                                            : "expected"))))
        .withClass("panel comparison");
  }

  private static DivTag renderPanel(
      Document.Table content, Function<List<String>, DomContent> renderCells) {
    return div(table(
            thead(tr(each(content.headers(), name -> th(name)))),
            tbody(each(content.rows(), row -> tr(renderCells.apply(row))))))
        .withClass("panel");
  }

  @Override
  public DomContent renderSchedule(Document.Schedule schedule) {
    return new SwimLanes(schedule.proof()).renderLanes();
  }

  private static String hashSource(String source) {
    try {
      return "sha256-"
          + Base64.getEncoder()
              .encodeToString(MessageDigest.getInstance("SHA-256").digest(source.getBytes(UTF_8)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK has no SHA-256", e);
    }
  }
}
