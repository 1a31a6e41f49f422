package io.raceproof.controller.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raceproof.controller.state.StateCommand;
import io.raceproof.protocol.cluster.DecisionStore;
import io.raceproof.protocol.cluster.RevisionSource;
import io.raceproof.protocol.cluster.StaleCommandException;
import io.raceproof.protocol.config.Configuration;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.finding.Assessment;
import io.raceproof.protocol.finding.Decision;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.finding.OutcomeDecision;
import io.raceproof.protocol.finding.OutcomeKey;
import io.raceproof.protocol.finding.ProofKind;
import io.raceproof.protocol.finding.Reporting;
import io.raceproof.testsupport.KnownBug;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import org.junit.jupiter.api.Test;

/** The reports, outcome ids and configuration entries of state format 4, which have no targets. */
class EarlierOutcomeKeyTest {
  private static final OutcomeKey EARLIER_KEY =
      new OutcomeKey("twice", "payment:*", "POST /charges", List.of());
  private static final String POINTS = "points-1:443";
  private static final String CARDS = "cards-1:443";

  private final TestLeader leader = new TestLeader();

  @Test
  void newAcceptanceCoversOnlyTheHostThatTheReportNames() throws IOException {
    upgradeWithReport();
    decideEarlierId(Decision.ACCEPTABLE);
    assertThat(getState()).isEqualTo(FindingState.BENIGN);

    replayDuplicate(CARDS);

    assertThat(getState()).isEqualTo(FindingState.CONFIRMED);
    assertThat(leader.state.getReports().listReports()).hasSize(2);
  }

  @Test
  void newAcceptanceCoversARecurrenceAndCanBeRemoved() throws IOException {
    upgradeWithReport();
    decideEarlierId(Decision.ACCEPTABLE);

    replayDuplicate("points-2:443");

    assertThat(getState()).isEqualTo(FindingState.BENIGN);
    assertThat(leader.state.getReports().listReports()).hasSize(1);
    decideEarlierId(Decision.UNDECIDED);
    assertThat(getDecisions().listDecisions()).isEmpty();
  }

  @Test
  void acceptanceThatReplacesAnEarlierBugDecisionCoversOnlyThatHost() throws IOException {
    createFormat4Report();
    decideEarlierId(Decision.BUG);
    upgradeFormat();

    decideEarlierId(Decision.ACCEPTABLE);

    assertThat(getDecisions().listDecisions())
        .extracting(OutcomeDecision::outcomeKey)
        .containsExactly(createKey(POINTS));
    assertThat(getState()).isEqualTo(FindingState.BENIGN);
  }

  @Test
  void delayedAcceptanceDoesNotReplaceTheRemovalOfAnEarlierDecision() throws IOException {
    createFormat4Report();
    decideEarlierId(Decision.ACCEPTABLE);
    upgradeFormat();
    long revision = leader.getService(RevisionSource.class).readRevision().revision();
    decideEarlierId(Decision.UNDECIDED);

    assertThatThrownBy(
            () ->
                getDecisions()
                    .decideOutcomeOnce(EARLIER_KEY.getId(), Decision.ACCEPTABLE, "", revision))
        .isInstanceOf(StaleCommandException.class);
    assertThat(getState()).isEqualTo(FindingState.CONFIRMED);
  }

  @Test
  void earlierIdDecidesOnlyItsOwnReportAfterAReplay() throws IOException {
    upgradeWithReport();
    replayDuplicate(CARDS);
    replayDuplicate(POINTS);

    decideEarlierId(Decision.ACCEPTABLE);

    assertThat(getDecisions().listDecisions())
        .extracting(OutcomeDecision::outcomeKey)
        .containsExactly(createKey(POINTS));
    assertThat(leader.getOnlyFinding().outcomeId()).isEqualTo(createKey(CARDS).getId());
  }

  @Test
  void earlierIdDoesNotDecideAReportThatNeverHadIt() throws IOException {
    replayDuplicate(CARDS);

    assertThatThrownBy(() -> decideEarlierId(Decision.ACCEPTABLE))
        .isInstanceOf(NoSuchElementException.class);
  }

  @Test
  void entryWithoutTargetsOverridesAStoredDecision() throws IOException {
    replayDuplicate(POINTS);
    String outcomeId = leader.getOnlyFinding().outcomeId();
    getDecisions().decideOutcome(outcomeId, Decision.ACCEPTABLE, "");
    var entry = new OutcomeDecision(EARLIER_KEY, Decision.BUG, "", null);

    leader.configuration =
        new Configuration(
            Map.of(),
            Declarations.NONE,
            List.of(),
            Reporting.DEFAULT,
            Map.of(EARLIER_KEY.getId(), entry));

    assertThat(getState()).isEqualTo(FindingState.CONFIRMED);
    assertThat(getDecisions().listDecisions()).containsExactly(entry);
    assertThatThrownBy(() -> getDecisions().decideOutcome(outcomeId, Decision.ACCEPTABLE, ""))
        .hasMessageContaining("the configuration decides");
    leader.configuration = Configuration.EMPTY;
    assertThat(getState()).isEqualTo(FindingState.BENIGN);
  }

  @Test
  @KnownBug("unnamed-target")
  void newAcceptanceOfAReportThatNamesNoHostCoversNoOtherKeyWord() throws IOException {
    enableFormat4();
    replayOutcome(createTallyKey("views"), "tally:views:7 ends as 1. Is that a bug?");
    upgradeFormat();
    getDecisions().decideOutcome(leader.getOnlyFinding().outcomeId(), Decision.ACCEPTABLE, "");

    replayOutcome(createTallyKey("credits"), "tally:credits:7 ends as 1. Is that a bug?");

    assertThat(getState()).isEqualTo(FindingState.CONFIRMED);
  }

  private static OutcomeKey createTallyKey(String word) {
    return new OutcomeKey("lost", "tally:*:*", "", List.of(), List.of("key tally:" + word + ":*"));
  }

  private void upgradeWithReport() throws IOException {
    createFormat4Report();
    upgradeFormat();
  }

  private void createFormat4Report() throws IOException {
    enableFormat4();
    replayDuplicate(POINTS);
    assertThat(leader.getOnlyFinding().outcomeId()).isEqualTo(EARLIER_KEY.getId());
  }

  private void enableFormat4() throws IOException {
    leader.state.resetState();
    leader.submitCommand(new StateCommand.UpgradeFormat(4, 0).encode());
  }

  private void upgradeFormat() throws IOException {
    leader.submitCommand(new StateCommand.UpgradeFormat().encode());
  }

  private static OutcomeKey createKey(String address) {
    return new OutcomeKey(
        "twice",
        "payment:*",
        "POST /charges",
        List.of(),
        List.of(address.replaceAll("-\\d", "-*")));
  }

  private void replayDuplicate(String address) throws IOException {
    replayOutcome(
        createKey(address), "POST " + address + "/charges is accepted twice. Is that a bug?");
  }

  private void replayOutcome(OutcomeKey key, String question) throws IOException {
    leader.reportWorker(TestLeader.WORKER, 1);
    leader.replayWitness(
        Samples.createAnomaly(1),
        Samples.createDuplicateEffect(
            new Assessment(List.of(ProofKind.DUPLICATE_EFFECT), null, 1, false, key, question)));
  }

  private void decideEarlierId(Decision decision) throws IOException {
    getDecisions().decideOutcome(EARLIER_KEY.getId(), decision, "");
  }

  private DecisionStore getDecisions() {
    return leader.getService(DecisionStore.class);
  }

  private FindingState getState() throws IOException {
    return leader.getOnlyFinding().state();
  }
}
