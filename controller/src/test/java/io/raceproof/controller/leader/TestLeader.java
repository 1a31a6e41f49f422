package io.raceproof.controller.leader;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.controller.raft.Consensus;
import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.StateCommand;
import io.raceproof.protocol.cluster.CandidateSink;
import io.raceproof.protocol.cluster.DeployedBuild;
import io.raceproof.protocol.cluster.FindingStore;
import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.cluster.NodeRegistry;
import io.raceproof.protocol.cluster.NodeReport;
import io.raceproof.protocol.cluster.OfferDecision;
import io.raceproof.protocol.cluster.PackedCandidate;
import io.raceproof.protocol.cluster.ReplayInputs;
import io.raceproof.protocol.cluster.ReplayJob;
import io.raceproof.protocol.cluster.ReplayQueue;
import io.raceproof.protocol.cluster.Role;
import io.raceproof.protocol.cluster.StatusSource;
import io.raceproof.protocol.cluster.WebhookPost;
import io.raceproof.protocol.cluster.WebhookRoute;
import io.raceproof.protocol.cluster.WebhookState;
import io.raceproof.protocol.cluster.WitnessOffer;
import io.raceproof.protocol.config.Configuration;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingQuery;
import io.raceproof.protocol.finding.Severity;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.status.ClusterStatus;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.ConsultedReaders;
import io.raceproof.protocol.witness.Witness;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A leader whose commands apply at once, on a manual clock. It keeps the log for other replicas.
 */
final class TestLeader implements Consensus {
  static final String WORKER = "worker";
  static final WebhookRoute ROUTE = new WebhookRoute(1, Severity.LOW, List.of());

  final List<byte[]> log = new ArrayList<>();
  final InMemoryBlobStore blobs = new InMemoryBlobStore();
  final ControllerState state = new ControllerState(blobs);
  Instant now = Instant.parse("2027-01-08T00:00:00Z");
  Configuration configuration = Configuration.EMPTY;
  long settingsFingerprint;
  boolean rejectsCommands;
  volatile Runnable beforeCommit = () -> {};
  Map<String, Long> ranBuilds = Map.of();
  List<DeployedBuild> pinnedBuilds = List.of();
  List<String> startedServices = List.of();
  Integer sharedLength;
  Map<String, Long> otherFingerprints = Map.of();
  ConsultedReaders readers = ConsultedReaders.NONE;
  LaterCallService.Searcher searcher = (candidate, known, complete, lossyServices) -> List.of();
  private LeaderServices services;

  TestLeader() {
    try {
      submitCommand(new StateCommand.UpgradeFormat().encode());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    startTerm();
  }

  /** Returns a leader whose state has not been upgraded. */
  static TestLeader createVersion2() {
    TestLeader leader = new TestLeader();
    leader.log.clear();
    leader.state.resetState();
    return leader;
  }

  /** Returns a leader whose state has the format of release 3e4ec1ee. */
  static TestLeader createVersion3() throws IOException {
    TestLeader leader = createVersion2();
    leader.submitCommand("\3{\"command\":\"upgrade_format\"}".getBytes(UTF_8));
    return leader;
  }

  /** Discards everything that is not replicated. */
  void startTerm() {
    services = new LeaderServices(this, state, blobs, () -> configuration, () -> now);
  }

  <T> T getService(Class<T> type) {
    return services.getService(type);
  }

  LeaderServices getServices() {
    return services;
  }

  boolean hasWrongClock() throws IOException {
    return services.hasWrongClock();
  }

  void advanceSeconds(int seconds) throws IOException {
    for (int second = 0; second < seconds; second++) {
      now = now.plusSeconds(1);
      try {
        getService(LaterCallService.class).runDueSearches(searcher);
      } catch (NoSuchFileException lostBlob) {
        // A node logs this, and maintenance then removes the job.
      }
      services.runMaintenance();
      services.runReviews();
    }
  }

  void reportWorker(String id, long buildFingerprint) throws IOException {
    Member member = new Member(id, 1, Set.of(Role.SANDBOX), id, "http://" + id, "");
    Map<String, Long> fingerprints = new HashMap<>(otherFingerprints);
    fingerprints.put(Samples.SERVICE, buildFingerprint);
    getService(NodeRegistry.class)
        .reportNode(
            new NodeReport(
                member,
                1,
                new NodeReport.Sandbox("bubblewrap", 2, fingerprints, settingsFingerprint),
                /* configurationInvalid= */ false,
                /* diskFailing= */ false,
                0,
                0));
  }

  OfferDecision offerWitness(Witness witness) throws IOException {
    return getService(CandidateSink.class)
        .offerWitnesses(List.of(new WitnessOffer(witness, true, 1)))
        .get(0);
  }

  void submitWitness(Witness witness) throws IOException {
    submitCandidate(Samples.createCandidate(witness, Samples.SERVICE, "build-1"));
  }

  void submitCandidate(Candidate candidate) throws IOException {
    getService(CandidateSink.class).submitCandidate(PackedCandidate.of(candidate));
  }

  ReplayJob leaseJob(String... warmServices) throws IOException {
    return getService(ReplayQueue.class).leaseJob(WORKER, Set.of(warmServices));
  }

  void completeJob(ReplayJob job, Verdict verdict) throws IOException {
    getService(ReplayQueue.class)
        .completeJob(
            WORKER,
            job.jobId(),
            verdict,
            new ReplayInputs(
                settingsFingerprint,
                job.decodeCandidate().getBuildDigests(),
                readers,
                ranBuilds,
                pinnedBuilds,
                startedServices,
                sharedLength));
  }

  void replayWitness(Witness witness, Verdict verdict) throws IOException {
    submitWitness(witness);
    completeJob(leaseJob(), verdict);
  }

  List<Finding> listFindings() throws IOException {
    return getService(FindingStore.class).listFindings(FindingQuery.ofState(null)).findings();
  }

  Finding getOnlyFinding() throws IOException {
    assertThat(listFindings()).hasSize(1);
    return listFindings().get(0);
  }

  /** Returns the findings of the posts that the receiver {@link #ROUTE} lacks. */
  List<Finding> listPosts() throws IOException {
    return getService(WebhookState.class).listDuePosts(List.of(ROUTE)).stream()
        .map(WebhookPost::finding)
        .toList();
  }

  /** Delivers the posts that the receiver {@link #ROUTE} lacks. */
  void deliverPosts() throws IOException {
    for (WebhookPost post : getService(WebhookState.class).listDuePosts(List.of(ROUTE))) {
      deliverPost(post);
    }
    assertThat(listPosts()).isEmpty();
  }

  void deliverPost(WebhookPost post) throws IOException {
    assertThat(
            getService(WebhookState.class)
                .replaceDelivery(
                    post.finding().id(),
                    post.urlHash(),
                    post.previous(),
                    post.delivery().withAcceptance()))
        .isTrue();
  }

  ClusterStatus getStatus() throws IOException {
    return getService(StatusSource.class).getStatus();
  }

  @Override
  public String getNodeId() {
    return "leader";
  }

  @Override
  public void submitCommand(byte[] command) throws IOException {
    if (rejectsCommands) {
      throw new IOException("no majority stored the command");
    }
    beforeCommit.run();
    log.add(command);
    state.applyCommand(command);
    // Immediate deletion exposes a blob that the state needs and does not list.
    blobs.retainBlobs(state.listBlobIds());
  }

  @Override
  public void awaitReadIndex() {}
}
