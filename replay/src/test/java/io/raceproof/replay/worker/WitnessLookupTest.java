package io.raceproof.replay.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.cluster.CollectorDirectory;
import io.raceproof.protocol.cluster.ExampleSource;
import io.raceproof.protocol.cluster.LaterCalls;
import io.raceproof.protocol.cluster.LogRange;
import io.raceproof.protocol.cluster.PackedCandidate;
import io.raceproof.protocol.cluster.ServiceLoss;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.config.Dependency;
import io.raceproof.protocol.config.Glob;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.DestinationIds;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.event.LinkIds;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.finding.Assessment;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.finding.ProofKind;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.http.RecordedResponse;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.OperationQuery;
import io.raceproof.protocol.witness.Witness;
import io.raceproof.replay.plan.Events;
import io.raceproof.replay.plan.TraceBuilder;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two requests charge one order, as ch_1001 and ch_1002, and the replay's proof is witnessed. */
class WitnessLookupTest {
  private final TraceBuilder first = createCharge(11, "ch_1001");
  private final TraceBuilder second = createCharge(12, "ch_1002");
  private final List<Event> charges = List.of(first.getLastEvent(), second.getLastEvent());
  private long keyHash;
  private boolean logsLost;
  private List<Dependency> dependencies = List.of();
  private final List<Event> loggedCalls = new ArrayList<>();
  private boolean holdersDown;
  private boolean consultsReaders = true;
  private long nowSeconds = 65;
  private Duration maxStaleness = Duration.ofSeconds(60);
  private List<LaterCalls> known = List.of();
  private final CollectorDirectory collectors =
      new CollectorDirectory() {
        @Override
        public Map<String, ExampleSource> listExampleSources() {
          return Map.of();
        }

        @Override
        public boolean mayLackExamples() {
          return holdersDown;
        }

        @Override
        public LogRange readLogRange() {
          return new LogRange(getDeletedThroughMicros(), nowSeconds * 1_000_000);
        }

        @Override
        public List<Event> findOperations(OperationQuery query, long nearMicros) {
          if (query.equals(OperationQuery.ofCall(charges.get(0)))
              || query.equals(OperationQuery.ofCall(charges.get(1)))) {
            return logsLost ? List.of() : charges;
          }
          return loggedCalls.stream()
              .filter(call -> query.matches(call) && call.position().startMicros() < nearMicros)
              .filter(call -> call.position().startMicros() > getDeletedThroughMicros())
              .filter(call -> call.position().startMicros() <= nowSeconds * 1_000_000)
              .sorted(Events.BY_START.reversed())
              .limit(MAX_EVENT_COUNT)
              .toList();
        }
      };

  @ParameterizedTest
  @CsvSource({
    "/v1/refunds?charge=ch_1002, 59, true",
    "/v1/charges/ch_1001/void, 1, true",
    "/v1/refunds?charge=ch_1002, 61, false",
    "/v1/refunds?charge=ch_10020, 1, false"
  })
  void callForOneOfTheEffectsOffsetsTheHarm(String uri, long seconds, boolean offset)
      throws IOException {
    addLoggedCall(uri, seconds);

    Assessment assessment = proveCandidate();

    assertThat(assessment.offset()).isEqualTo(offset);
    assertThat(assessment.isWitnessed()).isEqualTo(!offset);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "POST   | ``      | {'note':'sent'}   | 'status':'paid'                 | false",
        "POST   | ``      | {'note':'sent'}   | 'status':'paid','note':'sent'   | false",
        "POST   | ``      | {'note':'sent'}   | 'status':'void'                 | true",
        "POST   | ``      | {'note':'sent'}   | 'status':'paid','refunded':true | true",
        "POST   | ``      | {'status':'void'} | 'status':'paid'                 | true",
        "POST   | ``      | {'state':'void'}  | 'status':'paid','state':'void'  | true",
        "POST   | ``      | {'action':'void'} | 'status':'paid'                 | true",
        "POST   | ``      | {'note':'void'}   | 'status':'paid','state':'void'  | true",
        "POST   | ?do=void | {'note':'sent'}  | 'status':'paid'                 | true",
        "POST   | ``      | {'metadata':{'box':'a'}} | 'status':'paid'          | false",
        "POST   | ``      | {'amount':0}      | 'status':'paid'                 | true",
        "POST   | ``      | {'cancel':true}   | 'status':'paid'                 | true",
        "POST   | ``      | {}                | 'status':'paid'                 | true",
        "DELETE | ``      | {'note':'sent'}   | 'status':'paid'                 | true",
        "POST   | /refund | {'note':'sent'}   | 'status':'paid'                 | true"
      })
  void updateOffsetsNothingIfItsReplyShowsTheChargeAsBefore(
      String method, String suffix, String body, String fields, boolean offset) throws IOException {
    Event call =
        new TraceBuilder(3, 5000, 5000)
            .addCall(5000, 5000, "/", ("{'id':'ch_1002'," + fields + "}").replace('\'', '"'))
            .getLastEvent();
    Bytes request =
        new RecordedRequest(
                method,
                "/v1/charges/ch_1002" + suffix,
                List.of(),
                HttpBody.of(Bytes.ofUtf8(body.replace('\'', '"'))))
            .encode();
    loggedCalls.add(
        call.withOperation(
            new Operation(
                Protocol.HTTP,
                "outside:80",
                request,
                call.operation().response(),
                Completion.REPLIED)));

    assertThat(proveCandidate().offset()).isEqualTo(offset);
  }

  @ParameterizedTest
  @CsvSource({"402, false", "409, true", "503, true"})
  void refusedRefundOffsetsNothing(int status, boolean offset) throws IOException {
    addLoggedCall("/v1/refunds?charge=ch_1002", 1);
    Event call = loggedCalls.remove(0);
    Bytes response = new RecordedResponse(status, List.of(), HttpBody.of(Bytes.EMPTY)).encode();
    loggedCalls.add(
        call.withOperation(
            new Operation(
                Protocol.HTTP,
                "outside:80",
                call.operation().request(),
                response,
                Completion.REPLIED)));

    assertThat(proveCandidate().offset()).isEqualTo(offset);
  }

  @Test
  void refundMayNameAnyIdOfTheReplyBesideASharedOne() throws IOException {
    String reply =
        "{'a_id':'aa_1#','b_id':'bb_1#','c_id':'cc_1#','shop_id':'sh_11','id':'ch_1#'}"
            .replace('\'', '"');
    Candidate candidate =
        TraceBuilder.createCandidate(
            new TraceBuilder(11, 0, 900).addCall(100, 200, "/v1/charges", reply.replace('#', '1')),
            new TraceBuilder(12, 0, 900).addCall(100, 200, "/v1/charges", reply.replace('#', '2')));
    addLoggedCall("/v1/refunds?shop=sh_11&charge=ch_12", 1);

    assertThat(findOffsettingRoute(candidate)).isPresent();
  }

  @Test
  void maxStalenessStartsAtALateEffect() throws IOException {
    nowSeconds = 100;
    Candidate candidate =
        TraceBuilder.createCandidate(
            createOrderCharge(11, 7, 57_000_000), createOrderCharge(12, 7, 57_000_000));
    addLoggedCall("/v1/refunds?charge=ch_12", 62);

    assertThat(findOffsettingRoute(candidate)).isPresent();
  }

  @ParameterizedTest
  @CsvSource({
    "7, 11 12, true",
    "7, 11 13, true",
    "7, 11, false",
    "7, 13, false",
    "7, 11 12 13, false",
    "8, 11, true"
  })
  void duplicateIsOffsetIfAtMostOneOfThreeChargesRemains(
      int thirdOrder, String laterIds, boolean offset) throws IOException {
    Candidate pair =
        TraceBuilder.createCandidate(createOrderCharge(11, 7, 100), createOrderCharge(12, 7, 100));
    long keyHash =
        pair.traces().get(0).events().stream()
            .flatMap(event -> event.accesses().stream())
            .findFirst()
            .orElseThrow()
            .resource()
            .hashKey();
    Witness base = pair.witness();
    Witness witness =
        new Witness(
            base.signature(),
            0,
            base.anomaly(),
            keyHash,
            base.first(),
            base.second(),
            List.of(),
            0,
            900);
    loggedCalls.add(createOrderCharge(13, thirdOrder, 100).getLastEvent());
    for (String id : laterIds.split(" ", -1)) {
      addLoggedCall("/v1/settle?charge=ch_" + id, 1);
    }

    assertThat(findOffsettingRoute(new Candidate(witness, pair.traces(), List.of())).isPresent())
        .isEqualTo(offset);

    // The leader has searched all calls of a candidate with a third trace, and a proof blames two.
    List<Trace> traces = new ArrayList<>(pair.traces());
    traces.add(createOrderCharge(13, thirdOrder, 100).build());
    var search =
        new LaterCallSearch(
            collectors, new Candidate(witness, traces, List.of()), createDeclarations());
    List<Event> calls = search.listPossibleDuplicates();
    List<LaterCalls> stored = search.searchCalls(calls, List.of(), /* complete= */ true, List.of());
    assertThat(
            LaterCalls.findOffsettingRoute(
                    search.searchCalls(
                        calls.subList(0, 2), stored, /* complete= */ false, List.of()))
                .isPresent())
        .isEqualTo(offset);
  }

  private Optional<String> findOffsettingRoute(Candidate candidate) throws IOException {
    var search = new LaterCallSearch(collectors, candidate, createDeclarations());
    return LaterCalls.findOffsettingRoute(
        search.searchCalls(
            search.listPossibleDuplicates(), List.of(), /* complete= */ true, List.of()));
  }

  private static TraceBuilder createOrderCharge(long traceId, int order, long micros) {
    return new TraceBuilder(traceId, 0, micros + 900)
        .addRedis(50, "GET order:" + order + " -> due")
        .addCall(
            micros, micros + 100, "/v1/charges?order=" + order, "{\"id\":\"ch_" + traceId + "\"}");
  }

  @Test
  void callForEachOfTheEffectsOffsetsNothing() throws IOException {
    addLoggedCall("/v1/charges/ch_1001/capture", 1);
    addLoggedCall("/v1/charges/ch_1002/capture", 2);

    assertThat(proveCandidate().isWitnessed()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "/v1/refunds?order=shop-71&amount=2500, 1, true",
    "/v1/orders/shop-71/void, 1, true",
    "/v1/refunds?order=shop-71&charge=ch_1002, 1, true",
    "/v1/captures?order=shop-71, 2, false",
    "/v1/refunds?order=shop-72&amount=2500, 1, false"
  })
  void fewerCallsForTheEntityThanEffectsOffsetTheHarm(String uri, int count, boolean offset)
      throws IOException {
    second.addRedis(300, "SET paid:71 yes -> OK");
    keyHash = second.getLastEvent().accesses().get(0).resource().hashKey();
    for (int seconds = 1; seconds <= count; seconds++) {
      addLoggedCall(uri, seconds);
    }

    Assessment assessment = proveCandidate();

    assertThat(assessment.offset()).isEqualTo(offset);
    assertThat(assessment.isWitnessed()).isEqualTo(!offset);
  }

  @Test
  void proofIsUnwitnessedIfItsReadersMayBeIncomplete() throws IOException {
    holdersDown = true;
    assertThat(proveCandidate().unwitnessedReason()).contains("reader examples are down");

    consultsReaders = false;
    assertThat(proveCandidate().isWitnessed()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void expiredLogIsNoEvidenceThatNothingWasRefunded(boolean refunded) throws IOException {
    if (refunded) {
      addLoggedCall("/v1/refunds?charge=ch_1002", 6);
    }
    nowSeconds = 135;

    Assessment assessment = proveCandidate();

    assertThat(assessment.unwitnessedReason()).contains("no longer hold");
    assertThat(assessment.offset()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void earlierSearchOutlivesTheLog(boolean refunded) throws IOException {
    if (refunded) {
      addLoggedCall("/v1/refunds?charge=ch_1002", 6);
    }
    searchAt(65, /* complete= */ true);
    nowSeconds = 3600;

    Assessment assessment = proveCandidate();

    assertThat(assessment.offset()).isEqualTo(refunded);
    assertThat(assessment.isWitnessed()).isEqualTo(!refunded);
  }

  @Test
  void repeatedSearchesCoverAMaxStalenessBeyondTheRetention() throws IOException {
    maxStaleness = Duration.ofMinutes(5);
    addLoggedCall("/v1/charges/ch_1001/capture", 6);
    addLoggedCall("/v1/charges/ch_1002/capture", 290);
    for (long seconds = 65; seconds < 400; seconds += 65) {
      searchAt(seconds, /* complete= */ seconds > 300);
    }

    assertThat(known).hasSize(2).allMatch(calls -> calls.routes().size() == 1 && !calls.hasGap());
  }

  @Test
  void logThatLacksTheChargesIsNoEvidenceThatNothingWasRefunded() throws IOException {
    logsLost = true;

    assertThat(proveCandidate().unwitnessedReason()).isEqualTo(LaterCalls.GAP_REASON);
  }

  @Test
  void laterCallsForEachEffectHideNoEarlierRefund() throws IOException {
    addLoggedCall("/v1/refunds?charge=ch_1002", 1);
    for (int seconds = 2; seconds < 8; seconds++) {
      addLoggedCall("/v1/charges/ch_1001/notes", seconds);
      addLoggedCall("/v1/charges/ch_1002/notes", seconds);
    }

    assertThat(proveCandidate().unwitnessedReason()).contains("/v1/refunds");
  }

  @Test
  void declaredQueryOffsetsNothing() throws IOException {
    dependencies =
        List.of(
            new Dependency(
                new Glob("POST"),
                new Glob("*/v1/query"),
                Dependency.Kind.QUERY,
                Dependency.IdempotencyKey.DEFAULT,
                false));
    addLoggedCall("/v1/query?charge=ch_1002", 1);

    assertThat(proveCandidate().isWitnessed()).isTrue();
  }

  @Test
  void refundThatOnlyAWatchedCalleeRecordedOffsetsTheHarm() throws IOException {
    first.addCallee("ledger", new TraceBuilder(11, 110, 190));
    second.addCallee("ledger", new TraceBuilder(12, 110, 190));
    loggedCalls.add(
        new TraceBuilder(3, 5000, 6000)
            .setExchange("/v1/refunds?charge=ch_1002", "{}")
            .getLastEvent()
            .withOrigin(new Origin(9, "ledger", "", "")));

    assertThat(proveCandidate().unwitnessedReason()).contains("POST outside:80/v1/refunds");
  }

  @ParameterizedTest
  @CsvSource({
    "search, mail:443, '', 300, false",
    "search, outside:80, '', 300, true",
    "search, outside:80, '', 150, false",
    "search, mail:443, http://outside/v1, 300, true",
    "search, mail:443, http://outside.example/v1, 300, false",
    "shop, mail:443, '', 300, true"
  })
  void lossIsAGapOnlyAfterTheChargeInAServiceThatMayCallTheProvider(
      String service, String calledTarget, String setting, long lossMicros, boolean expected)
      throws IOException {
    Set<Long> ids = Set.of(99L, DestinationIds.fromCallee(LinkIds.hashTarget(calledTarget)));

    assertThat(hasGap(new ServiceLoss(service, lossMicros, lossMicros, ids, List.of(setting))))
        .isEqualTo(expected);
  }

  @Test
  void lossIsAGapIfTheServiceIsUnknownOrSharesAKeyThatGotTheChargesId() throws IOException {
    first.addRedis(300, "SET receipt:7 ch_1001 -> OK");
    Set<Long> sharedIds = Set.of(KeyPattern.hashPattern("receipt:8"));

    assertThat(hasGap(new ServiceLoss("audit", 300, 300, Set.of(), List.of()))).isTrue();
    assertThat(hasGap(new ServiceLoss("audit", 300, 300, sharedIds, List.of()))).isTrue();
  }

  @Test
  void lossThatKeepsCallsIsAGapOnlyInAWatchedCallee() throws IOException {
    assertThat(hasGap(new ServiceLoss("shop", 300, Long.MIN_VALUE, Set.of(), List.of()))).isFalse();

    dependencies =
        List.of(
            new Dependency(
                new Glob("POST"),
                new Glob("*/v1/charges"),
                Dependency.Kind.EFFECT,
                Dependency.IdempotencyKey.DEFAULT,
                false));
    first.addCallee("ledger", new TraceBuilder(11, 110, 190));
    second.addCallee("ledger", new TraceBuilder(12, 110, 190));
    assertThat(hasGap(new ServiceLoss("ledger", 300, Long.MIN_VALUE, Set.of(), List.of())))
        .isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "/v1/charges?order=o71&key=a1, /v1/charges?order=o71&key=b2, true",
    "/v1/charges?user=ann, /v1/charges?user=ann, true",
    "/v1/charges?order=o71, /v1/charges?order=o72, false",
    "/v1/charges?order=o71, /v1/mails?order=o71, false"
  })
  void callsOfOneRouteThatShareAnIdMayBeDuplicates(String uri, String otherUri, boolean expected) {
    Candidate candidate =
        TraceBuilder.createCandidate(
            new TraceBuilder(11, 0, 900).addCall(100, 200, uri, "{}"),
            new TraceBuilder(12, 0, 900).addCall(100, 200, otherUri, "{}"));

    assertThat(PackedCandidate.of(candidate).repeatsCall()).isEqualTo(expected);
  }

  /** The leader repeats a search until all of its results are complete. */
  @Test
  void completesTheResultOfACallWithoutAnIdToLookUp() throws IOException {
    TraceBuilder notice =
        new TraceBuilder(12, 0, 900).addCall(100, 200, "/v1/mails?order=71", "{}");
    List<Event> calls = List.of(notice.getLastEvent());
    Candidate candidate = TraceBuilder.createCandidate(createOrderCharge(11, 71, 100), notice);

    assertThat(
            new LaterCallSearch(collectors, candidate, createDeclarations())
                .searchCalls(calls, List.of(), /* complete= */ true, List.of()))
        .singleElement()
        .matches(LaterCalls::complete);
  }

  private Declarations createDeclarations() {
    return new Declarations(dependencies, List.of(), List.of(), maxStaleness);
  }

  private void searchAt(long seconds, boolean complete) throws IOException {
    nowSeconds = seconds;
    var search =
        new LaterCallSearch(
            collectors, TraceBuilder.createCandidate(first, second), createDeclarations());
    known = search.searchCalls(search.listPossibleDuplicates(), known, complete, List.of());
  }

  private boolean hasGap(ServiceLoss loss) throws IOException {
    var search =
        new LaterCallSearch(
            collectors, TraceBuilder.createCandidate(first, second), createDeclarations());
    return search
        .searchCalls(
            search.listPossibleDuplicates(), List.of(), /* complete= */ true, List.of(loss))
        .stream()
        .anyMatch(LaterCalls::hasGap);
  }

  private long getDeletedThroughMicros() {
    return (nowSeconds - 105) * 1_000_000;
  }

  private void addLoggedCall(String uri, long seconds) {
    long micros = seconds * 1_000_000;
    loggedCalls.add(
        new TraceBuilder(3, micros, micros).addCall(micros, micros, uri, "{}").getLastEvent());
  }

  private Assessment proveCandidate() throws IOException {
    CollectorReaders readers = new CollectorReaders(collectors, Runnable::run);
    Candidate candidate = TraceBuilder.createCandidate(keyHash, first, second);
    Verdict verdict =
        new CandidateProver(
                collectors,
                known,
                readers,
                unused -> {
                  if (consultsReaders) {
                    readers.findReaders(List.of(new Resource("store", "order:1", "")));
                  }
                  return new Verdict.Reproduced(createProof());
                })
            .proveCandidate(candidate);
    return Objects.requireNonNull(((Verdict.Reproduced) verdict).proof().assessment());
  }

  private Proof createProof() {
    return WitnessedProofs.createProof(
        createDeclarations(), charges, ProofKind.DUPLICATE_EFFECT, null);
  }

  private static TraceBuilder createCharge(long traceId, String chargeId) {
    return new TraceBuilder(traceId, 0, 900)
        .addCall(
            100,
            200,
            "/v1/charges?order=shop-71&amount=2500",
            "{\"id\":\"" + chargeId + "\",\"status\":\"paid\"}");
  }
}
