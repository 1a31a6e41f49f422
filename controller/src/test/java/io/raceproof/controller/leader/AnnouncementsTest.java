package io.raceproof.controller.leader;

import static io.raceproof.controller.leader.Samples.createAnomaly;
import static io.raceproof.controller.leader.Samples.createVariant;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.controller.state.Report;
import io.raceproof.controller.state.StateCommand;
import io.raceproof.protocol.cluster.WebhookPost;
import io.raceproof.protocol.cluster.WebhookRoute;
import io.raceproof.protocol.cluster.WebhookState;
import io.raceproof.protocol.config.Configuration;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.config.Glob;
import io.raceproof.protocol.config.ServiceEntry;
import io.raceproof.protocol.config.Suppression;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.finding.Severity;
import io.raceproof.protocol.finding.Verdict;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AnnouncementsTest {
  private final TestLeader leader = new TestLeader();
  private String id;

  @BeforeEach
  void addLowReport() throws IOException {
    leader.reportWorker(TestLeader.WORKER, 1);
    leader.replayWitness(createAnomaly(1), createVariant(Severity.LOW, "cancel"));
    id = leader.listPosts().get(0).id();
  }

  @ParameterizedTest
  @ValueSource(strings = {"cancel", "charge"})
  void severityThatRisesDuringAPostIsPostedToo(String service) throws IOException {
    WebhookPost post =
        leader.getService(WebhookState.class).listDuePosts(List.of(TestLeader.ROUTE)).get(0);
    leader.replayWitness(createAnomaly(2), createVariant(Severity.HIGH, service));
    leader.deliverPost(post);

    assertThat(leader.listPosts()).extracting(Finding::severity).containsExactly(Severity.HIGH);
  }

  @Test
  void fixThatClosesTheVariantsInTurnPostsNothing() throws IOException {
    leader.deliverPosts();
    leader.replayWitness(createAnomaly(2), createVariant(Severity.LOW, "charge"));
    assertThat(leader.listPosts()).isEmpty();

    leader.reportWorker(TestLeader.WORKER, 2);
    leader.advanceSeconds(1);
    leader.completeJob(leader.leaseJob(), Samples.REFUTED);

    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.CONFIRMED);
    assertThat(leader.listPosts()).isEmpty();
  }

  @Test
  void postedReportIsPostedAgainWhenItsSuppressionEnds() throws IOException {
    leader.deliverPosts();
    leader.configuration =
        new Configuration(
            Map.of(),
            Declarations.NONE,
            List.of(new Suppression(new Glob("order:*"), "accepted", null)));
    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.SUPPRESSED);
    assertThat(leader.listPosts()).isEmpty();
    leader.configuration = Configuration.EMPTY;

    assertThat(leader.listPosts()).hasSize(1);
  }

  @Test
  void teamThatALaterVariantBringsGetsTheReportAndANewReceiverDoesNot() throws IOException {
    leader.configuration =
        new Configuration(
            Map.of(Samples.SERVICE, createEntry("red"), "billing", createEntry("blue")),
            Declarations.NONE,
            List.of());
    leader.deliverPosts();
    Proof proof = ((Verdict.Reproduced) createVariant(Severity.LOW, "charge")).proof();
    leader.replayWitness(
        createAnomaly(2),
        new Verdict.Reproduced(proof.withLiveServices(List.of(new Origin(2, "billing", "", "")))));

    assertThat(
            leader
                .getService(WebhookState.class)
                .listDuePosts(
                    List.of(
                        TestLeader.ROUTE,
                        new WebhookRoute(2, Severity.LOW, List.of("blue")),
                        new WebhookRoute(3, Severity.LOW, List.of("red")))))
        .extracting(WebhookPost::urlHash)
        .containsExactly(2L);
  }

  @Test
  void postThatASuccessorHasDeliveredCannotStartAgain() throws IOException {
    WebhookState former = leader.getService(WebhookState.class);
    WebhookPost post = former.listDuePosts(List.of(TestLeader.ROUTE)).get(0);
    assertThat(former.replaceDelivery(id, post.urlHash(), null, post.delivery())).isTrue();
    leader.startTerm();

    assertThat(leader.getService(WebhookState.class).listDuePosts(List.of(TestLeader.ROUTE)))
        .extracting(WebhookPost::delivery)
        .containsExactly(post.delivery());
    leader.deliverPosts();
    assertThat(former.replaceDelivery(id, post.urlHash(), null, post.delivery())).isFalse();
  }

  @Test
  void fixedReportThatBecomesBenignIsNotWithdrawn() throws IOException {
    leader.deliverPosts();
    int build = 2;
    for (Verdict verdict : List.of(Samples.REFUTED, new Verdict.Benign("a job repairs it"))) {
      leader.reportWorker(TestLeader.WORKER, build++);
      leader.advanceSeconds(1);
      leader.completeJob(leader.leaseJob(), verdict);
      assertThat(leader.listPosts()).isEmpty();
    }
    assertThat(leader.getOnlyFinding().state()).isEqualTo(FindingState.BENIGN);
  }

  private static ServiceEntry createEntry(String owner) {
    return new ServiceEntry(List.of("java"), Map.of(), "", null, owner, Duration.ZERO, Map.of());
  }

  @Test
  void postDelaySurvivesASnapshotAndEnds() throws IOException {
    leader.getService(WebhookState.class).savePostDelay(7, Duration.ofMinutes(10));
    ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
    leader.state.writeSnapshot(snapshot, () -> {});
    leader.state.readSnapshot(new ByteArrayInputStream(snapshot.toByteArray()));
    leader.now = leader.now.plusSeconds(599);
    leader.startTerm();
    WebhookState webhook = leader.getService(WebhookState.class);

    assertThat(webhook.getPostDelay(7)).hasSeconds(1);
    leader.advanceSeconds(2);
    assertThat(webhook.getPostDelay(7)).isZero();
  }

  @Test
  void version2StoresNoDelayAndItsPostCountsAfterTheUpgrade() throws IOException {
    TestLeader earlier = TestLeader.createVersion2();
    earlier.replayWitness(createAnomaly(1), createVariant(Severity.LOW, "cancel"));
    earlier.deliverPosts();
    WebhookState webhook = earlier.getService(WebhookState.class);
    int commandCount = earlier.log.size();
    webhook.savePostDelay(7, Duration.ofMinutes(10));
    assertThat(earlier.log).hasSize(commandCount);
    Report report = earlier.state.getReports().findReport(id).orElseThrow();
    assertThat(report.getAnnouncementCount()).isZero();

    earlier.submitCommand(new StateCommand.UpgradeFormat().encode());

    assertThat(report.getAnnouncementCount()).isEqualTo(1);
  }
}
