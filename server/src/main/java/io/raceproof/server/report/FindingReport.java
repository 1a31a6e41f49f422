package io.raceproof.server.report;

import io.raceproof.protocol.event.CodeFrame;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.finding.BundleFile;
import io.raceproof.protocol.finding.Evidence;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingDetail;
import io.raceproof.protocol.finding.Outcome;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.finding.ScheduleStep;
import io.raceproof.server.document.Document;
import io.raceproof.server.document.Document.Block;
import io.raceproof.server.document.Document.Code;
import io.raceproof.server.document.Document.Heading;
import io.raceproof.server.document.Document.Paragraph;
import io.raceproof.server.document.Document.Table;
import io.raceproof.server.document.Labels;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The content of a finding's report, in no particular format. */
public final class FindingReport {
  private FindingReport() {}

  public static Document createDocument(FindingDetail detail) {
    Finding finding = detail.finding();
    Proof proof = detail.proof();
    List<Block> blocks = new ArrayList<>(List.of(describeFacts(finding)));
    if (!detail.variants().isEmpty()) {
      blocks.add(
          new Heading(
              proof == null ? "Candidates with this question" : "Harms with this root cause"));
      blocks.add(
          Table.of(
              List.of("Id", "State", "Severity", "Services", "Summary"),
              detail.variants(),
              variant ->
                  List.of(
                      variant.id(),
                      variant.state(),
                      Labels.formatName(variant.severity()),
                      variant.services(),
                      variant.summary())));
    }
    if (proof == null) {
      blocks.add(
          0, new Paragraph("This is a candidate, not a report: no replay has reproduced a harm."));
      return new Document(finding.summary(), blocks);
    }
    blocks.addAll(describeReproduction(proof));
    blocks.addAll(
        List.of(
            new Heading("Code sites"),
            describeSites(proof),
            new Heading("Usual fix"),
            new Paragraph(UsualFixes.describeFix(proof.diagnosis().harm())),
            new Heading("Requests"),
            describeActors(proof),
            new Heading("Sandbox"),
            describeSandbox(proof),
            new Heading("Rerun"),
            new Code(formatRerunCommand(finding)),
            new Paragraph(
                "The replay exits with 1 while the harm reproduces, and with 0 once the build is free of it.")));
    return new Document(finding.summary(), blocks);
  }

  /** Returns the schedule and the outcomes. */
  public static List<Block> describeReproduction(Proof proof) {
    return List.of(
        new Heading("Schedule"),
        new Document.Schedule(proof, describeSchedule(proof)),
        new Heading("Outcomes"),
        describeOutcomes(proof));
  }

  static String formatRerunCommand(Finding finding) {
    String file = finding.id() + BundleFile.EXTENSION;
    return "bin/raceproof export "
        + finding.id()
        + " --output "
        + file
        + "\nbin/raceproof replay "
        + file
        + " --config raceproof.yaml";
  }

  private static Block describeFacts(Finding finding) {
    Map<String, @Nullable Object> facts = new LinkedHashMap<>();
    facts.put("Finding", finding.id());
    facts.put(
        "State",
        Labels.formatName(finding.state())
            + (finding.reason().isEmpty() ? "" : ": " + finding.reason()));
    facts.put("Harm", finding.harm());
    facts.put("Severity", finding.severity());
    facts.put("Evidence", finding.evidence() == null ? null : describeEvidence(finding.evidence()));
    facts.put("Resources", finding.resources());
    facts.put("Services", finding.services());
    facts.put("Owners", finding.owners().isEmpty() ? null : finding.owners());
    facts.put("Occurrences", finding.occurrenceCount());
    facts.put("First seen", finding.firstSeenAt());
    facts.put("Confirmed", finding.confirmedAt());
    facts.values().removeIf(Objects::isNull);
    return Table.of(
        List.of(), facts.entrySet(), fact -> Arrays.asList(fact.getKey(), fact.getValue()));
  }

  private static String describeEvidence(Evidence evidence) {
    return switch (evidence) {
      case OBSERVED -> "observed: production ran this interleaving";
      case PREDICTED ->
          "predicted: production ran these requests, and nothing prevents this interleaving";
    };
  }

  private static Table describeSchedule(Proof proof) {
    List<String> headers =
        Stream.concat(Stream.of("Step"), proof.actors().stream().map(Labels::formatActor)).toList();
    List<List<String>> rows = new ArrayList<>();
    for (ScheduleStep step : proof.schedule()) {
      List<String> row = new ArrayList<>(Collections.nCopies(headers.size(), ""));
      row.set(0, Integer.toString(rows.size() + 1));
      String mark =
          step.mark() == ScheduleStep.Mark.NONE
              ? ""
              : "[" + Labels.formatName(step.mark()).toUpperCase(Locale.ROOT) + "] ";
      String result = step.result().isEmpty() ? "" : " -> " + step.result();
      row.set(
          1 + step.actorIndex(),
          mark
              + step.operation()
              + result
              + "\n  "
              + step.site().service()
              + " "
              + Labels.formatLocation(proof, step.site()));
      rows.add(row);
    }
    return new Table(headers, rows);
  }

  private static Block describeOutcomes(Proof proof) {
    List<Outcome> outcomes =
        Stream.concat(Stream.of(proof.interleaved()), proof.references().stream()).toList();
    List<List<String>> rows = new ArrayList<>();
    for (String key :
        outcomes.stream()
            .flatMap(outcome -> outcome.state().stream())
            .map(Outcome.StoreValue::key)
            .distinct()
            .toList()) {
      rows.add(
          createRow(
              key,
              outcomes,
              outcome ->
                  Labels.formatValue(
                      outcome.state().stream()
                          .filter(value -> value.key().equals(key))
                          .findFirst()
                          .orElse(new Outcome.StoreValue(key, null)))));
    }
    if (outcomes.stream().anyMatch(outcome -> !outcome.effects().isEmpty())) {
      rows.add(createRow("Effects", outcomes, outcome -> joinLines(outcome.effects().stream())));
    }
    rows.add(createRow("Responses", outcomes, outcome -> joinLines(outcome.responses().stream())));
    return new Table(createRow("", outcomes, Outcome::runName), rows);
  }

  private static List<String> createRow(
      String name, List<Outcome> outcomes, Function<Outcome, String> toCell) {
    return Stream.concat(Stream.of(name), outcomes.stream().map(toCell)).toList();
  }

  private static Block describeSites(Proof proof) {
    Map<Site, List<String>> stepsBySite = new LinkedHashMap<>();
    for (int index = 0; index < proof.schedule().size(); index++) {
      ScheduleStep step = proof.schedule().get(index);
      boolean marked = step.mark() != ScheduleStep.Mark.NONE;
      if (marked || !step.site().frames().isEmpty()) {
        stepsBySite
            .computeIfAbsent(step.site(), site -> new ArrayList<>())
            .add((index + 1) + (marked ? " (" + Labels.formatName(step.mark()) + ")" : ""));
      }
    }
    return Table.of(
        List.of("Steps", "Service and endpoint", "Stack"),
        stepsBySite.entrySet(),
        entry ->
            List.of(
                entry.getValue(),
                entry.getKey().service() + "\n" + entry.getKey().endpoint(),
                joinLines(entry.getKey().frames().stream().map(FindingReport::formatFrame))));
  }

  private static String formatFrame(CodeFrame frame) {
    return frame.toString().substring(frame.className().lastIndexOf('.') + 1);
  }

  private static Block describeActors(Proof proof) {
    return Table.of(
        List.of("", "Service", "Request", "Trace id", "W3C trace id"),
        proof.actors(),
        actor ->
            Arrays.asList(
                actor.name(),
                actor.service(),
                actor.description(),
                HexFormat.of().toHexDigits(actor.traceId()),
                actor.w3cTraceId()));
  }

  private static Block describeSandbox(Proof proof) {
    return new Table(
        List.of(),
        List.of(
            List.of(
                "Real builds",
                joinLines(
                    proof.liveServices().stream()
                        .map(origin -> origin.service() + " (build " + origin.buildDigest() + ")")
                        .distinct())),
            List.of(
                "Stubbed calls",
                joinLines(
                    proof.stubbedCalls().stream()
                        .map(
                            call ->
                                call.description()
                                    + (call.borrowed()
                                        ? " (reply borrowed from another request)"
                                        : ""))
                        .distinct()))));
  }

  private static String joinLines(Stream<String> lines) {
    String text = lines.collect(Collectors.joining("\n"));
    return text.isEmpty() ? "none" : text;
  }
}
