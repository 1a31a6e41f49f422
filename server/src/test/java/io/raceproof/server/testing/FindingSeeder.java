package io.raceproof.server.testing;

import static org.awaitility.Awaitility.await;

import io.raceproof.protocol.cluster.CandidateSink;
import io.raceproof.protocol.cluster.FindingStore;
import io.raceproof.protocol.cluster.PackedCandidate;
import io.raceproof.protocol.cluster.ReplayInputs;
import io.raceproof.protocol.cluster.ReplayQueue;
import io.raceproof.protocol.cluster.StatusSource;
import io.raceproof.protocol.cluster.WebhookPost;
import io.raceproof.protocol.cluster.WebhookRoute;
import io.raceproof.protocol.cluster.WebhookState;
import io.raceproof.protocol.finding.Assessment;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingQuery;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.finding.OutcomeKey;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.finding.Severity;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.witness.MissingEvidence;
import io.raceproof.server.rpc.ControlClient;
import io.raceproof.server.rpc.NodeClient;
import io.raceproof.server.security.Credentials;
import io.raceproof.server.security.TokenKind;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/** Stores findings through the control RPC, acting as a collector and a sandbox worker. */
public final class FindingSeeder {
  public final FindingStore store;
  public final WebhookState webhookState;
  public final StatusSource status;
  private final CandidateSink sink;
  private final ReplayQueue queue;
  private final AtomicLong signatures = new AtomicLong();

  public FindingSeeder(Credentials credentials, String... controllerUrls) {
    ControlClient control =
        new ControlClient(
            new NodeClient(credentials, TokenKind.PEER), List.of(controllerUrls), null);
    store = control.createProxy(FindingStore.class, TestNode.TIMEOUT);
    webhookState = control.createProxy(WebhookState.class, TestNode.TIMEOUT);
    status = control.createProxy(StatusSource.class, TestNode.TIMEOUT);
    sink = control.createProxy(CandidateSink.class, TestNode.TIMEOUT);
    queue = control.createProxy(ReplayQueue.class, TestNode.TIMEOUT);
  }

  /** A new cluster starts in state format 2, which stores no delay. */
  public void awaitFormatUpgrade() {
    await()
        .atMost(TestNode.TIMEOUT)
        .until(
            () -> {
              webhookState.savePostDelay(0, TestNode.TIMEOUT);
              return !webhookState.getPostDelay(0).isZero();
            });
  }

  public void addReport(String key) throws IOException {
    addVerdict(key, new Verdict.Reproduced(SampleReports.createProof(key)));
  }

  /** Adds an anomaly of the root cause of {@code key}, and returns the finding that shows it. */
  public Finding addAnomaly(String key, String shape) throws IOException {
    awaitFormatUpgrade();
    Proof proof = SampleReports.createProof(key);
    OutcomeKey outcomeKey = new OutcomeKey(shape, key, "", proof.listEndpoints());
    String question =
        "%s ended at 9, and at 7 in each serial order (%s). Is that intended?"
            .formatted(key, shape);
    addVerdict(
        key,
        new Verdict.Reproduced(
            proof.withAssessment(new Assessment(List.of(), null, 1, false, outcomeKey, question))));
    return store.listFindings(FindingQuery.ofState(FindingState.ANOMALY)).findings().stream()
        .filter(finding -> finding.resources().contains(key))
        .findFirst()
        .orElseThrow();
  }

  public void addVerdict(String key, Verdict verdict) throws IOException {
    addCandidate(key);
    queue.completeJob("test", queue.leaseJob("test", Set.of()).jobId(), verdict, ReplayInputs.NONE);
  }

  public void addCandidate(String key, MissingEvidence... missing) throws IOException {
    sink.submitCandidate(
        PackedCandidate.of(
            SampleReports.createCandidate(signatures.incrementAndGet(), key, missing)));
  }

  /** Returns the reports that not all of the configured receivers have accepted. */
  public List<Finding> listUnannouncedFindings() throws IOException {
    return webhookState.listDuePosts(List.of(new WebhookRoute(0, Severity.LOW, List.of()))).stream()
        .map(WebhookPost::finding)
        .toList();
  }
}
