package io.raceproof.server.cli;

import io.raceproof.protocol.finding.Decision;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.finding.OutcomeKey;
import io.raceproof.protocol.json.Json;
import io.raceproof.server.api.ApiRequests;
import io.raceproof.server.config.EnumNames;
import io.raceproof.server.report.DecisionSection;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "decide",
    description = {
      "Answers the question that `show ID` prints. Needs the admin token.",
      "bug makes the outcome a report, and acceptable makes it benign. undecided removes the decisions of all the finding's outcomes."
    })
final class DecideCommand implements Callable<Integer> {
  @Parameters(
      index = "0",
      paramLabel = "ID",
      description = "The id of a finding, a variant or an outcome.")
  String id = "";

  @Parameters(index = "1", paramLabel = "DECISION", description = "bug, acceptable or undecided.")
  String answer = "";

  @Option(
      names = "--reason",
      paramLabel = "TEXT",
      description = "Stored and shown with the decision.")
  String reason = "";

  @Mixin ApiOptions api = new ApiOptions();

  /** The part of {@code show --format json} that is not in {@link Finding}. */
  private record Variants(List<Finding> variants) {}

  @Override
  public Integer call() throws IOException {
    Decision decision = EnumNames.parseConstant(Decision.class, "decision", answer);
    String query = api.fetchRevisionQuery();
    if (id.startsWith(OutcomeKey.ID_PREFIX)) {
      sendDecision(id, query, decision, "");
      return Main.EXIT_OK;
    }
    String path = "findings/" + ApiOptions.encodeSegment(id);
    for (Finding finding : selectFindings(api.fetchResource(path), decision)) {
      sendDecision(
          Objects.requireNonNull(finding.outcomeId()),
          query,
          decision,
          ": " + DecisionSection.getQuestion(finding));
    }
    Finding result = Json.decodeValue(api.fetchResource(path), Finding.class);
    Terminal.printText(result.id() + " is now " + Json.formatEnum(result.state()));
    if (decision == Decision.ACCEPTABLE
        && (result.state() == FindingState.ANOMALY || result.state() == FindingState.CONFIRMED)) {
      Terminal.printText(
          "The same code has another outcome: " + DecisionSection.getQuestion(result));
    }
    return Main.EXIT_OK;
  }

  private List<Finding> selectFindings(byte[] detail, Decision decision) {
    Finding shown = Json.decodeValue(detail, Finding.class);
    if (shown.outcomeId() == null) {
      throw new IllegalArgumentException(
          "finding %s is %s and has no reproduced outcome to decide; `raceproof show %s` names its next step"
              .formatted(id, Json.formatEnum(shown.state()), id));
    }
    if (decision != Decision.UNDECIDED) {
      return List.of(shown);
    }
    // Unless the id is a variant's, an accepted outcome may be behind the one that is shown.
    List<Finding> variants =
        Json.decodeValue(detail, Variants.class).variants().stream()
            .filter(variant -> variant.id().startsWith(shown.id() + "-"))
            .toList();
    return (variants.isEmpty() ? Stream.of(shown) : variants.stream())
        .filter(finding -> finding.decision() != null)
        .toList();
  }

  private void sendDecision(String outcomeId, String query, Decision decision, String description)
      throws IOException {
    api.sendRequest(
        "PUT",
        "decisions/" + ApiOptions.encodeSegment(outcomeId) + query,
        new ApiRequests.DecideOutcome(Json.formatEnum(decision), reason));
    Terminal.printText(outcomeId + " " + Json.formatEnum(decision) + description);
  }
}
