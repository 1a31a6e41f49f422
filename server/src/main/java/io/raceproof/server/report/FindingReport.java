package io.raceproof.server.report;

import io.raceproof.protocol.event.CodeFrame;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.finding.Assessment;
import io.raceproof.protocol.finding.Decision;
import io.raceproof.protocol.finding.Evidence;
import io.raceproof.protocol.finding.Explanation;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingDetail;
import io.raceproof.protocol.finding.Outcome;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.finding.ProofKind;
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

  public static Document createDocument(
      FindingDetail detail, ShellCommands commands, TraceLinks traces) {
    Finding finding = detail.finding();
    Proof proof = detail.proof();
    List<Block> blocks = new ArrayList<>();
    if (proof == null && finding.harm() != null) {
      // A preview, or a report whose proof no controller holds.
      blocks.add(new Paragraph("A replay reproduced this race, but its proof is not available."));
      blocks.add(
          new Table(
              List.of(),
              List.of(
                  List.of("State", Labels.formatName(finding.state())),
                  List.of("Reason", finding.reason()))));
      addSection(blocks, "Variants", describeVariants(detail));
      addSection(blocks, "Details", describeFacts(finding));
      return new Document(finding.summary(), blocks);
    }
    if (proof == null) {
      blocks.addAll(CandidateAdvice.listBlocks(finding, commands));
      addSection(blocks, "Conflicting code", describeSites(detail.sites()));
      addSection(blocks, "Candidates with this remedy", describeVariants(detail));
      addSection(blocks, "Details", describeFacts(finding));
      return new Document(finding.summary(), blocks);
    }
    Explanation explanation = getExplanation(proof);
    Table sites =
        describeSites(
            explanation.sites().stream()
                .map(site -> Labels.removeClientFrames(proof, site))
                .toList());
    if (finding.isUnreported()) {
      blocks.add(describeAnomaly(finding, proof));
      blocks.addAll(describeComparison(proof));
      blocks.addAll(DecisionSection.listBlocks(detail, commands));
      addSection(blocks, "Racing code", sites);
      blocks.addAll(
          List.of(new Heading("To prevent this outcome"), new Paragraph(explanation.fix())));
      blocks.addAll(describeSteps(proof));
      addSection(blocks, "Outcomes with this root cause", describeVariants(detail));
    } else {
      blocks.add(describeHarm(finding, proof, explanation));
      addSection(blocks, "Code to change", sites);
      blocks.addAll(List.of(new Heading("Fix"), new Paragraph(explanation.fix())));
      blocks.addAll(describeReproduction(proof));
      addSection(blocks, "Harms with this root cause", describeVariants(detail));
      blocks.addAll(DecisionSection.listBlocks(detail, commands));
    }
    blocks.addAll(
        List.of(
            new Heading("Rerun"),
            new Code(commands.formatRerun(finding.id())),
            new Paragraph(
                "The replay exits with 1 while this outcome reproduces, and with 0 once the build is free of it.")));
    addSection(blocks, "Details", describeFacts(finding));
    addSection(blocks, "Stacks", describeStacks(proof));
    addSection(blocks, "Requests", describeActors(proof));
    blocks.addAll(traces.listLinks(proof));
    addSection(blocks, "Sandbox", describeSandbox(proof));
    return new Document(finding.summary(), blocks);
  }

  /** Returns the outcomes and the schedule. */
  public static List<Block> describeReproduction(Proof proof) {
    return Stream.concat(describeComparison(proof).stream(), describeSteps(proof).stream())
        .toList();
  }

  private static List<Block> describeComparison(Proof proof) {
    return List.of(
        new Heading("Outcomes"),
        new Paragraph("The race comes first, then the same requests one after the other."),
        new Document.Comparison(describeOutcomes(proof)));
  }

  private static List<Block> describeSteps(Proof proof) {
    return List.of(new Heading("Schedule"), new Document.Schedule(proof, describeSchedule(proof)));
  }

  /** A proof of release 0.1.0 has no explanation, so its marked steps and its harm supply one. */
  static Explanation getExplanation(Proof proof) {
    return Objects.requireNonNullElseGet(
        proof.explanation(),
        () ->
            new Explanation(
                "",
                proof.schedule().stream()
                    .filter(step -> step.mark() != ScheduleStep.Mark.NONE)
                    .map(ScheduleStep::site)
                    .distinct()
                    .toList(),
                UsualFixes.describeFix(proof.diagnosis().harm())));
  }

  private static void addSection(List<Block> blocks, String title, Table table) {
    if (!table.rows().isEmpty()) {
      blocks.addAll(List.of(new Heading(title), table));
    }
  }

  private static Table describeHarm(Finding finding, Proof proof, Explanation explanation) {
    Map<String, @Nullable Object> facts = new LinkedHashMap<>();
    facts.put("Harm", Labels.formatName(finding.harm()));
    facts.put("Severity", finding.severity());
    facts.put(
        "Consequence", explanation.consequence().isEmpty() ? null : explanation.consequence());
    facts.put("State", describeState(finding));
    facts.put("Proof", describeProofs(finding));
    facts.put("Evidence", describeEvidence(proof.evidence()));
    return createFactTable(facts);
  }

  private static Table describeAnomaly(Finding finding, Proof proof) {
    Map<String, @Nullable Object> facts = new LinkedHashMap<>();
    facts.put("State", describeState(finding));
    facts.put("Evidence", describeEvidence(proof.evidence()));
    return createFactTable(facts);
  }

  private static String describeState(Finding finding) {
    return Labels.formatName(finding.state())
        + (finding.reason().isEmpty() ? "" : ": " + finding.reason());
  }

  /** Returns null for a report of an earlier release that has no decision. */
  private static @Nullable String describeProofs(Finding finding) {
    List<ProofKind> proofs = new ArrayList<>();
    if (finding.decision() != null && finding.decision().decision() == Decision.BUG) {
      proofs.add(ProofKind.REJECTED_OUTCOME);
    }
    Assessment assessment = finding.assessment();
    if (assessment != null && assessment.isWitnessed()) {
      proofs.addAll(assessment.proofs());
    }
    if (proofs.isEmpty()) {
      return assessment == null ? null : "none; `reporting: likely` reports the top rank";
    }
    return proofs.stream().map(Labels::formatName).collect(Collectors.joining(", "));
  }

  private static Table describeFacts(Finding finding) {
    Map<String, @Nullable Object> facts = new LinkedHashMap<>();
    facts.put("Finding", finding.id());
    facts.put("Outcome", finding.outcomeId());
    facts.put("State", finding.harm() == null ? finding.state() : null);
    facts.put("Resources", finding.resources());
    facts.put("Services", finding.services());
    facts.put("Owners", finding.owners().isEmpty() ? null : finding.owners());
    facts.put("Occurrences", finding.occurrenceCount());
    facts.put("First seen", finding.firstSeenAt());
    facts.put("Confirmed", finding.confirmedAt());
    return createFactTable(facts);
  }

  private static Table createFactTable(Map<String, @Nullable Object> facts) {
    facts.values().removeIf(Objects::isNull);
    return Table.of(
        List.of(), facts.entrySet(), fact -> Arrays.asList(fact.getKey(), fact.getValue()));
  }

  private static Table describeVariants(FindingDetail detail) {
    return Table.of(
        List.of("Id", "State", "Severity", "Services", "Summary"),
        detail.variants(),
        variant ->
            List.of(
                variant.id(),
                variant.state(),
                variant.isUnreported() ? "" : Labels.formatName(variant.severity()),
                variant.services(),
                variant.summary()));
  }

  private static Table describeSites(List<Site> sites) {
    return Table.of(
        List.of("Code", "Service", "Endpoint"),
        sites,
        site -> List.of(formatStack(site), site.service(), site.endpoint()));
  }

  private static String formatStack(Site site) {
    return site.frames().isEmpty()
        ? "(no application frame)"
        : site.frames().stream()
            .map(FindingReport::formatFrame)
            .collect(Collectors.joining("\n  from "));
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
              : "[" + Labels.formatMark(proof, step.mark()).toUpperCase(Locale.ROOT) + "] ";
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

  private static Table describeOutcomes(Proof proof) {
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

  private static Table describeStacks(Proof proof) {
    Map<Site, List<String>> stepsBySite = new LinkedHashMap<>();
    for (int index = 0; index < proof.schedule().size(); index++) {
      ScheduleStep step = proof.schedule().get(index);
      boolean marked = step.mark() != ScheduleStep.Mark.NONE;
      if (marked || !step.site().frames().isEmpty()) {
        stepsBySite
            .computeIfAbsent(step.site(), site -> new ArrayList<>())
            .add((index + 1) + (marked ? " (" + Labels.formatMark(proof, step.mark()) + ")" : ""));
      }
    }
    return Table.of(
        List.of("Steps", "Service and endpoint", "Stack"),
        stepsBySite.entrySet(),
        entry ->
            List.of(
                entry.getValue(),
                entry.getKey().service() + "\n" + entry.getKey().endpoint(),
                formatStack(entry.getKey())));
  }

  private static String formatFrame(CodeFrame frame) {
    return frame.toString().substring(frame.className().lastIndexOf('.') + 1);
  }

  private static Table describeActors(Proof proof) {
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

  private static Table describeSandbox(Proof proof) {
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
