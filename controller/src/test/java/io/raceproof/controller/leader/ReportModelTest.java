package io.raceproof.controller.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.controller.state.Job;
import io.raceproof.controller.state.Priority;
import io.raceproof.controller.state.Report;
import io.raceproof.protocol.cluster.DecisionStore;
import io.raceproof.protocol.cluster.Delivery;
import io.raceproof.protocol.cluster.FindingStore;
import io.raceproof.protocol.cluster.LaterCalls;
import io.raceproof.protocol.cluster.ReaderRegistry;
import io.raceproof.protocol.cluster.ReplayJob;
import io.raceproof.protocol.cluster.WebhookPost;
import io.raceproof.protocol.cluster.WebhookRoute;
import io.raceproof.protocol.cluster.WebhookState;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.finding.Assessment;
import io.raceproof.protocol.finding.Decision;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.finding.ProofKind;
import io.raceproof.protocol.finding.Severity;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.ConsultedReaders;
import io.raceproof.protocol.witness.KeyTemplate;
import io.raceproof.protocol.witness.ReaderSite;
import io.raceproof.protocol.witness.Witness;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs random histories of one race against a model in which a finding is a report if and only if
 * production has left one of its proven occurrences unrepaired, and each receiver's last post says
 * so.
 */
class ReportModelTest {
  private static final List<WebhookRoute> ROUTES =
      List.of(TestLeader.ROUTE, new WebhookRoute(2, Severity.LOW, List.of()));

  /** How production ends a harm, and what a replay then finds. */
  enum Repair {
    REFUND,
    JOB,
    JOB_ON_BUSINESS_KEY
  }

  /** {@code repairAt} is {@link Instant#MAX} if production never repairs it. */
  private record Occurrence(Instant repairAt, int build, int sharedLength) {}

  private final TestLeader leader = new TestLeader();
  private final Map<Witness, Occurrence> occurrences = new HashMap<>();

  /** By receiver, the kinds of the posts that it got, without repeats of an id. */
  private final Map<Long, Map<String, Delivery.Kind>> inboxes = new HashMap<>();

  private final List<String> history = new ArrayList<>();
  private Repair repair;
  private Random random;
  private int build = 1;
  private int raceCount;
  private boolean accepted;
  private boolean provenUnrepaired;
  private boolean replayedUnrepaired;

  static Stream<Arguments> listHistories() {
    return Stream.of(Repair.values())
        .flatMap(repair -> LongStream.range(0, 15).mapToObj(seed -> Arguments.of(repair, seed)));
  }

  @ParameterizedTest
  @MethodSource("listHistories")
  void findingAndReceiversFollowProduction(Repair kind, long seed) throws IOException {
    repair = kind;
    random = new Random(Hashing.mixBits(seed));
    leader.readers = new ConsultedReaders(List.of(new Resource("redis", "stock:7", "")), Map.of());
    leader.searcher =
        (candidate, known, complete, lossyServices) ->
            List.of(
                new LaterCalls(1, 0, List.of(), 0, false, complete),
                new LaterCalls(
                    2,
                    0,
                    isRepaired(candidate.witness()) ? List.of("POST /refunds") : List.of(),
                    0,
                    false,
                    complete));
    for (int round = 0; round < 4; round++) {
      raceCount = 0;
      for (int step = 0; step < 40; step++) {
        runRandomStep();
      }
      runUntilIdle();
      checkModel();
      if (provenUnrepaired || replayedUnrepaired) {
        deleteFinding();
      }
    }
  }

  private void runRandomStep() throws IOException {
    switch (random.nextInt(16)) {
      case 0, 1, 2 -> addRace();
      case 3, 4, 5 -> advanceSeconds(1 + random.nextInt(25));
      case 6, 7, 8, 9 -> runJob();
      case 10, 11 -> sendPosts(/* faulty= */ true);
      case 12 -> restartLeader();
      case 13 -> {
        history.add("deploy");
        build++;
      }
      case 14 -> {
        for (Finding finding : listReproduced()) {
          history.add("retry");
          leader.getService(FindingStore.class).retryFinding(finding.id());
        }
      }
      default -> setAccepted(!accepted);
    }
  }

  private void addRace() throws IOException {
    if (raceCount++ < 4) {
      Witness witness = Samples.createAnomalyAt(1, leader.now);
      Instant repairAt =
          random.nextInt(4) == 0 ? Instant.MAX : leader.now.plusSeconds(1 + random.nextInt(59));
      occurrences.put(witness, new Occurrence(repairAt, build, random.nextInt(3)));
      history.add("race " + witness.first().traceId() + " until " + repairAt);
      leader.reportWorker(TestLeader.WORKER, build);
      leader.submitWitness(witness);
    }
  }

  private boolean runJob() throws IOException {
    leader.reportWorker(TestLeader.WORKER, build);
    ReplayJob job = leader.leaseJob();
    if (job == null) {
      return false;
    }
    Candidate candidate = job.decodeCandidate();
    Witness witness = candidate.witness();
    Occurrence occurrence = occurrences.get(witness);
    Job queued = leader.state.getJobs().findJob(job.jobId()).orElseThrow();
    boolean rerun = queued.priority() == Priority.RERUN;
    // A deployment changes no behavior, so a rerun agrees with the last verdict.
    Verdict verdict =
        createVerdict(
            rerun
                ? leader.state.getReports().listReports().stream().anyMatch(Report::isWithdrawn)
                : isRepaired(witness),
            candidate);
    if (!rerun && repair == Repair.REFUND && occurrence.build != build) {
      verdict = new Verdict.Inconclusive("the catalog lacks the recorded build", "add it");
      // Its first replay has left it undecided whether this occurrence reopens a report.
      provenUnrepaired &=
          leader.state.getReports().listReports().stream().noneMatch(Report::isRetracted);
    } else if (!rerun && occurrence.repairAt.equals(Instant.MAX)) {
      provenUnrepaired = true;
      replayedUnrepaired = true;
    }
    history.add(
        leader.now
            + (rerun ? " rerun " : " replay ")
            + witness.first().traceId()
            + " "
            + verdict.getClass().getSimpleName());
    leader.sharedLength = occurrence.sharedLength;
    leader.completeJob(job, verdict);
    return true;
  }

  private Verdict createVerdict(boolean repaired, Candidate candidate) {
    if (repaired && repair == Repair.JOB) {
      return new Verdict.Benign("a job repairs it");
    }
    Assessment duplicate = Samples.createAssessment("twice", 1, false, ProofKind.DUPLICATE_EFFECT);
    Verdict verdict =
        repair == Repair.REFUND
            ? Samples.createDuplicateEffect(repaired ? duplicate.markOffset("refunded") : duplicate)
            : repaired
                ? Samples.createOutcome("lost")
                : Samples.createOutcome("lost", ProofKind.LOST_WRITE);
    return new Verdict.Reproduced(((Verdict.Reproduced) verdict).proof(), candidate);
  }

  private boolean isRepaired(Witness witness) {
    return !leader.now.isBefore(occurrences.get(witness).repairAt);
  }

  /** A faulty receiver refuses a post, or gets it without the leader learning of that. */
  private void sendPosts(boolean faulty) throws IOException {
    WebhookState webhook = leader.getService(WebhookState.class);
    for (WebhookPost post : webhook.listDuePosts(ROUTES)) {
      int fault = faulty ? random.nextInt(4) : 0;
      if (fault == 1) {
        continue;
      }
      Delivery delivery = post.delivery();
      history.add("post " + delivery.id() + " to " + post.urlHash() + " with fault " + fault);
      assertThat(
              webhook.replaceDelivery(
                  post.finding().id(),
                  post.urlHash(),
                  post.previous(),
                  fault == 2 ? delivery : delivery.withAcceptance()))
          .isTrue();
      Delivery.Kind lastKind = findLastKind(post.urlHash());
      if (getInbox(post.urlHash()).putIfAbsent(delivery.id(), delivery.kind()) == null
          && delivery.kind() == Delivery.Kind.WITHDRAWAL) {
        assertThat(lastKind).as("%s", history).isEqualTo(Delivery.Kind.REPORT);
      }
    }
  }

  private void restartLeader() throws IOException {
    history.add("restart");
    byte[] snapshot = StateDeterminismTest.writeSnapshot(leader.state);
    leader.state.readSnapshot(new ByteArrayInputStream(snapshot));
    assertThat(StateDeterminismTest.writeSnapshot(leader.state)).isEqualTo(snapshot);
    leader.startTerm();
  }

  private void setAccepted(boolean value) throws IOException {
    for (Finding finding : listReproduced()) {
      history.add("accepted " + value);
      accepted = value;
      leader
          .getService(DecisionStore.class)
          .decideOutcome(finding.outcomeId(), value ? Decision.ACCEPTABLE : Decision.UNDECIDED, "");
    }
  }

  /** A job reports its site to each leader, so that every recheck replays its candidate. */
  private void advanceSeconds(int seconds) throws IOException {
    leader
        .getService(ReaderRegistry.class)
        .reportReaderSites(
            "collector",
            new ReaderRegistry.SitePage(
                List.of(new ReaderSite(1, "redis", new KeyTemplate("stock:{}", false), 1)), 0, 1));
    leader.reportWorker(TestLeader.WORKER, build);
    leader.advanceSeconds(seconds);
  }

  private void runUntilIdle() throws IOException {
    setAccepted(false);
    Instant deadline = leader.now.plusSeconds(1000);
    for (int idleCount = 0; idleCount < 10; idleCount = runJob() ? 0 : idleCount + 1) {
      assertThat(leader.now).as("%s", history).isBefore(deadline);
      advanceSeconds(8);
      sendPosts(/* faulty= */ false);
    }
  }

  private void checkModel() throws IOException {
    boolean reported =
        listReproduced().stream().anyMatch(finding -> finding.state() == FindingState.CONFIRMED);
    if (provenUnrepaired || !replayedUnrepaired) {
      assertThat(reported).as("%s", history).isEqualTo(provenUnrepaired);
    }
    for (WebhookRoute route : ROUTES) {
      assertThat(findLastKind(route.urlHash()) == Delivery.Kind.REPORT)
          .as("%s", history)
          .isEqualTo(reported);
    }
    assertThat(leader.state.getReports().listReports())
        .allMatch(report -> report.listRechecks().isEmpty() && !report.isDisputed());
  }

  /** The receivers keep the ids, so that a later post with one of them would be lost. */
  private void deleteFinding() throws IOException {
    history.add("delete");
    leader.getService(FindingStore.class).deleteFinding(listReproduced().get(0).id());
    ROUTES.forEach(
        route -> getInbox(route.urlHash()).put("deletion " + leader.now, Delivery.Kind.ENDED));
    provenUnrepaired = false;
    replayedUnrepaired = false;
    advanceSeconds(1);
  }

  private List<Finding> listReproduced() throws IOException {
    return leader.listFindings().stream().filter(finding -> finding.harm() != null).toList();
  }

  private Map<String, Delivery.Kind> getInbox(long urlHash) {
    return inboxes.computeIfAbsent(urlHash, unused -> new LinkedHashMap<>());
  }

  private Delivery.Kind findLastKind(long urlHash) {
    return getInbox(urlHash).values().stream().reduce(Delivery.Kind.ENDED, (first, last) -> last);
  }
}
