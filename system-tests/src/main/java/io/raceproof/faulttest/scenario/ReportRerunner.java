package io.raceproof.faulttest.scenario;

import io.raceproof.faulttest.check.Violation;
import io.raceproof.faulttest.cluster.Commands;
import io.raceproof.faulttest.cluster.Release;
import io.raceproof.faulttest.history.History;
import io.raceproof.faulttest.history.PlantedSecrets;
import io.raceproof.faulttest.load.Clients;
import io.raceproof.faulttest.load.ServiceDefinition;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.RedactionKeyIds;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.finding.Bundle;
import io.raceproof.protocol.finding.BundleFile;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.HttpHeader;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.witness.Candidate;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Exports reports, compares their traces with what the agents sent, and reruns them with {@code
 * raceproof replay}.
 */
public final class ReportRerunner {
  private static final int MAX_RERUN_COUNT = 5;
  private static final int MAX_CHECKOUT_RERUN_COUNT = 2;

  private final Clients clients;
  private final Path configurationFile;
  private final List<Path> savedBundles = new ArrayList<>();

  public ReportRerunner(Clients clients, Path configurationFile) {
    this.clients = clients;
    this.configurationFile = configurationFile;
  }

  /**
   * Opens the bundle of every report, and reruns the saved bundles and a random sample of the
   * checkout's reports and of the others. Returns a violation for the first bundle that does not
   * open.
   */
  public List<Violation> rerunReports(Random random) throws IOException {
    List<Path> accountFiles = new ArrayList<>();
    List<Path> checkoutFiles = new ArrayList<>();
    for (Finding report : listReports()) {
      boolean inCheckout =
          report.services().stream()
              .anyMatch(name -> name.startsWith(ServiceDefinition.CHECKOUT_PREFIX));
      try {
        (inCheckout ? checkoutFiles : accountFiles).add(exportBundle(report, ""));
      } catch (IOException | FormatException | IllegalArgumentException e) {
        return List.of(
            Violation.Rule.REPORTS_RERUN.createViolation(
                "cannot open the bundle of " + report.id() + ": " + e));
      }
    }
    Collections.shuffle(accountFiles, random);
    Collections.shuffle(checkoutFiles, random);
    List<Path> files = new ArrayList<>(savedBundles);
    accountFiles.stream().limit(MAX_RERUN_COUNT).forEach(files::add);
    checkoutFiles.stream().limit(MAX_CHECKOUT_RERUN_COUNT).forEach(files::add);
    for (Path file : files) {
      Bundle bundle = BundleFile.readBundle(file);
      ProcessBuilder command =
          Commands.buildProcess(
              Release.getCurrent().getScript(), "replay", file, "--config", configurationFile);
      int exitStatus =
          Commands.awaitExit(
              Commands.startProcess(command, configurationFile.resolveSibling("replay.log")));
      clients
          .recorder()
          .addRerun(
              new History.Rerun(
                  file.getFileName().toString(),
                  exitStatus,
                  bundle.proof().schedule().size(),
                  countMismatches(bundle.candidate())));
    }
    return List.of();
  }

  /** Exports a report now for a rerun at the end, and returns whether there is one. */
  boolean saveFirstBundle() throws IOException {
    List<Finding> reports = listReports();
    return !reports.isEmpty() && savedBundles.add(exportBundle(reports.get(0), "saved-"));
  }

  private List<Finding> listReports() {
    return clients.recorder().takeSnapshot().finalFindings().stream()
        .filter(finding -> finding.state() == FindingState.CONFIRMED)
        .toList();
  }

  private Path exportBundle(Finding report, String prefix) throws IOException {
    Path directory = Files.createDirectories(configurationFile.resolveSibling("bundles"));
    Path file =
        Files.write(
            directory.resolve(prefix + report.id() + BundleFile.EXTENSION),
            clients.observer().downloadBundle(report.id()));
    if (BundleFile.readBundle(file).candidate().traces().stream()
        .flatMap(trace -> trace.events().stream())
        .anyMatch(PlantedSecrets::containsSecret)) {
      clients.recorder().addLeak(file.toString());
    }
    return file;
  }

  private int countMismatches(Candidate candidate) {
    int count = 0;
    for (EventId access : List.of(candidate.witness().first(), candidate.witness().second())) {
      Set<Event> sent =
          // A candidate does not keep the id of its emitters' redaction key.
          RedactionKeyIds.removeIds(
                  new Trace(
                      access.traceId(),
                      List.copyOf(clients.recorder().getSentEvents(access.traceId()))))
              .events()
              .stream()
              .map(ReportRerunner::maskRequestWords)
              .collect(Collectors.toSet());
      List<Event> stored =
          candidate.findTrace(access.traceId()).map(Trace::events).orElse(List.of());
      count +=
          sent.size()
              + stored.size()
              - 2
                  * (int)
                      stored.stream()
                          .map(ReportRerunner::maskRequestWords)
                          .distinct()
                          .filter(sent::contains)
                          .count();
    }
    return count;
  }

  /**
   * A bundle may hold tokens of header values and of the body's card number. The method, URI,
   * header names and character classes must not change.
   */
  private static Event maskRequestWords(Event event) {
    Operation operation = event.operation();
    if (operation.protocol() != Protocol.HTTP) {
      return event;
    }
    RecordedRequest request = RecordedRequest.decode(operation.request());
    List<HttpHeader> headers =
        request.headers().stream()
            .map(header -> new HttpHeader(header.name(), maskCharacters(header.value())))
            .toList();
    Bytes content = Bytes.ofUtf8(request.body().content().toUtf8().replaceAll("\\d{16}", "CARD"));
    RecordedRequest masked =
        new RecordedRequest(
            request.method(),
            request.uri(),
            headers,
            new HttpBody(request.body().capture(), content));
    return event.withOperation(
        operation.withContent(masked.encode(), operation.response(), operation.seedHints()));
  }

  private static String maskCharacters(String text) {
    return text.replaceAll("[a-z]", "a").replaceAll("[A-Z]", "A").replaceAll("\\d", "0");
  }
}
