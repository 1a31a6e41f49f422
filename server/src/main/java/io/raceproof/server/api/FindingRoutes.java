package io.raceproof.server.api;

import static io.raceproof.server.api.ApiServer.sendPage;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import io.raceproof.protocol.cluster.FindingStore;
import io.raceproof.protocol.cluster.StatusSource;
import io.raceproof.protocol.concurrent.ConcurrencyLimit;
import io.raceproof.protocol.config.Configuration;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.finding.Bundle;
import io.raceproof.protocol.finding.BundleFile;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingDetail;
import io.raceproof.protocol.finding.FindingKind;
import io.raceproof.protocol.finding.FindingPage;
import io.raceproof.protocol.finding.FindingQuery;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.finding.Harm;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.finding.Severity;
import io.raceproof.protocol.witness.ReaderExamples;
import io.raceproof.protocol.witness.ReaderSource;
import io.raceproof.protocol.witness.Witness;
import io.raceproof.server.config.ConfigurationSource;
import io.raceproof.server.config.EnumNames;
import io.raceproof.server.local.Installation;
import io.raceproof.server.report.FindingListText;
import io.raceproof.server.report.ReportFormat;
import io.raceproof.server.report.ShellCommands;
import io.raceproof.server.report.TraceLinks;
import io.raceproof.server.rpc.Polling;
import io.raceproof.server.security.Credentials;
import io.raceproof.server.ui.CoveragePage;
import io.raceproof.server.ui.FindingDetailPage;
import io.raceproof.server.ui.FindingListPage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Findings, as JSON, reports, bundles and web pages. */
final class FindingRoutes {

  private static final long MINIMIZATION_POLL_MILLIS = 250;
  private static final int TOP_ANOMALY_COUNT = 10;

  private final ConcurrencyLimit exports = new ConcurrencyLimit("exports", 2);
  private final FindingStore findings;
  private final StatusSource status;
  private final ReaderSource readers;
  private final ConfigurationSource configuration;
  private final @Nullable Path credentialsDirectory;
  private final CommandRevisions revisions;

  FindingRoutes(
      ApiServer.Backend backend, CommandRevisions revisions, @Nullable Credentials credentials) {
    this.revisions = revisions;
    configuration = backend.configuration();
    credentialsDirectory = credentials == null ? null : credentials.directory();
    findings =
        new RedactingFindingStore(
            backend.getLeader(FindingStore.class), backend.configuration()::getConfiguration);
    readers = backend.readers();
    status = backend.getLeader(StatusSource.class);
  }

  void addRoutes(RoutesConfig routes) {
    routes.get("/api/v1/findings", this::listFindings, Permission.READ);
    routes.get("/api/v1/findings/{id}", this::sendReport, Permission.READ);
    routes.delete("/api/v1/findings/{id}", this::deleteFinding, Permission.ADMINISTER);
    routes.get("/api/v1/findings/{id}/bundle", this::sendBundle, Permission.READ);
    routes.get(
        "/api/v1/findings/{id}/startup-calls",
        context ->
            ApiServer.sendJson(
                context, listStartupCalls(findings.getBundle(context.pathParam("id")), readers)),
        Permission.ADMINISTER);
    routes.post(
        "/api/v1/findings/{id}/retry",
        context -> {
          findings.retryFinding(context.pathParam("id"));
          context.status(204);
        },
        Permission.ADMINISTER);
    routes.get(
        "/",
        context -> {
          FindingQuery query =
              FindingListPage.completeQuery(parseQuery(context, FindingListPage.PAGE_SIZE));
          FindingPage page = findings.listFindings(query);
          sendPage(
              context,
              FindingListPage.renderPage(
                  query, page, listTopAnomalies(query, page), status.getStatus(), listTeams()));
        },
        Permission.READ);
    routes.get(
        "/findings/{id}",
        context -> {
          OptionalLong revision = revisions.findCurrentRevision();
          sendPage(
              // A framing page could trick an administrator into a click on the decision form.
              context.header("X-Frame-Options", "SAMEORIGIN"),
              FindingDetailPage.renderPage(
                  findings.getFinding(context.pathParam("id")),
                  revision,
                  createCommands(context),
                  new TraceLinks(configuration.getTraceUrl()),
                  status.getStatus()));
        },
        Permission.READ);
    routes.get(
        "/coverage",
        context -> sendPage(context, CoveragePage.renderPage(status.getStatus())),
        Permission.READ);
  }

  private List<String> listTeams() {
    Configuration current = configuration.getConfiguration();
    return current.listOwners(List.copyOf(current.services().keySet())).stream()
        .sorted(String.CASE_INSENSITIVE_ORDER)
        .toList();
  }

  private void listFindings(Context context) throws IOException {
    FindingQuery query = parseQuery(context, Integer.MAX_VALUE);
    FindingPage page = findings.listFindings(query);
    context.header("X-Total-Count", Integer.toString(page.matchCount()));
    List<Finding> anomalies =
        "text".equals(context.queryParam("format")) && getParameter(context, "state", "").isEmpty()
            ? listTopAnomalies(query, page).findings()
            : List.of();
    ApiServer.sendJsonOrText(
        context, page.findings(), listed -> FindingListText.renderFindings(page, anomalies));
  }

  /** Returns the anomalies to show after {@code page}: none unless it is the first of reports. */
  private FindingPage listTopAnomalies(FindingQuery query, FindingPage page) throws IOException {
    // A leader of an earlier release has no count of anomalies, and rejects a query for them.
    return query.state() == FindingState.CONFIRMED
            && query.offset() == 0
            && page.stateCounts().containsKey(FindingState.ANOMALY)
        ? findings.listFindings(query.withState(FindingState.ANOMALY, TOP_ANOMALY_COUNT))
        : new FindingPage(List.of(), 0, Map.of());
  }

  private void sendReport(Context context) throws IOException {
    ReportFormat format =
        EnumNames.parseConstant(
            ReportFormat.class, "format", getParameter(context, "format", "json"));
    context
        .result(
            format
                .renderReport(
                    awaitProof(context.pathParam("id")),
                    createCommands(context),
                    new TraceLinks(configuration.getTraceUrl()))
                .getBytes(UTF_8))
        .contentType(format.getContentType());
  }

  /** A fix may be a setting, so a fixed report gets the current replies, as its rerun did. */
  static List<ReaderExamples> listStartupCalls(Bundle bundle, ReaderSource readers)
      throws IOException {
    List<ReaderExamples> proven = bundle.proof().listStartupCalls();
    if (bundle.finding().state() != FindingState.FIXED) {
      return proven;
    }
    try {
      return proven.stream()
          .map(
              calls -> {
                List<Trace> current = readers.findReaders(calls.keys());
                return current.isEmpty() ? calls : new ReaderExamples(calls.keys(), current);
              })
          .toList();
    } catch (SandboxException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private void deleteFinding(Context context) throws IOException {
    String id = context.pathParam("id");
    try {
      findings.deleteFindingOnce(
          id, getParameter(context, "request_id", UUID.randomUUID().toString()));
    } catch (NoSuchElementException unknownFindingOrMethod) {
      // A leader of the previous release has only this method.
      findings.deleteFinding(id);
    }
    // Until then, a witness from before the deletion could represent a new occurrence and hide it.
    Polling.sleepMillis(TimeUnit.MICROSECONDS.toMillis(Witness.MAX_LAG_MICROS));
    context.status(HttpStatus.NO_CONTENT);
  }

  /** A report is listed before its proof is minimized, and a program reads it right then. */
  private FindingDetail awaitProof(String id) throws IOException {
    long deadlineNanos = System.nanoTime() + FindingDetail.MINIMIZATION_TIMEOUT.toNanos();
    FindingDetail detail = findings.getFinding(id);
    while (detail.minimizing() && System.nanoTime() - deadlineNanos < 0) {
      Polling.sleepMillis(MINIMIZATION_POLL_MILLIS);
      detail = findings.getFinding(id);
    }
    return detail;
  }

  private void sendBundle(Context context) throws IOException {
    awaitProof(context.pathParam("id"));
    exports.runCall(() -> writeBundle(context));
  }

  private Context writeBundle(Context context) throws IOException {
    Bundle bundle = findings.getBundle(context.pathParam("id"));
    return context
        .contentType("application/octet-stream")
        .header(
            "Content-Disposition",
            "attachment; filename=" + bundle.finding().id() + BundleFile.EXTENSION)
        .result(BundleFile.encodeBundle(bundle.withProof(bundle.proof().withoutStartupTraces())));
  }

  private ShellCommands createCommands(Context context) {
    String apiUrl = context.scheme() + "://" + context.host();
    return AccessControl.hasLoopbackHost(context)
        ? ShellCommands.createLocal(
            apiUrl, Installation.getCurrent(), configuration.getFile(), credentialsDirectory)
        : ShellCommands.createRemote(apiUrl);
  }

  private static FindingQuery parseQuery(Context context, int defaultLimit) {
    String state = getParameter(context, "state", "confirmed");
    String kind = getParameter(context, "kind", "");
    String harm = getParameter(context, "harm", "");
    String severity = getParameter(context, "severity", "");
    return new FindingQuery(
        state.equalsIgnoreCase("all")
            ? null
            : EnumNames.parseConstant(FindingState.class, "state", state),
        kind.isEmpty() ? null : EnumNames.parseConstant(FindingKind.class, "kind", kind),
        harm.isEmpty() ? null : EnumNames.parseConstant(Harm.class, "harm", harm),
        severity.isEmpty() ? null : EnumNames.parseConstant(Severity.class, "severity", severity),
        getParameter(context, "service", ""),
        getParameter(context, "text", ""),
        getParameter(context, "owner", ""),
        parseCount(context, "offset", 0),
        parseCount(context, "limit", defaultLimit));
  }

  private static int parseCount(Context context, String name, int defaultValue) {
    String text = getParameter(context, name, Integer.toString(defaultValue));
    try {
      return Integer.parseInt(text);
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException(name + " must be an integer, found '" + text + "'", e);
    }
  }

  private static String getParameter(Context context, String name, String defaultValue) {
    String value = context.queryParam(name);
    return value == null || value.isBlank() ? defaultValue : value.strip();
  }
}
