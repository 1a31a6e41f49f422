package io.raceproof.replay.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.cluster.CollectorDirectory;
import io.raceproof.protocol.cluster.ExampleSource;
import io.raceproof.protocol.cluster.LaterCalls;
import io.raceproof.protocol.cluster.LogRange;
import io.raceproof.protocol.cluster.MissingEvents;
import io.raceproof.protocol.cluster.ReplayInputs;
import io.raceproof.protocol.cluster.ReplayJob;
import io.raceproof.protocol.cluster.ReplayQueue;
import io.raceproof.protocol.cluster.ServiceLoss;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.MessageLink;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.finding.Assessment;
import io.raceproof.protocol.finding.Certificate;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.finding.ProofKind;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.KeyTemplate;
import io.raceproof.protocol.witness.OperationQuery;
import io.raceproof.protocol.witness.ReaderSite;
import io.raceproof.protocol.witness.WriterSites;
import io.raceproof.replay.plan.Events;
import io.raceproof.replay.plan.TraceBuilder;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A race on the key {@code item:1002} ends at time 0, and its proof is witnessed. */
class RepairingWritesTest implements CollectorDirectory, ExampleSource, ReplayQueue {
  private static final long SECOND = 1_000_000;
  private static final String KEY = "item:1002";
  private static final Declarations DECLARATIONS =
      new Declarations(List.of(), List.of(), List.of(), Duration.ofSeconds(60));

  private final List<Trace> exampleTraces = new ArrayList<>();
  private final List<Event> loggedEvents = new ArrayList<>();
  private final CollectorReaders examples = new CollectorReaders(this, Runnable::run);
  private List<LaterCalls> known = List.of();
  private long nowMicros = 2 * SECOND;

  /** The time through which the writers' service has sent its events, and that of a lost one. */
  private LongSupplier sealedMicros = () -> nowMicros;

  private long lostMicros = Long.MIN_VALUE;
  private long lastTraceId = 100;

  /** The commands of two requests, which alternate. */
  enum Race {
    LOST_WRITE(
        "GET item:1002 -> 100; SET item:1002 130 -> OK; RPUSH entries:1002 30 -> 1",
        "GET item:1002 -> 100; SET item:1002 150 -> OK; RPUSH entries:1002 50 -> 2"),
    STALE_FOR_GOOD(
        "GET source:1002 -> 100; GET other:1 -> 1; SET item:1002 100 -> OK",
        "SET source:1002 150 -> OK; DEL item:1002 -> 0"),
    OVERSELL(
        "GET item:1002 -> 1; DECR item:1002 -> 0; SET outbox:1 a -> OK",
        "GET item:1002 -> 1; DECR item:1002 -> -1; SET outbox:2 b -> OK");

    private final String first;
    private final String second;

    Race(String first, String second) {
      this.first = first;
      this.second = second;
    }
  }

  @ParameterizedTest
  @CsvSource({
    "STALE_FOR_GOOD, consumer, DEL item:ID -> 1, true",
    "STALE_FOR_GOOD, consumer, SET item:ID 150 -> OK, true",
    "STALE_FOR_GOOD, consumer, SET item:ID 100 -> OK, false",
    "STALE_FOR_GOOD, request, DEL item:ID -> 1, true",
    "STALE_FOR_GOOD, request, SET source:ID 170 -> OK; DEL item:ID -> 1, false",
    "STALE_FOR_GOOD, consumer, EXPIRE item:ID 9000 -> 1, false",
    "LOST_WRITE, consumer, SET item:ID 180 -> OK, true",
    "LOST_WRITE, sweep, LRANGE entries:ID 0 -1 -> [30 50]; SET item:ID 180 -> OK, true",
    "LOST_WRITE, consumer, GET item:ID -> 150; LRANGE entries:ID 0 -1 -> [30 50]; SET item:ID 180 -> OK, true",
    "LOST_WRITE, consumer, GET item:ID -> 150; SET item:ID 180 -> OK, false",
    "LOST_WRITE, consumer, INCRBY item:ID 30 -> 180, false",
    "LOST_WRITE, consumer, DEL item:ID -> 1, false",
    "LOST_WRITE, request, SET item:ID 7 -> OK, false",
    "OVERSELL, consumer, INCR item:ID -> 0, true",
    "OVERSELL, request, INCR item:ID -> 0, true",
    "OVERSELL, request, GET item:ID -> -1; SET item:ID 0 -> OK, true",
    "OVERSELL, request, INCRBY item:ID 50 -> 49, false",
    "OVERSELL, request, DECR item:ID -> -2, false",
    "OVERSELL, request, DEL outbox:7 -> 1; GET outbox:8 -> a; SET item:ID 0 -> OK, true",
    "OVERSELL, request, GET outbox:8 -> a; SET item:ID -1 -> OK, false",
    "OVERSELL, request, GET outbox:8 -> a; SET item:ID 49 -> OK, false",
    "OVERSELL, consumer, SET item:ID 0 -> OK, false"
  })
  void onlyAWriteThatMayUndoTheHarmOffsetsIt(
      Race race, String trigger, String commands, boolean offset) throws Exception {
    addExample(trigger, commands);
    addLoggedWrite(trigger, commands, "1002", 3 * SECOND);

    Assessment assessment = awaitAssessment(race);

    assertThat(assessment.offset()).isEqualTo(offset);
    assertThat(assessment.isWitnessed()).isEqualTo(!offset);
  }

  @ParameterizedTest
  @CsvSource({
    "1002, 59000000, true",
    "1002, 61000000, false",
    "1002, 110, false",
    "1003, 3000000, false"
  })
  void repairMustFollowTheRaceOnItsKeyWithinMaxStaleness(String id, long micros, boolean offset)
      throws Exception {
    addExample("consumer", "DEL item:ID -> 1");
    addLoggedWrite("consumer", "DEL item:ID -> 1", id, micros);

    assertThat(awaitAssessment(Race.STALE_FOR_GOOD).isWitnessed()).isEqualTo(!offset);
  }

  @ParameterizedTest
  @CsvSource({"consumer, 62", "sweep, 62", "request, 7"})
  void reportWaitsForAPossibleRepair(String trigger, long seconds) throws IOException {
    assertThat(testVerdict(Race.STALE_FOR_GOOD).delay()).isZero();
    addExample(trigger, "DEL item:ID -> 1");

    assertThat(testVerdict(Race.STALE_FOR_GOOD).delay()).hasSeconds(seconds);
  }

  @Test
  void reportWaitsForTheFirstCompensationBehindARelay() throws Exception {
    addExample("job", "GET outbox:7 -> a; RPUSH orders a -> 1");
    addLoggedWrite("consumer", "INCR item:ID -> 0", "1002", 30 * SECOND);
    RepairingWrites.Result first = testVerdict(Race.OVERSELL);
    addExample("consumer", "INCR item:ID -> 0");

    Verdict verdict = createGate(Race.OVERSELL).awaitVerdict(first, this::advanceClock);

    assertThat(getAssessment(verdict).offset()).isTrue();
  }

  @Test
  void reportBeforeMaxStalenessIsReplayedAgain() throws Exception {
    addExample("request", "INCR item:ID -> 0");
    ReaderSite site = listExamples(List.of(WriterSites.createQueryKey(getKey()))).get(0).site();

    assertThat(awaitAssessment(Race.OVERSELL).isWitnessed()).isTrue();
    assertThat(examples.getConsultedReaders().lacksSite(site)).isTrue();

    nowMicros = 70 * SECOND;
    assertThat(awaitAssessment(Race.OVERSELL).isWitnessed()).isTrue();
    assertThat(examples.getConsultedReaders().lacksSite(site)).isFalse();
  }

  @Test
  void expiredLogIsNoEvidenceThatTheHarmLasted() throws Exception {
    nowMicros = 200 * SECOND;
    assertThat(awaitAssessment(Race.STALE_FOR_GOOD).isWitnessed()).isTrue();
    addExample("consumer", "DEL item:ID -> 1");

    Assessment assessment = awaitAssessment(Race.STALE_FOR_GOOD);

    assertThat(assessment.unwitnessedReason()).endsWith(RepairingWrites.GAP_REASON);
    assertThat(assessment.offset()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"true, false, false", "false, false, true", "false, true, false"})
  void leadersSearchOutlivesTheLog(boolean repaired, boolean lost, boolean witnessed)
      throws Exception {
    addExample("consumer", "DEL item:ID -> 1");
    if (repaired) {
      addLoggedWrite("consumer", "DEL item:ID -> 1", "1002", 3 * SECOND);
    }
    nowMicros = 65 * SECOND;
    known =
        new LaterWriteSearch(this, createCandidate(Race.STALE_FOR_GOOD), DECLARATIONS)
            .addResults(
                List.of(),
                new WriterCache(this, Runnable::run),
                List.of(),
                /* complete= */ true,
                lost
                    ? List.of(new ServiceLoss("shop", SECOND, SECOND, Set.of(), List.of()))
                    : List.of());
    nowMicros = 3600 * SECOND;

    Assessment assessment = awaitAssessment(Race.STALE_FOR_GOOD);

    assertThat(assessment.offset()).isEqualTo(repaired);
    assertThat(assessment.isWitnessed()).isEqualTo(witnessed);
  }

  @Test
  void truncatedSearchNamesTheNumberOfWritesAsItsReason() throws Exception {
    addExample("request", "INCRBY item:ID 50 -> 49");
    for (int index = 0; index < 40; index++) {
      addLoggedWrite("request", "INCRBY item:ID 50 -> 49", "1002", SECOND + index * 1000L);
    }

    assertThat(awaitAssessment(Race.OVERSELL).unwitnessedReason()).contains("too many to search");
  }

  @ParameterizedTest
  @CsvSource({"2, 3, true", "2, 30, false", "70, 30, true", "70, 61, false"})
  void lostEventsOfAWriterOffsetTheProofOfTheirTime(
      long nowSeconds, long lostSecond, boolean offset) throws Exception {
    nowMicros = nowSeconds * SECOND;
    lostMicros = lostSecond * SECOND;
    assertThat(awaitAssessment(Race.OVERSELL).isWitnessed()).isTrue();
    nowMicros = nowSeconds * SECOND;
    addExample("request", "INCR item:ID -> 0");

    Assessment assessment = awaitAssessment(Race.OVERSELL);

    assertThat(assessment.offset()).isEqualTo(offset);
    assertThat(assessment.isWitnessed()).isEqualTo(!offset);
  }

  @ParameterizedTest
  @CsvSource({
    "request, 30, true",
    "request, 90, false",
    "consumer, 80, true",
    "consumer, 95, false"
  })
  void reportWaitsForTheBatchesOfASilentWriter(String trigger, long resumeSecond, boolean witnessed)
      throws Exception {
    addExample(trigger, "INCR item:ID -> 0");
    sealedMicros = () -> nowMicros < resumeSecond * SECOND ? SECOND : nowMicros;

    Assessment assessment = awaitAssessment(Race.OVERSELL);

    assertThat(assessment.isWitnessed()).isEqualTo(witnessed);
    assertThat(assessment.offset()).isEqualTo(!witnessed);
  }

  private void addExample(String trigger, String commands) {
    exampleTraces.add(createWriter(trigger, commands, "1001", -9 * SECOND));
  }

  private void addLoggedWrite(String trigger, String commands, String id, long micros) {
    loggedEvents.addAll(createWriter(trigger, commands, id, micros).events());
  }

  private Trace createWriter(String trigger, String commands, String id, long micros) {
    TraceBuilder builder =
        new TraceBuilder(++lastTraceId, micros, micros + 100)
            .setExchange(trigger.equals("sweep") ? "/all" : "/items/" + id, "ok");
    if (trigger.equals("consumer")) {
      builder.setMessage(builder.getLastEvent().operation(), new MessageLink(lastTraceId, 0));
    }
    List<Event> events = new ArrayList<>();
    for (Event event : addCommands(builder, commands.replace("ID", id), micros).build().events()) {
      Operation operation =
          trigger.equals("job") && events.isEmpty()
              ? new Operation(Protocol.JOB, "relay", Bytes.EMPTY, Bytes.EMPTY, Completion.REPLIED)
              : event.operation();
      events.add(
          new Event(
              event.kind(),
              event.origin(),
              Site.of("shop", trigger, List.of()),
              event.position(),
              event.task(),
              operation,
              event.accesses(),
              event.messages()));
    }
    return new Trace(lastTraceId, events);
  }

  private static TraceBuilder addCommands(TraceBuilder builder, String commands, long startMicros) {
    long micros = startMicros;
    for (String command : commands.split("; ", -1)) {
      builder.addRedis(micros, command);
      micros += 20;
    }
    return builder;
  }

  private static Candidate createCandidate(Race race) {
    return TraceBuilder.createCandidate(
        addCommands(new TraceBuilder(11, 0, 900), race.first, 100),
        addCommands(new TraceBuilder(12, 0, 900), race.second, 110));
  }

  private static Resource getKey() {
    return createCandidate(Race.OVERSELL)
        .traces()
        .get(0)
        .events()
        .get(1)
        .accesses()
        .get(0)
        .resource();
  }

  private RepairingWrites createGate(Race race) {
    return new RepairingWrites(this, this, examples, known, createCandidate(race));
  }

  private RepairingWrites.Result testVerdict(Race race) throws IOException {
    return createGate(race).testVerdict(new Verdict.Reproduced(createProof(race)));
  }

  private Assessment awaitAssessment(Race race) throws IOException, InterruptedException {
    return getAssessment(createGate(race).awaitVerdict(testVerdict(race), this::advanceClock));
  }

  private void advanceClock(long millis) {
    nowMicros += millis * 1000;
  }

  private static Assessment getAssessment(Verdict verdict) {
    return Objects.requireNonNull(((Verdict.Reproduced) verdict).proof().assessment());
  }

  private static Proof createProof(Race race) {
    ProofKind kind = ProofKind.valueOf(race.name());
    return WitnessedProofs.createProof(
        DECLARATIONS,
        createCandidate(race).traces().stream().flatMap(trace -> trace.events().stream()).toList(),
        kind,
        new Certificate.Claim(
            kind, new Certificate.Difference(Certificate.Difference.Kind.KEY, KEY, ""), List.of()));
  }

  @Override
  public MissingEvents getMissingEvents(long fromMicros, long throughMicros) {
    return new MissingEvents(
        lostMicros >= fromMicros && lostMicros <= throughMicros ? Set.of("shop") : Set.of("other"),
        sealedMicros.getAsLong() < throughMicros ? Set.of("shop") : Set.of("other"));
  }

  @Override
  public ReplayJob leaseJob(String workerId, Set<String> warmServices) {
    throw new UnsupportedOperationException();
  }

  @Override
  public LeaseStatus renewLease(String workerId, long jobId) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void completeJob(String workerId, long jobId, Verdict verdict, ReplayInputs inputs) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Map<String, ExampleSource> listExampleSources() {
    return Map.of("collector", this);
  }

  @Override
  public List<Example> listExamples(List<Resource> keys) {
    return exampleTraces.stream()
        .flatMap(RepairingWritesTest::streamExamples)
        .filter(example -> example.site().usesAny(keys))
        .toList();
  }

  private static Stream<Example> streamExamples(Trace trace) {
    boolean job = trace.events().get(0).operation().protocol() == Protocol.JOB;
    return trace.events().stream()
        .flatMap(event -> event.accesses().stream())
        .filter(access -> job || access.type().isWrite())
        .map(
            access ->
                new ReaderSite(
                    trace.traceId(),
                    access.resource().store(),
                    KeyTemplate.ofKey(access.resource().key(), word -> false),
                    2))
        .map(
            site ->
                new Example(
                    job ? site : WriterSites.createSite(site.id(), site.store(), site.keys(), 0),
                    trace.traceId(),
                    0,
                    0));
  }

  @Override
  public List<Trace> readTraces(long traceId) {
    return exampleTraces.stream().filter(trace -> trace.traceId() == traceId).toList();
  }

  @Override
  public LogRange readLogRange() {
    return new LogRange(nowMicros - 105 * SECOND, nowMicros);
  }

  @Override
  public List<Event> findOperations(OperationQuery query, long nearMicros) {
    return loggedEvents.stream()
        .filter(query::matches)
        .filter(event -> event.position().startMicros() < Math.min(nearMicros, nowMicros))
        .filter(event -> event.position().startMicros() > readLogRange().deletedThroughMicros())
        .sorted(Events.BY_START.reversed())
        .limit(MAX_EVENT_COUNT)
        .toList();
  }
}
