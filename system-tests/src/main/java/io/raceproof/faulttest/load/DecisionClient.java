package io.raceproof.faulttest.load;

import io.raceproof.faulttest.cluster.Endpoints;
import io.raceproof.faulttest.history.ConflictKeys;
import io.raceproof.faulttest.history.Micros;
import io.raceproof.faulttest.history.OwnerHistory;
import io.raceproof.faulttest.history.OwnerHistory.Write.Response;
import io.raceproof.faulttest.history.Recorder;
import io.raceproof.protocol.cluster.StaleCommandException;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.finding.Decision;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.finding.OutcomeDecision;
import io.raceproof.protocol.json.Json;
import io.raceproof.server.rpc.NodeClient;
import io.raceproof.server.security.TokenKind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides anomalies as their owner does, through random nodes, and records each request. It never
 * decides every third anomaly, and sends one write in eight with the reader's token. Confined to
 * one thread at a time.
 */
public final class DecisionClient {
  private static final long MAX_DELAY_MICROS = 60 * Micros.SECOND;

  private final Endpoints endpoints;
  private final Recorder recorder;
  private final Random random;
  private final NodeClient adminClient;
  private final NodeClient readerClient;
  private final Map<String, String> findingIdsByOutcome = new LinkedHashMap<>();
  private final List<String> decidableOutcomeIds = new ArrayList<>();
  private final @Nullable RevisionClient delayingClient;
  private final Queue<DelayedCopy> delayedCopies =
      new PriorityQueue<>(Comparator.comparingLong(DelayedCopy::dueMicros));
  private int writeCount;

  private record DelayedCopy(long dueMicros, NodeClient.Request request) {}

  /** With {@code delaysCommands}, authorized writes have a revision and arrive more than once. */
  public DecisionClient(Endpoints endpoints, Recorder recorder, long seed, boolean delaysCommands) {
    delayingClient = delaysCommands ? new RevisionClient(endpoints) : null;
    this.endpoints = endpoints;
    this.recorder = recorder;
    random = new Random(seed);
    adminClient = new NodeClient(endpoints.credentials(), TokenKind.ADMIN);
    readerClient = new NodeClient(endpoints.credentials(), TokenKind.READER);
  }

  /** Sends one decision, and then reads that outcome's finding, another finding and the list. */
  public void decideAndRead() {
    collectAnomalies();
    sendDelayedCopies(Micros.readClock());
    if (decidableOutcomeIds.isEmpty()) {
      return;
    }
    String outcomeId = drawElement(decidableOutcomeIds);
    writeDecision(outcomeId, drawElement(List.of(Decision.values())), random.nextInt(8) > 0);
    readFinding(drawHost(), outcomeId);
    readFinding(drawHost(), drawElement(List.copyOf(findingIdsByOutcome.keySet())));
    readDecisionList(drawHost());
  }

  /** Sends the remaining copies, and reads the list and every anomaly from every node. */
  public void readAllDecisions() {
    sendDelayedCopies(Long.MAX_VALUE);
    collectAnomalies();
    for (String host : endpoints.collectorHosts()) {
      readDecisionList(host);
      findingIdsByOutcome.keySet().forEach(outcomeId -> readFinding(host, outcomeId));
    }
  }

  private void collectAnomalies() {
    for (Finding finding : recorder.listLatestFindings()) {
      String outcomeId = finding.outcomeId();
      if (finding.state() == FindingState.ANOMALY
          && outcomeId != null
          && ConflictKeys.isOnViewKeys(finding)
          && findingIdsByOutcome.putIfAbsent(outcomeId, finding.id()) == null
          && findingIdsByOutcome.size() % 3 != 0) {
        decidableOutcomeIds.add(outcomeId);
      }
    }
  }

  private void writeDecision(String outcomeId, Decision decision, boolean authorized) {
    String reason = "write " + writeCount++;
    NodeClient.Request request =
        new NodeClient.Request(
            "PUT",
            "/api/v1/decisions/" + outcomeId,
            Bytes.wrap(Json.encodeValue(Map.of("decision", decision, "reason", reason))),
            ClusterObserver.REQUEST_TIMEOUT);
    long startMicros = Micros.readClock();
    RevisionClient revisions = authorized ? delayingClient : null;
    Response response;
    try {
      if (revisions == null) {
        (authorized ? adminClient : readerClient)
            .sendRequest(Endpoints.formatApiUrl(drawHost()), request);
        response = Response.ACKNOWLEDGED;
      } else {
        response = sendWithCopies(revisions, request);
      }
    } catch (IOException | NoSuchElementException failed) {
      response = Response.UNACKNOWLEDGED;
    } catch (StaleCommandException superseded) {
      response = Response.SUPERSEDED;
    } catch (IllegalArgumentException invalid) {
      response = Response.INVALID;
    }
    recorder.addDecisionWrite(
        new OwnerHistory.Write(
            outcomeId,
            decision,
            reason,
            authorized,
            revisions != null,
            startMicros,
            Micros.readClock(),
            response));
  }

  /**
   * Schedules one copy within a second and one within a minute. One write in four has only these,
   * as if a proxy held it until its client gave up.
   */
  private Response sendWithCopies(RevisionClient revisions, NodeClient.Request request)
      throws IOException {
    NodeClient.Request command =
        revisions.prepareCommand(drawHost(), request.method(), request.path(), request.body());
    for (long maxDelayMicros : List.of(Micros.SECOND, MAX_DELAY_MICROS)) {
      delayedCopies.add(
          new DelayedCopy(Micros.readClock() + random.nextLong(maxDelayMicros), command));
    }
    if (random.nextInt(4) == 0) {
      return Response.UNACKNOWLEDGED;
    }
    adminClient.sendRequest(Endpoints.formatApiUrl(drawHost()), command);
    return Response.ACKNOWLEDGED;
  }

  private void sendDelayedCopies(long nowMicros) {
    while (delayingClient != null
        && !delayedCopies.isEmpty()
        && delayedCopies.element().dueMicros() <= nowMicros) {
      delayingClient.sendCommand(drawHost(), delayedCopies.remove().request());
    }
  }

  private void readFinding(String host, String outcomeId) {
    long startMicros = Micros.readClock();
    try {
      Finding finding =
          fetchResource(host, "findings/" + findingIdsByOutcome.get(outcomeId), Finding.class);
      recordRead(
          OwnerHistory.Read.Source.FINDING,
          outcomeId,
          finding.decision(),
          finding.state(),
          startMicros);
    } catch (NoSuchElementException missing) {
      recordRead(OwnerHistory.Read.Source.MISSING_FINDING, outcomeId, null, null, startMicros);
    } catch (IOException unavailable) {
      // Without a response there is nothing to check.
    }
  }

  private void readDecisionList(String host) {
    long startMicros = Micros.readClock();
    try {
      OutcomeDecision[] decisions = fetchResource(host, "decisions", OutcomeDecision[].class);
      for (String outcomeId : findingIdsByOutcome.keySet()) {
        OutcomeDecision decision =
            Stream.of(decisions)
                .filter(listed -> listed.outcomeKey().getId().equals(outcomeId))
                .findFirst()
                .orElse(null);
        recordRead(OwnerHistory.Read.Source.DECISION_LIST, outcomeId, decision, null, startMicros);
      }
    } catch (IOException unavailable) {
      // Without a response there is nothing to check.
    }
  }

  private void recordRead(
      OwnerHistory.Read.Source source,
      String outcomeId,
      @Nullable OutcomeDecision decision,
      @Nullable FindingState state,
      long startMicros) {
    recorder.addDecisionRead(
        new OwnerHistory.Read(
            source,
            outcomeId,
            decision == null ? Decision.UNDECIDED : decision.decision(),
            decision == null ? "" : decision.reason(),
            state,
            startMicros,
            Micros.readClock()));
  }

  private <T> T fetchResource(String host, String path, Class<T> type) throws IOException {
    return Json.decodeValue(
        readerClient.sendRequest(
            Endpoints.formatApiUrl(host),
            NodeClient.Request.get("/api/v1/" + path, ClusterObserver.REQUEST_TIMEOUT)),
        type);
  }

  private String drawHost() {
    return drawElement(endpoints.collectorHosts());
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
