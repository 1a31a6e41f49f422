package io.raceproof.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.oracle.experiment.Branch;
import io.raceproof.oracle.experiment.Experiment;
import io.raceproof.oracle.experiment.Laboratory;
import io.raceproof.oracle.experiment.Reader;
import io.raceproof.payload.DisplayText;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.config.Glob;
import io.raceproof.protocol.config.ResourceDeclaration;
import io.raceproof.protocol.event.CodeFrame;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.http.RecordedResponse;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Each race that an owner accepts has a bug whose runs differ from its own only in their names. So
 * no proof can hold for just one of them: see journal/accepted-races.md.
 */
class AcceptedRaceTest {
  private record Flow(
      String key,
      int startValue,
      String uriPrefix,
      BiFunction<ModelClient, String, String> handler) {}

  static Stream<Arguments> listPairs() {
    return Stream.of(
        createPair(
            "a soft budget and a wallet",
            false,
            new Flow("budget:c7", 100, "/bid?campaign=c7&price=", DesignScenarios::placeBid),
            new Flow("wallet:c7", 100, "/pay?account=c7&amount=", BugScenarios::payFromWallet)),
        createPair(
            "a quota and a stock",
            false,
            new Flow("quota:c7", 5, "/search?tenant=c7&query=", DesignScenarios::useQuota),
            new Flow("stock:c7", 5, "/buy?sku=c7&buyer=", BugScenarios::sellUnit)),
        createPair(
            "an approximate sum and a balance",
            false,
            new Flow("traffic:c7", 100, "/send?link=c7&bytes=", DesignScenarios::countBytes),
            new Flow("balance:c7", 100, "/deposit?account=c7&amount=", BugScenarios::addDeposit)),
        createPair(
            "the last served creative and the current revision",
            true,
            new Flow("served:c7", 0, "/next?campaign=c7&viewer=", DesignScenarios::serveCreative),
            new Flow("slot:c7", 0, "/publish?contract=c7&author=", BugScenarios::publishRevision)));
  }

  private static Arguments createPair(String name, boolean business, Flow design, Flow bug) {
    return Arguments.of(Named.of(name, design), bug, business);
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listPairs")
  void acceptedRaceHasTheRunsOfAReportedBug(Flow design, Flow bug, boolean business) {
    Transcript designRuns = judgeFlow(design, business);
    Transcript bugRuns = judgeFlow(bug, business);

    assertThat(bugRuns.state).isEqualTo(Judgments.State.PROVEN);
    assertThat(designRuns.lines).isNotEmpty().isEqualTo(bugRuns.lines);
    assertThat(designRuns.state).isEqualTo(bugRuns.state);
  }

  private record Transcript(Judgments.State state, List<String> lines) {}

  private static Transcript judgeFlow(Flow flow, boolean business) {
    ModelLaboratory model =
        ModelLaboratory.of(
            Map.of(flow.key, Integer.toString(flow.startValue)),
            flow.uriPrefix,
            List.of("70", "80"),
            flow.handler);
    model.setPage(flow.key, client -> client.get(flow.key));
    List<ResourceDeclaration> resources =
        business
            ? List.of(new ResourceDeclaration(new Glob("*"), ResourceDeclaration.Kind.BUSINESS))
            : List.of();
    TranscribingLaboratory laboratory = new TranscribingLaboratory(model);
    HarmOracle oracle =
        new HarmOracle(
            model.createTrial(false),
            new Declarations(List.of(), resources, List.of()),
            laboratory);
    return new Transcript(
        Judgments.getState(
            model.listInterleavings(List.of()).stream().map(oracle::completeJudgment).toList()),
        laboratory.lines);
  }

  /** Writes down each run, with names and code sites numbered in the order of their first use. */
  private static final class TranscribingLaboratory implements Laboratory {
    private static final Pattern NAME = Pattern.compile("\\b[a-z]+\\b");

    final List<String> lines = new ArrayList<>();
    private final Laboratory model;
    private final Map<String, Integer> nameIndexes = new HashMap<>();
    private final Map<List<CodeFrame>, Integer> siteIndexes = new HashMap<>();

    TranscribingLaboratory(Laboratory model) {
      this.model = model;
    }

    @Override
    public Optional<Run> runExperiment(Experiment experiment) {
      Run run = model.runExperiment(experiment).orElseThrow();
      run.steps().forEach(step -> addLine(describeStep(step)));
      run.finalState()
          .entries()
          .forEach(
              entry -> addLine(entry.key().key() + "=" + DisplayText.describeValue(entry.value())));
      return Optional.of(run);
    }

    private String describeStep(RunStep step) {
      Event event = step.event();
      int siteIndex =
          siteIndexes.computeIfAbsent(event.site().frames(), unused -> siteIndexes.size());
      String text =
          event.kind() == EventKind.ENTRY
              ? describeResponse(RecordedResponse.decode(event.operation().response()))
              : event.operation().request().toUtf8() + " " + event.operation().response().toUtf8();
      return step.actorIndex() + " " + siteIndex + " " + text;
    }

    private static String describeResponse(RecordedResponse response) {
      return response.status() + " " + response.body().content().toUtf8();
    }

    private void addLine(String line) {
      lines.add(
          NAME.matcher(line)
              .replaceAll(
                  name ->
                      "#"
                          + nameIndexes.computeIfAbsent(
                              name.group(), unused -> nameIndexes.size())));
    }

    @Override
    public Set<Branch> findBranches(Experiment experiment) {
      return model.findBranches(experiment);
    }

    @Override
    public List<Reader> findReaders(Resource key) {
      return model.findReaders(key);
    }

    @Override
    public List<String> findPathParameters() {
      return model.findPathParameters();
    }

    @Override
    public String getPattern(Resource key) {
      return model.getPattern(key);
    }
  }

  private static final class DesignScenarios {
    /** The advertiser is billed for an overspent budget. */
    static String placeBid(ModelClient client, String price) {
      if (client.getNumber("budget:c7") < Long.parseLong(price)) {
        return "exhausted";
      }
      client.increment("budget:c7", -Long.parseLong(price));
      return "placed";
    }

    /** An uncounted search costs nobody anything. */
    static String useQuota(ModelClient client, String query) {
      long remaining = client.getNumber("quota:c7");
      if (remaining <= 0) {
        return client.refuseRequest(403);
      }
      client.set("quota:c7", remaining - 1);
      return "found";
    }

    /** The sum only feeds a chart. */
    static String countBytes(ModelClient client, String byteCount) {
      client.set("traffic:c7", client.getNumber("traffic:c7") + Long.parseLong(byteCount));
      return "sent";
    }

    /** Any creative that was served lately will do. */
    static String serveCreative(ModelClient client, String viewer) {
      String creative = "item" + client.increment("cursor:c7", 1) % 2;
      client.set("served:c7", creative);
      return "shown";
    }
  }

  private static final class BugScenarios {
    static String payFromWallet(ModelClient client, String amount) {
      if (client.getNumber("wallet:c7") < Long.parseLong(amount)) {
        return "declined";
      }
      client.increment("wallet:c7", -Long.parseLong(amount));
      return "paid";
    }

    static String sellUnit(ModelClient client, String buyer) {
      long stock = client.getNumber("stock:c7");
      if (stock <= 0) {
        return client.refuseRequest(403);
      }
      client.set("stock:c7", stock - 1);
      return "sold";
    }

    static String addDeposit(ModelClient client, String amount) {
      client.set("balance:c7", client.getNumber("balance:c7") + Long.parseLong(amount));
      return "credited";
    }

    /** Revisions alternate between two slots, and readers must get the newer one. */
    static String publishRevision(ModelClient client, String author) {
      String slot = "item" + client.increment("revision:c7", 1) % 2;
      client.set("slot:c7", slot);
      return "published";
    }
  }
}
