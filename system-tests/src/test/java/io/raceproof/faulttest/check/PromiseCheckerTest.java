package io.raceproof.faulttest.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.faulttest.check.Violation.Rule;
import io.raceproof.faulttest.history.ConflictKeys;
import io.raceproof.faulttest.history.History;
import io.raceproof.faulttest.history.Micros;
import io.raceproof.faulttest.history.OwnerHistory;
import io.raceproof.faulttest.history.OwnerHistory.Write.Response;
import io.raceproof.faulttest.history.Recorder;
import io.raceproof.protocol.batch.BatchHeader;
import io.raceproof.protocol.batch.BatchId;
import io.raceproof.protocol.batch.EmitterLedger;
import io.raceproof.protocol.batch.Seal;
import io.raceproof.protocol.cluster.CollectorStatus;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.finding.Decision;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.finding.OutcomeDecision;
import io.raceproof.protocol.finding.OutcomeKey;
import io.raceproof.protocol.json.Json;
import io.raceproof.protocol.status.EmitterStatus;
import io.raceproof.protocol.status.EventCounts;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Starts from the history of one correctly reported race, and breaks one promise at a time. */
class PromiseCheckerTest {
  private static final OutcomeKey OUTCOME = new OutcomeKey("lost_write", "views:*", "", List.of());
  private static final String INSTANCE_ID = "instance-0";
  private static final BatchId BATCH_ID = new BatchId(7, 0);
  private static final long RACE_SECOND = 1000;

  private final List<History.Observation> observations = new ArrayList<>();
  private final List<History.Observation> withdrawnReports = new ArrayList<>();
  private final List<History.RosterError> rosterErrors = new ArrayList<>();
  private final List<OwnerHistory.Write> writes = new ArrayList<>();
  private final List<OwnerHistory.Read> reads = new ArrayList<>();
  private final List<OwnerHistory.Post> posts = new ArrayList<>();
  private final List<History.Fault> faults = new ArrayList<>();
  private boolean withOwner;
  private boolean conditional;
  private @Nullable OutcomeDecision shownDecision;
  private String key = ConflictKeys.formatAccountKey(0);
  private String service = "accounts";
  private int depth;
  private String idleEmitterService = service;
  private long idleArrivalMicros = toMicros(4);
  private History.Conflict.Kind kind = History.Conflict.Kind.HARMFUL;
  private long arrivalMicros = toMicros(4);
  private int sentAccessCount = History.Conflict.ACCESS_COUNT;
  private long emittedCount = 10;
  private EventCounts ledger = new EventCounts(10, 0, 10, 0, 10, 0, 0, 0);
  private List<CollectorStatus.WindowSecond> windows = List.of();
  private int diskCount = 2;
  private int rerunExitStatus = 1;
  private int responseStatus = 200;
  private long killMicros = Long.MAX_VALUE;
  private boolean retired;
  private boolean unsealedTail;

  private List<String> leaks = List.of();

  @Test
  void acceptsReportedRace() {
    observeFinding(8, FindingState.CONFIRMED, "");
    assertThat(findBrokenRules()).isEmpty();
  }

  @Test
  void rejectsAcknowledgedRaceWithoutFinding() {
    assertThat(findBrokenRules()).containsExactly(Rule.ACKNOWLEDGED_EVENTS_ARE_ANALYZED);
  }

  @Test
  void rejectsIncompleteFindingForTimelyRace() {
    observeFinding(20, FindingState.INCOMPLETE, "");
    assertThat(findBrokenRules()).containsExactly(Rule.TIMELY_CONFLICTS_ARE_DECIDED);
  }

  @Test
  void rejectsReportAfterDeadline() {
    observeFinding(302, FindingState.CONFIRMED, "");
    assertThat(findBrokenRules()).containsExactly(Rule.RACES_ARE_REPORTED_IN_TIME);
  }

  @Test
  void rejectsReportOfCorrectOrUnreplayableCode() {
    observeFinding(8, FindingState.CONFIRMED, "");
    kind = History.Conflict.Kind.CORRECT;
    assertThat(findBrokenRules()).containsExactly(Rule.ONLY_PROVEN_RACES_ARE_REPORTED);
    kind = History.Conflict.Kind.PROBE;
    assertThat(findBrokenRules()).containsExactly(Rule.ONLY_PROVEN_RACES_ARE_REPORTED);
  }

  @Test
  void rejectsWithdrawnReport() {
    observeFinding(8, FindingState.CONFIRMED, "");
    observeFinding(9, FindingState.PENDING, "");
    assertThat(findBrokenRules()).containsExactly(Rule.REPORTS_PERSIST);
  }

  @Test
  void rejectsReportThatWasMissingFromOneAnswer() {
    observeFinding(8, FindingState.CONFIRMED, "");
    Recorder recorder = new Recorder();
    recorder.addFindings(List.of(observations.get(0).finding()));
    recorder.addFindings(List.of());
    withdrawnReports.addAll(recorder.takeSnapshot().withdrawnReports());
    assertThat(findBrokenRules()).containsExactly(Rule.REPORTS_PERSIST);
  }

  @Test
  void rejectsReportDespiteLateSiblingUnlessAnOperatorRetiredIt() {
    idleArrivalMicros = toMicros(22);
    observeFinding(8, FindingState.CONFIRMED, "");
    rosterErrors.add(
        new History.RosterError(
            History.RosterError.Type.RUNNING_BUT_RETIRED, "idle", toMicros(-9), toMicros(-1)));
    assertThat(findBrokenRules()).containsExactly(Rule.MISSING_EVENTS_BLOCK_VERDICTS);
    rosterErrors.add(
        new History.RosterError(
            History.RosterError.Type.RUNNING_BUT_RETIRED, "idle", toMicros(-1), toMicros(22)));
    assertThat(findBrokenRules()).isEmpty();
  }

  @Test
  void rejectsReportDespiteLateEmitterIfAnOperatorRetiredOnlyItsSibling() {
    arrivalMicros = toMicros(22);
    observeFinding(8, FindingState.CONFIRMED, "");
    rosterErrors.add(
        new History.RosterError(
            History.RosterError.Type.RUNNING_BUT_RETIRED, "idle", toMicros(-1), toMicros(22)));
    assertThat(findBrokenRules()).contains(Rule.MISSING_EVENTS_BLOCK_VERDICTS);
  }

  @Test
  void requiresReportDespiteLateEmitterOfAnotherService() {
    idleEmitterService = "synthetic";
    idleArrivalMicros = toMicros(22);
    observeFinding(20, FindingState.INCOMPLETE, "");
    assertThat(findBrokenRules()).containsExactly(Rule.TIMELY_CONFLICTS_ARE_DECIDED);
  }

  @Test
  void rejectsReportDespiteLateBatch() {
    arrivalMicros = toMicros(22);
    observeFinding(8, FindingState.CONFIRMED, "");
    assertThat(findBrokenRules()).contains(Rule.MISSING_EVENTS_BLOCK_VERDICTS);
  }

  @Test
  void requiresEmitterAndRangeOfLateBatch() {
    arrivalMicros = toMicros(22);
    observeFinding(17, FindingState.INCOMPLETE, "emitter 0000000000000007, sequence 3-4");
    assertThat(findBrokenRules()).containsExactly(Rule.LATE_BATCHES_ARE_NAMED);
    observeFinding(18, FindingState.INCOMPLETE, "emitter 0000000000000007, sequence 0-1");
    assertThat(findBrokenRules()).isEmpty();
  }

  @Test
  void rejectsCompleteWindowWithoutItsBatch() {
    arrivalMicros = toMicros(22);
    observeFinding(18, FindingState.INCOMPLETE, "emitter 0000000000000007, sequence 0-1");
    windows = List.of(new CollectorStatus.WindowSecond(RACE_SECOND, 256, 0));
    assertThat(findBrokenRules()).containsExactly(Rule.MISSING_EVENTS_BLOCK_VERDICTS);
  }

  @Test
  void rejectsSilentLoss() {
    observeFinding(8, FindingState.CONFIRMED, "");
    emittedCount++;
    assertThat(findBrokenRules()).containsExactly(Rule.LOSSES_ARE_DECLARED);
  }

  @Test
  void rejectsRaceThatAgentDidNotRecord() {
    sentAccessCount = 0;
    assertThat(findBrokenRules()).containsExactly(Rule.LOSSES_ARE_DECLARED);
  }

  @Test
  void rejectsLedgerThatCountsBatchTwice() {
    observeFinding(8, FindingState.CONFIRMED, "");
    ledger = new EventCounts(20, 0, 20, 0, 20, 0, 0, 0);
    assertThat(findBrokenRules())
        .containsExactly(Rule.LEDGER_BALANCES, Rule.LEDGER_MATCHES_CLIENTS);
  }

  @Test
  void rejectsSingleCopyFailedRerunAndFailedRequest() {
    observeFinding(8, FindingState.CONFIRMED, "");
    diskCount = 1;
    rerunExitStatus = 0;
    responseStatus = 500;
    assertThat(findBrokenRules())
        .containsExactly(
            Rule.ACKNOWLEDGED_BATCHES_HAVE_TWO_COPIES, Rule.REPORTS_RERUN, Rule.REQUESTS_SUCCEED);
  }

  @Test
  void rejectsRetirementOfRunningEmitter() {
    observeFinding(8, FindingState.CONFIRMED, "");
    retired = true;
    assertThat(findBrokenRules()).containsExactly(Rule.ONLY_DEATH_RETIRES_EMITTERS);
  }

  @Test
  void requiresUnsealedTailAndAcknowledgedEventsOfKilledEmitter() {
    observeFinding(8, FindingState.CONFIRMED, "");
    killMicros = toMicros(5);
    retired = true;
    assertThat(findBrokenRules()).containsExactly(Rule.LOSSES_ARE_DECLARED);
    unsealedTail = true;
    assertThat(findBrokenRules()).isEmpty();
    ledger = new EventCounts(10, 0, 10, 1, 9, 0, 0, 0);
    assertThat(findBrokenRules()).containsExactly(Rule.LEDGER_MATCHES_CLIENTS);
  }

  @Test
  void excusesFailedRequestOnlyIfItsInstanceWasSignalledBeforeItEnded() {
    responseStatus = 0;
    killMicros = toMicros(2);
    assertThat(findBrokenRules()).contains(Rule.REQUESTS_SUCCEED);
    killMicros = toMicros(0);
    assertThat(findBrokenRules()).doesNotContain(Rule.REQUESTS_SUCCEED);
  }

  @Test
  void rejectsLeakedSecret() {
    observeFinding(8, FindingState.CONFIRMED, "");
    leaks = List.of("sandbox.log");
    assertThat(findBrokenRules()).containsExactly(Rule.SECRETS_ARE_REDACTED);
  }

  @Test
  void countsUndecidedAndRevokedWindowsAsIncomplete() {
    List<CollectorStatus.WindowSecond> seconds =
        List.of(
            new CollectorStatus.WindowSecond(RACE_SECOND + 1, 256, 0),
            new CollectorStatus.WindowSecond(RACE_SECOND + 2, 256, 0),
            new CollectorStatus.WindowSecond(RACE_SECOND + 2, 128, 128));
    WindowTimeline timeline =
        new WindowTimeline(List.of(new History.StatusSample(0, ledger, Map.of(), 256, seconds)));
    assertThat(timeline.computeCompleteShare(toMicros(0), toMicros(4))).isEqualTo(0.5);
  }

  @Test
  void requiresReportOfTimelyCheckoutDespiteLateAccountService() {
    useCheckout();
    idleArrivalMicros = toMicros(22);
    observeFinding(20, FindingState.REFUTED, "");
    assertThat(findBrokenRules()).containsExactly(Rule.TIMELY_CONFLICTS_ARE_DECIDED);
    observeFinding(30, FindingState.CONFIRMED, "");
    assertThat(findBrokenRules()).isEmpty();
  }

  @Test
  void rejectsVerdictOnCheckoutWithLateService() {
    useCheckout();
    idleEmitterService = "checkout3";
    idleArrivalMicros = toMicros(22);
    observeFinding(30, FindingState.CONFIRMED, "");
    assertThat(findBrokenRules()).containsExactly(Rule.MISSING_EVENTS_BLOCK_VERDICTS);
  }

  @Test
  void rejectsVerdictOnCheckoutWithoutTheEventsOfOneService() {
    useCheckout();
    sentAccessCount--;
    observeFinding(30, FindingState.CONFIRMED, "");
    assertThat(findBrokenRules())
        .containsExactly(Rule.MISSING_EVENTS_BLOCK_VERDICTS, Rule.LOSSES_ARE_DECLARED);
  }

  @Test
  void requiresAnomalyOfLostViewCount() {
    key = ConflictKeys.formatViewKey(0);
    observeFinding(8, FindingState.INCONCLUSIVE, "");
    assertThat(findBrokenRules()).containsExactly(Rule.TIMELY_CONFLICTS_ARE_DECIDED);
    observeFinding(9, FindingState.ANOMALY, "");
    assertThat(findBrokenRules()).isEmpty();
  }

  @Test
  void rejectsReportOfAnomalyUnlessItsOwnerDecidedIt() {
    observeAnomaly();
    shownDecision = new OutcomeDecision(OUTCOME, Decision.BUG, "write 10", Instant.EPOCH);
    observeFinding(11, FindingState.CONFIRMED, "");
    postLatestFinding("first");
    assertThat(findBrokenRules())
        .containsExactly(Rule.ONLY_PROVEN_RACES_ARE_REPORTED, Rule.ONLY_REPORTS_ARE_POSTED);
    addWrite(10, Decision.BUG, true, true);
    assertThat(findBrokenRules()).isEmpty();
  }

  @Test
  void rejectsLossOfAcknowledgedDecision() {
    observeAnomaly();
    addWrite(10, Decision.ACCEPTABLE, true, true);
    addRead(12, Decision.ACCEPTABLE, "write 10", FindingState.BENIGN);
    assertThat(findBrokenRules()).isEmpty();
    addRead(14, Decision.UNDECIDED, "", FindingState.ANOMALY);
    assertThat(findBrokenRules()).containsExactly(Rule.DECISIONS_PERSIST);
  }

  @Test
  void rejectsReturnOfReplacedDecision() {
    observeAnomaly();
    addWrite(10, Decision.ACCEPTABLE, true, true);
    addWrite(12, Decision.UNDECIDED, true, true);
    addRead(14, Decision.UNDECIDED, "", null);
    assertThat(findBrokenRules()).isEmpty();
    addRead(16, Decision.ACCEPTABLE, "write 10", null);
    assertThat(findBrokenRules()).containsExactly(Rule.DECISIONS_PERSIST);
  }

  @Test
  void acceptsUnacknowledgedDecisionOnceAtAnyLaterTime() {
    observeAnomaly();
    addWrite(10, Decision.ACCEPTABLE, true, false);
    addWrite(12, Decision.BUG, true, true);
    addRead(14, Decision.BUG, "write 12", null);
    addRead(16, Decision.ACCEPTABLE, "write 10", null);
    assertThat(findBrokenRules()).isEmpty();
    addWrite(18, Decision.BUG, true, true);
    addRead(20, Decision.ACCEPTABLE, "write 10", null);
    assertThat(findBrokenRules()).containsExactly(Rule.DECISIONS_PERSIST);
  }

  @Test
  void rejectsLossOfUnacknowledgedDecisionThatWasShown() {
    observeAnomaly();
    addWrite(10, Decision.BUG, true, true);
    addWrite(12, Decision.ACCEPTABLE, true, false);
    addRead(14, Decision.ACCEPTABLE, "write 12", null);
    addRead(16, Decision.BUG, "write 10", null);
    assertThat(findBrokenRules()).containsExactly(Rule.DECISIONS_PERSIST);
  }

  @Test
  void rejectsDelayedWriteWithARevisionThatReplacesALaterOne() {
    observeAnomaly();
    conditional = true;
    addWrite(10, Decision.ACCEPTABLE, true, false);
    addWrite(12, Decision.BUG, true, true);
    addRead(14, Decision.BUG, "write 12", null);
    assertThat(findBrokenRules()).isEmpty();
    addRead(16, Decision.ACCEPTABLE, "write 10", null);
    assertThat(findBrokenRules()).containsExactly(Rule.DECISIONS_PERSIST);
  }

  @Test
  void permitsEmptyControllersToLackOnlyEarlierDecisionsAndOnlyUntilTheRestore() {
    observeAnomaly();
    addWrite(10, Decision.BUG, true, true);
    addEmptyStart(12, 30);
    addRead(14, Decision.UNDECIDED, "", null);
    assertThat(findBrokenRules()).isEmpty();
    addRead(32, Decision.UNDECIDED, "", null);
    assertThat(findBrokenRules()).containsExactly(Rule.DECISIONS_PERSIST);
    reads.clear();
    addWrite(16, Decision.ACCEPTABLE, true, true);
    addRead(18, Decision.UNDECIDED, "", null);
    assertThat(findBrokenRules()).containsExactly(Rule.DECISIONS_PERSIST);
  }

  @Test
  void requiresReportFromBeforeAnEmptyStartAtTheEnd() {
    observeFinding(8, FindingState.CONFIRMED, "");
    addEmptyStart(12, 30);
    withdrawnReports.add(new History.Observation(toMicros(14), observations.get(0).finding()));
    assertThat(findBrokenRules()).isEmpty();
    observeFinding(20, FindingState.PENDING, "");
    assertThat(findBrokenRules()).containsExactly(Rule.REPORTS_PERSIST);
  }

  @Test
  void permitsASecondDeliveryOnlyFromEmptyControllers() {
    withOwner = true;
    addEmptyStart(12, 30);
    observeFinding(8, FindingState.CONFIRMED, "");
    postLatestFinding("first");
    observeFinding(20, FindingState.CONFIRMED, "");
    postLatestFinding("second");
    assertThat(findBrokenRules()).isEmpty();
    posts.remove(1);
    observeFinding(40, FindingState.CONFIRMED, "");
    postLatestFinding("second");
    assertThat(findBrokenRules()).containsExactly(Rule.ONLY_REPORTS_ARE_POSTED);
  }

  @Test
  void permitsAnInvalidDecisionOnlyWithARevisionDuringAnEmptyStart() {
    observeAnomaly();
    addEmptyStart(12, 30);
    conditional = true;
    addWrite(14, Decision.BUG, true, Response.INVALID);
    assertThat(findBrokenRules()).isEmpty();
    addWrite(32, Decision.BUG, true, Response.INVALID);
    assertThat(findBrokenRules()).containsExactly(Rule.DECISIONS_ARE_ACCEPTED);
    writes.clear();
    conditional = false;
    addWrite(14, Decision.BUG, true, Response.INVALID);
    assertThat(findBrokenRules()).containsExactly(Rule.DECISIONS_ARE_ACCEPTED);
  }

  @Test
  void permitsASupersededDecisionOnlyAfterOneThatMayStillApply() {
    observeAnomaly();
    conditional = true;
    addWrite(10, Decision.ACCEPTABLE, true, false);
    addWrite(14, Decision.BUG, true, Response.SUPERSEDED);
    assertThat(findBrokenRules()).isEmpty();
    addRead(12, Decision.ACCEPTABLE, "write 10", null);
    assertThat(findBrokenRules()).containsExactly(Rule.DECISIONS_ARE_ACCEPTED);
  }

  @Test
  void rejectsRunWithoutAnAcknowledgedDecision() {
    observeAnomaly();
    for (int index = 0; index <= DecisionCheck.MAX_WRITES_WITHOUT_ACKNOWLEDGMENT; index++) {
      addWrite(10 + 2 * index, Decision.ACCEPTABLE, true, false);
    }
    assertThat(findBrokenRules()).containsExactly(Rule.DECISIONS_ARE_ACCEPTED);
    addWrite(200, Decision.ACCEPTABLE, true, true);
    assertThat(findBrokenRules()).isEmpty();
  }

  @Test
  void rejectsDecisionWithReaderToken() {
    observeAnomaly();
    addWrite(10, Decision.ACCEPTABLE, false, false);
    assertThat(findBrokenRules()).isEmpty();
    addRead(12, Decision.ACCEPTABLE, "write 10", null);
    assertThat(findBrokenRules())
        .containsExactly(Rule.DECISIONS_PERSIST, Rule.DECISIONS_NEED_THE_ADMIN_TOKEN);
    reads.clear();
    addWrite(14, Decision.ACCEPTABLE, false, true);
    assertThat(findBrokenRules()).containsExactly(Rule.DECISIONS_NEED_THE_ADMIN_TOKEN);
  }

  @Test
  void rejectsStateThatContradictsItsDecision() {
    observeAnomaly();
    addWrite(10, Decision.BUG, true, true);
    addRead(12, Decision.BUG, "write 10", FindingState.ANOMALY);
    assertThat(findBrokenRules()).containsExactly(Rule.ANOMALIES_FOLLOW_DECISIONS);
  }

  @Test
  void rejectsMissingAnomaly() {
    observeAnomaly();
    reads.add(
        new OwnerHistory.Read(
            OwnerHistory.Read.Source.MISSING_FINDING,
            OUTCOME.getId(),
            Decision.UNDECIDED,
            "",
            null,
            toMicros(12),
            toMicros(13)));
    assertThat(findBrokenRules()).containsExactly(Rule.ANOMALIES_FOLLOW_DECISIONS);
  }

  @Test
  void requiresOneDeliveryOfEachReport() {
    withOwner = true;
    observeFinding(8, FindingState.CONFIRMED, "");
    assertThat(findBrokenRules()).containsExactly(Rule.REPORTS_ARE_POSTED);
    postLatestFinding("first");
    postLatestFinding("first");
    assertThat(findBrokenRules()).isEmpty();
    postLatestFinding("second");
    assertThat(findBrokenRules()).containsExactly(Rule.ONLY_REPORTS_ARE_POSTED);
  }

  @Test
  void rejectsPostOfAnomaly() {
    observeAnomaly();
    postLatestFinding("first");
    assertThat(findBrokenRules()).containsExactly(Rule.ONLY_REPORTS_ARE_POSTED);
  }

  private void addEmptyStart(int startSecond, int endSecond) {
    long endMicros = toMicros(endSecond);
    faults.add(
        new History.Fault(
            History.Fault.EMPTY_START, "", toMicros(startSecond), endMicros, endMicros, true));
  }

  private void useCheckout() {
    service = "checkout0";
    depth = 15;
    sentAccessCount += 2 * depth;
  }

  private void observeAnomaly() {
    withOwner = true;
    key = ConflictKeys.formatViewKey(0);
    observeFinding(8, FindingState.ANOMALY, "");
  }

  private void addWrite(int second, Decision decision, boolean authorized, boolean acknowledged) {
    addWrite(
        second,
        decision,
        authorized,
        acknowledged ? Response.ACKNOWLEDGED : Response.UNACKNOWLEDGED);
  }

  private void addWrite(int second, Decision decision, boolean authorized, Response response) {
    writes.add(
        new OwnerHistory.Write(
            OUTCOME.getId(),
            decision,
            "write " + second,
            authorized,
            conditional,
            toMicros(second),
            toMicros(second + 1),
            response));
  }

  private void addRead(int second, Decision decision, String reason, @Nullable FindingState state) {
    reads.add(
        new OwnerHistory.Read(
            state == null
                ? OwnerHistory.Read.Source.DECISION_LIST
                : OwnerHistory.Read.Source.FINDING,
            OUTCOME.getId(),
            decision,
            reason,
            state,
            toMicros(second),
            toMicros(second + 1)));
  }

  private void postLatestFinding(String deliveryId) {
    History.Observation latest = observations.get(observations.size() - 1);
    posts.add(new OwnerHistory.Post(latest.micros(), latest.finding(), deliveryId));
  }

  private void observeFinding(int delaySeconds, FindingState state, String reason) {
    observations.add(
        new History.Observation(
            toMicros(delaySeconds),
            new Finding(
                "rp-1",
                state,
                reason,
                null,
                null,
                null,
                "",
                List.of(key),
                List.of(),
                List.of(),
                1,
                Instant.EPOCH,
                null,
                null,
                OUTCOME.getId(),
                shownDecision,
                List.of())));
  }

  private List<Rule> findBrokenRules() {
    BatchHeader header =
        new BatchHeader(
            BATCH_ID,
            10,
            0,
            toMicros(4),
            new Seal(toMicros(4), List.of(), false),
            List.of(),
            new EmitterLedger(10, 0, 10, 0, 0, 0),
            List.of());
    History.SentBatch batch =
        new History.SentBatch(
            header,
            new Origin(7, service, INSTANCE_ID, "build"),
            500,
            List.of(new History.SecondCount(RACE_SECOND, 10)),
            Collections.nCopies(sentAccessCount, new History.KeyAccess(key, toMicros(0))),
            toMicros(4),
            arrivalMicros,
            arrivalMicros);
    History.StatusSample sample =
        new History.StatusSample(
            toMicros(400),
            ledger,
            Map.of(
                EmitterStatus.formatId(7),
                new History.EmitterSample(ledger, retired, unsealedTail)),
            256,
            windows);
    History history =
        new History(
            faults,
            List.of(batch, createIdleBatch()),
            List.of(new History.Emission(7, new History.SecondCount(RACE_SECOND, emittedCount))),
            List.of(
                new History.Conflict(
                    kind, key, toMicros(0), toMicros(1), Duration.ofMinutes(5), false, depth)),
            List.of(
                new History.Request(
                    INSTANCE_ID, "/read", toMicros(0), toMicros(1), responseStatus)),
            observations,
            observations.stream()
                .skip(Math.max(0, observations.size() - 1))
                .map(History.Observation::finding)
                .toList(),
            List.of(
                new History.StatusSample(
                    0,
                    EventCounts.ZERO,
                    Map.of(
                        EmitterStatus.formatId(8),
                        new History.EmitterSample(EventCounts.ZERO, false, false)),
                    256,
                    List.of()),
                sample),
            List.of(new History.CopyCount(BATCH_ID, diskCount)),
            List.of(new History.Rerun("rp-1", rerunExitStatus, 4, 0)),
            List.of(new History.Lifetime(INSTANCE_ID, 0, 0, killMicros, killMicros)),
            leaks,
            withdrawnReports,
            rosterErrors,
            withOwner ? new OwnerHistory(writes, reads, posts) : null);
    return PromiseChecker.findViolations(Json.decodeValue(Json.encodeValue(history), History.class))
        .stream()
        .map(Violation::rule)
        .distinct()
        .toList();
  }

  private static long toMicros(int secondsAfterRace) {
    return (RACE_SECOND + secondsAfterRace) * Micros.SECOND;
  }

  /** Returns the seal of a second emitter, which takes no part in the race. */
  private History.SentBatch createIdleBatch() {
    BatchHeader header =
        new BatchHeader(
            new BatchId(8, 0),
            0,
            0,
            toMicros(4),
            new Seal(toMicros(4), List.of(), false),
            List.of(),
            new EmitterLedger(0, 0, 0, 0, 0, 0),
            List.of());
    return new History.SentBatch(
        header,
        new Origin(8, idleEmitterService, "idle", "build"),
        50,
        List.of(),
        List.of(),
        toMicros(4),
        idleArrivalMicros,
        idleArrivalMicros);
  }
}
