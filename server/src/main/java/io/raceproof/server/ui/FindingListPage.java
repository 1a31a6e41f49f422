package io.raceproof.server.ui;

import static j2html.TagCreator.a;
import static j2html.TagCreator.button;
import static j2html.TagCreator.code;
import static j2html.TagCreator.div;
import static j2html.TagCreator.each;
import static j2html.TagCreator.form;
import static j2html.TagCreator.h1;
import static j2html.TagCreator.h2;
import static j2html.TagCreator.input;
import static j2html.TagCreator.label;
import static j2html.TagCreator.nav;
import static j2html.TagCreator.option;
import static j2html.TagCreator.p;
import static j2html.TagCreator.select;
import static j2html.TagCreator.small;
import static j2html.TagCreator.span;
import static j2html.TagCreator.table;
import static j2html.TagCreator.tbody;
import static j2html.TagCreator.td;
import static j2html.TagCreator.text;
import static j2html.TagCreator.th;
import static j2html.TagCreator.thead;
import static j2html.TagCreator.tr;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingKind;
import io.raceproof.protocol.finding.FindingPage;
import io.raceproof.protocol.finding.FindingQuery;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.finding.Harm;
import io.raceproof.protocol.finding.Severity;
import io.raceproof.protocol.json.Json;
import io.raceproof.protocol.status.ClusterStatus;
import io.raceproof.server.document.Labels;
import io.raceproof.server.report.DecisionSection;
import j2html.tags.DomContent;
import java.net.URLEncoder;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The findings in one state. Reports, anomalies and unproven candidates never share a list of tabs.
 */
public final class FindingListPage {
  public static final int PAGE_SIZE = 50;

  /** The page of one {@link FindingKind}, with a tab for each of {@code states}. */
  private record Section(String title, String introduction, List<FindingState> states) {
    static Section of(FindingKind kind) {
      return switch (kind) {
        case REPORT ->
            new Section(
                "Reports",
                "A replay of the services' real builds has reproduced each confirmed race.",
                List.of(FindingState.CONFIRMED, FindingState.FIXED, FindingState.SUPPRESSED));
        case ANOMALY ->
            new Section(
                "Anomalies",
                "These are not reports. A replay has reproduced each outcome, and its owner decides whether it is intended. The highest rank comes first.",
                List.of(
                    FindingState.ANOMALY,
                    FindingState.BENIGN,
                    FindingState.FIXED,
                    FindingState.SUPPRESSED));
        case CANDIDATE ->
            new Section(
                "Unproven candidates",
                "These are not reports: no replay has reproduced a harm for them.",
                List.of(
                    FindingState.INCONCLUSIVE,
                    FindingState.INCOMPLETE,
                    FindingState.PENDING,
                    FindingState.BENIGN,
                    FindingState.REFUTED,
                    FindingState.SUPPRESSED));
      };
    }
  }

  private FindingListPage() {}

  /** Limits {@code query} to the kind of findings that its page lists. */
  public static FindingQuery completeQuery(FindingQuery query) {
    FindingState state = query.state();
    if (state == null) {
      throw new IllegalArgumentException(
          "this page shows one state at a time; /api/v1/findings accepts state=all");
    }
    return query.kind() != null && Section.of(query.kind()).states().contains(state)
        ? query
        : query.withKind(FindingKind.of(state));
  }

  /** {@code query} is a result of {@link #completeQuery}. {@code anomalies} follow {@code page}. */
  public static String renderPage(
      FindingQuery query,
      FindingPage page,
      FindingPage anomalies,
      ClusterStatus status,
      List<String> teams) {
    FindingState state = Objects.requireNonNull(query.state());
    FindingKind kind = Objects.requireNonNull(query.kind());
    Section section = Section.of(kind);
    DomContent tabs =
        nav(each(
                section.states(),
                tab ->
                    a(formatTab(kind, tab) + " (" + page.getCount(tab) + ")")
                        .withHref(formatUrl(query, tab, 0))
                        .withCondClass(tab == state, "selected")))
            .withClass("tabs");
    return PageLayout.renderPage(
        section.title(),
        status,
        h1(section.title()),
        p(section.introduction()),
        PageLayout.renderAlerts(status.alerts()),
        PageLayout.renderLive("tabs", tabs),
        renderFilters(query, state, teams),
        PageLayout.renderLive(
            "rows",
            page.findings().isEmpty()
                ? (page.matchCount() == 0
                        ? p("No finding matches.")
                        : p(
                            text("This page is past the last finding. "),
                            a("Go to the first page").withHref(formatUrl(query, state, 0))))
                    .withClass("empty")
                : each(
                    renderTable(page.findings(), kind, "findings"),
                    renderPager(query, state, page)),
            anomalies.findings().isEmpty() ? text("") : renderAnomalies(query, anomalies)));
  }

  private static String formatTab(FindingKind kind, FindingState state) {
    if (state == FindingState.ANOMALY) {
      return "undecided";
    }
    return kind == FindingKind.ANOMALY && state == FindingState.BENIGN
        ? "accepted"
        : Labels.formatName(state);
  }

  private static DomContent renderAnomalies(FindingQuery query, FindingPage anomalies) {
    return each(
        h2("Anomalies (" + anomalies.matchCount() + ")"),
        p(
            text(Section.of(FindingKind.ANOMALY).introduction() + " "),
            a("List all")
                .withHref(formatUrl(query.withKind(FindingKind.ANOMALY), FindingState.ANOMALY, 0))),
        renderTable(anomalies.findings(), FindingKind.ANOMALY, "anomalies"));
  }

  private static DomContent renderFilters(
      FindingQuery query, FindingState state, List<String> teams) {
    return form(
            input().withType("hidden").withName("state").withValue(Json.formatEnum(state)),
            input().withType("hidden").withName("kind").withValue(Labels.formatName(query.kind())),
            label(
                text("Text, key or owner"),
                input().withType("search").withName("text").withValue(query.text())),
            label(text("Service"), input().withName("service").withValue(query.service())))
        .condWith(
            !teams.isEmpty() || !query.owner().isEmpty(),
            label(text("Team"), renderTeams(teams, query.owner())))
        .condWith(
            query.kind() == FindingKind.REPORT || query.harm() != null || query.severity() != null,
            label(text("Harm"), renderChoice("harm", Harm.values(), query.harm())),
            label(text("Severity"), renderChoice("severity", Severity.values(), query.severity())))
        .with(button("Filter"))
        // A browser would otherwise restore fields that the page does not apply.
        .attr("autocomplete", "off")
        .withAction("/");
  }

  /** A link may select a team that the catalog does not name. */
  private static DomContent renderTeams(List<String> teams, String selected) {
    return select(
            option("any").withValue(""),
            each(
                teams,
                team ->
                    option(team).withValue(team).withCondSelected(team.equalsIgnoreCase(selected))))
        .condWith(
            !selected.isEmpty() && teams.stream().noneMatch(selected::equalsIgnoreCase),
            option(selected).withValue(selected).isSelected())
        .withName("owner");
  }

  private static <E extends Enum<E>> DomContent renderChoice(
      String name, E[] constants, @Nullable E selected) {
    return select(
            option("any").withValue(""),
            each(
                List.of(constants),
                constant ->
                    option(Labels.formatName(constant))
                        .withValue(Json.formatEnum(constant))
                        .withCondSelected(constant == selected)))
        .withName(name);
  }

  private static DomContent renderTable(List<Finding> findings, FindingKind kind, String tableId) {
    return div(table(
                thead(
                    tr(
                        th("Finding"),
                        th(getColumnTitle(kind)),
                        th("Services"),
                        th("Owners"),
                        th("Occurrences"),
                        th("First seen"))),
                tbody(
                    each(
                        findings,
                        finding ->
                            tr(
                                td(
                                    a(finding.summary()).withHref("/findings/" + finding.id()),
                                    small(finding.id())),
                                renderCell(finding),
                                td(String.join(", ", finding.services())),
                                td(String.join(", ", finding.owners())),
                                td(Long.toString(finding.occurrenceCount())),
                                td(finding.firstSeenAt().truncatedTo(ChronoUnit.SECONDS).toString())
                                    .withClass("compact")))))
            .withId(tableId))
        .withClass("panel");
  }

  private static String getColumnTitle(FindingKind kind) {
    return switch (kind) {
      case REPORT -> "Harm";
      case ANOMALY -> "Question";
      case CANDIDATE -> "Reason";
    };
  }

  private static DomContent renderCell(Finding finding) {
    return switch (finding.getKind()) {
      case REPORT -> renderHarm(finding);
      case ANOMALY ->
          td(DecisionSection.getQuestion(finding))
              .with(
                  small(
                      finding.state() == FindingState.ANOMALY
                          ? Labels.formatName(finding.evidence())
                          : finding.reason()));
      case CANDIDATE -> renderReason(finding);
    };
  }

  private static DomContent renderHarm(Finding finding) {
    return td(
            span(Labels.formatName(finding.severity()))
                .withClasses("severity", Labels.formatName(finding.severity())),
            text(" " + Labels.formatName(finding.harm())),
            small(Labels.formatName(finding.evidence())))
        .withClass("compact");
  }

  private static DomContent renderReason(Finding finding) {
    return td(finding.getCause())
        .condWith(
            !finding.getRemedy().isEmpty(), small("To decide it:"), code(finding.getRemedy()));
  }

  private static DomContent renderPager(FindingQuery query, FindingState state, FindingPage page) {
    int endOffset = query.offset() + page.findings().size();
    return nav(span((query.offset() + 1) + "-" + endOffset + " of " + page.matchCount()))
        .condWith(
            query.offset() > 0,
            a("Previous")
                .withHref(formatUrl(query, state, Math.max(0, query.offset() - PAGE_SIZE))))
        .condWith(
            endOffset < page.matchCount(), a("Next").withHref(formatUrl(query, state, endOffset)))
        .withClass("pager");
  }

  private static String formatUrl(FindingQuery query, FindingState state, int offset) {
    return "/?state=%s&kind=%s&harm=%s&severity=%s&service=%s&text=%s&owner=%s&offset=%d"
        .formatted(
            Json.formatEnum(state),
            Labels.formatName(query.kind()),
            query.harm() == null ? "" : Json.formatEnum(query.harm()),
            Labels.formatName(query.severity()),
            URLEncoder.encode(query.service(), UTF_8),
            URLEncoder.encode(query.text(), UTF_8),
            URLEncoder.encode(query.owner(), UTF_8),
            offset);
  }
}
