package io.raceproof.collector.candidate;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.analysis.window.Coverage;
import io.raceproof.analysis.window.WindowView;
import io.raceproof.collector.CollectorSettings;
import io.raceproof.collector.lookup.LookupResult;
import io.raceproof.collector.lookup.Lookups;
import io.raceproof.collector.peer.LookupKey;
import io.raceproof.collector.platform.Platform;
import io.raceproof.collector.platform.Scheduler;
import io.raceproof.collector.platform.Worker;
import io.raceproof.collector.simulation.TraceBuilder;
import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.cluster.CandidateSink;
import io.raceproof.protocol.cluster.OfferDecision;
import io.raceproof.protocol.cluster.PackedCandidate;
import io.raceproof.protocol.cluster.ServicePatterns;
import io.raceproof.protocol.cluster.WitnessOffer;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.DestinationIds;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.MessageLink;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.WorkMarker;
import io.raceproof.protocol.json.CompressedJson;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.MissingEvidence;
import io.raceproof.protocol.witness.Signature;
import io.raceproof.protocol.witness.Witness;
import io.raceproof.testsupport.KnownBug;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Assemblies that wait for windows, events or the controller. */
class WaitingAssemblyTest implements Scheduler, Lookups, Worker, CandidateSink {
  private static final long SECOND = 1_000_000;
  private static final long START_MICROS = 10 * SECOND;
  private static final long DELIVERY_TRACE_ID = 1_000_000;
  private static final List<MessageLink> MESSAGE = List.of(new MessageLink(77, 0));
  private static final Origin ORIGIN = new Origin(1, "inventory", "pod", "build");

  private final TreeMap<Long, List<Runnable>> tasks = new TreeMap<>();
  private final List<PackedCandidate> stored = new ArrayList<>();
  private final List<PackedCandidate> speculative = new ArrayList<>();
  private final List<Integer> offerCounts = new ArrayList<>();
  private final ConsumerDirectory consumers = new ConsumerDirectory();
  private final List<Event> deliveries = new ArrayList<>();
  private long nowMicros = START_MICROS + 3 * SECOND;
  private LongFunction<List<Event>> traces = traceId -> List.of(createEntry(traceId));
  private int traceLookupCount;
  private int attemptCount;
  private boolean expedited;
  private boolean diskFull;
  private boolean rejectsTraces;
  private final CandidateAssembler assembler =
      new CandidateAssembler(
          new Platform(this, name -> this, null, null, null, this),
          this,
          () -> new WindowView(new Coverage(0, (nowMicros / SECOND - 1) * SECOND, List.of()), 0),
          (offer, missing) -> {},
          gap -> {});

  @Test
  void assembliesInOpenWindowsLeaveTheLimitToOthers() {
    for (int traceId = 1; traceId <= 400; traceId++) {
      addAssembly(traceId, 1000 * SECOND);
    }
    runFor(SECOND);

    assertThat(assembler.getJobCount()).isZero();
    assertThat(assembler.streamBackloggedOffers()).isEmpty();
  }

  @Test
  @KnownBug("unknown-consumer")
  void laggingConsumerThatHasNeverHadAMessageIsAwaitedOrAnOmission() {

    addPublishingAssembly(1, Protocol.KAFKA, "orders");
    runFor(20 * SECOND);
    addDelivery("worker");

    runFor(60 * SECOND);

    assertThat(getStoredCandidate())
        .matches(candidate -> candidate.traces().size() == 2 || !candidate.omissions().isEmpty());
  }

  @Test
  void onlyTheFirstOfferOfAStaleCheckIsSentBeforeItsBatchIsDue() {
    CandidatePipeline pipeline =
        new CandidatePipeline(
            new Platform(this, name -> this, null, null, null, this),
            CollectorSettings.DEFAULT,
            this,
            () -> new WindowView(new Coverage(0, START_MICROS + 2 * SECOND, List.of()), 0),
            witness -> false,
            gap -> {});
    for (int tick = 0; tick < 8; tick++) {
      pipeline.addWitness(
          createWitness(tick, START_MICROS, tick == 7 ? Anomaly.OVERWRITTEN_READ : Anomaly.NONE));
      pipeline.advanceWitnesses(0);
      runFor(SECOND / 10);
    }

    assertThat(offerCounts).containsExactly(1, 5, 2);
  }

  @Test
  void waitForADeliveryFetchesTheTraceAtItsStartAndItsEnd() {
    traces =
        traceId ->
            List.of(
                createEntry(traceId),
                createCommand(traceId, 1, START_MICROS, List.of(new MessageLink(77, 0))));
    addAssembly(1, START_MICROS);
    runFor(10 * SECOND);

    assertThat(stored).singleElement().matches(packed -> packed.missingEvidence().isEmpty());
    assertThat(traceLookupCount).isEqualTo(2);
  }

  @Test
  void candidateWaitsForAKnownConsumerThatLags() {
    declareConsumers("tasks:1", "worker", "spare-worker");
    addPublishingAssembly(1, Protocol.REDIS, "tasks:2");
    runFor(40 * SECOND);
    assertThat(stored).isEmpty();
    assertThat(assembler.getJobCount()).isZero();
    assertThat(assembler.streamBackloggedOffers()).hasSize(1);

    addDelivery("worker");
    runFor(8 * SECOND);

    assertThat(getStoredCandidate().traces()).hasSize(2);
    assertThat(getStoredCandidate().omissions()).isEmpty();
  }

  @Test
  void candidateWaitsForEachServiceThatConsumesATopic() {
    declareConsumers("orders", "mailer", "worker");
    addPublishingAssembly(1, Protocol.KAFKA, "orders");
    addDelivery("mailer");
    runFor(20 * SECOND);
    assertThat(stored).isEmpty();

    addDelivery("worker");
    runFor(8 * SECOND);

    assertThat(getStoredCandidate().traces()).hasSize(3);
    assertThat(getStoredCandidate().omissions()).isEmpty();
  }

  @Test
  @KnownBug("second-group")
  void candidateWaitsForASecondGroupOfOneService() {
    declareConsumers("orders", "worker", "worker");
    addPublishingAssembly(1, Protocol.KAFKA, "orders");
    addDelivery("worker");
    runFor(20 * SECOND);

    addDelivery("worker");
    runFor(8 * SECOND);

    assertThat(getStoredCandidate().traces()).hasSize(3);
  }

  @Test
  void appendToAnotherKeyIsAwaitedNoLonger() {
    declareConsumers("tasks", "worker");
    addPublishingAssembly(1, Protocol.REDIS, "audit");
    runFor(5 * SECOND);

    assertThat(getStoredCandidate().omissions()).isEmpty();
  }

  @Test
  void newAnomalyIsSentAheadOnceWhileAnUnknownConsumerIsAwaited() {
    expedited = true;
    addPublishingAssembly(1, Protocol.REDIS, "audit");

    runFor(SECOND);
    assertThat(speculative).hasSize(1);
    assertThat(stored).isEmpty();
    runFor(5 * SECOND);

    assertThat(speculative).isEqualTo(stored);
  }

  @Test
  void deliveryDuringTheWaitChangesTheFinalCandidate() {
    expedited = true;
    addPublishingAssembly(1, Protocol.REDIS, "tasks");
    runFor(SECOND);

    addDelivery("worker");
    runFor(8 * SECOND);

    assertThat(getStoredCandidate().traces()).hasSize(2);
    assertThat(speculative).singleElement().isNotEqualTo(stored.get(0));
  }

  @Test
  void candidateOfAKnownConsumerIsNotSentAhead() {
    expedited = true;
    declareConsumers("tasks", "worker");
    addPublishingAssembly(1, Protocol.REDIS, "tasks");

    runFor(40 * SECOND);

    assertThat(speculative).isEmpty();
  }

  @Test
  void deliveryThatNeverComesIsAnOmission() {
    declareConsumers("tasks", "worker");
    addPublishingAssembly(1, Protocol.REDIS, "tasks");
    runFor((CollectorSettings.DEFAULT.horizon().toSeconds() + 10) * SECOND);

    assertThat(getStoredCandidate().omissions()).singleElement().asString().contains("worker");
    assertThat(traceLookupCount).isEqualTo(2);
  }

  @Test
  void waitsForALaggingConsumerPastTheirLimitAreIncomplete() {
    declareConsumers("tasks", "worker");
    for (int traceId = 1; traceId <= 1100; traceId++) {
      addPublishingAssembly(traceId, Protocol.REDIS, "tasks");
    }
    runFor(30 * SECOND);

    assertThat(stored).hasSize(1100 - 1024).noneMatch(packed -> packed.missingEvidence().isEmpty());
    assertThat(assembler.getJobCount()).isZero();
  }

  @Test
  void candidateWaitsForTheWorkThatOutlivesItsEntry() {
    List<Event> events = new ArrayList<>(List.of(createEntry(1), createMarker(WorkMarker.BEGIN)));
    traces = traceId -> events;
    addAssembly(1, START_MICROS);
    runFor(20 * SECOND);
    assertThat(stored).isEmpty();

    events.add(createCommand(1, 1, nowMicros, List.of()));
    events.add(createMarker(WorkMarker.END));
    runFor(8 * SECOND);

    assertThat(getStoredCandidate().traces().get(0).events())
        .map(Event::kind)
        .containsExactly(EventKind.ENTRY, EventKind.COMMAND);
    assertThat(getStoredCandidate().omissions()).isEmpty();
  }

  @Test
  void workThatNeverEndsIsAnOmission() {
    traces = traceId -> List.of(createEntry(1), createMarker(WorkMarker.BEGIN));
    addAssembly(1, START_MICROS);
    runFor((CollectorSettings.DEFAULT.horizon().toSeconds() + 10) * SECOND);

    assertThat(getStoredCandidate().omissions()).hasSize(1);
  }

  @Test
  void requestThatGoesOnPastTheHorizonIsIncomplete() {
    traces =
        traceId -> List.of(createCommand(traceId, (int) (nowMicros / 1000), nowMicros, List.of()));
    addAssembly(1, START_MICROS);
    runFor((CollectorSettings.DEFAULT.horizon().toSeconds() + 10) * SECOND);

    assertThat(stored).singleElement().matches(packed -> !packed.missingEvidence().isEmpty());
  }

  @Test
  void failingSubmissionsBackOffAndReleaseAHalfFullLog() {
    diskFull = true;
    for (int traceId = 1; traceId <= 100; traceId++) {
      addAssembly(traceId, START_MICROS);
    }
    runFor(400 * SECOND);
    assertThat(attemptCount).isBetween(100, 210);
    assembler.expirePins(/* logHalfFull= */ false);
    assertThat(assembler.getEarliestPinnedMicros()).isLessThanOrEqualTo(START_MICROS);

    assembler.expirePins(/* logHalfFull= */ true);
    assertThat(assembler.getEarliestPinnedMicros()).isEqualTo(Long.MAX_VALUE);

    diskFull = false;
    runFor(5 * SECOND);
    assertThat(stored).hasSize(100).allMatch(packed -> packed.missingEvidence().isEmpty());
  }

  @Test
  void rejectedCandidateBecomesIncomplete() {
    rejectsTraces = true;
    addAssembly(1, START_MICROS);
    runFor(SECOND);

    assertThat(stored)
        .flatMap(PackedCandidate::missingEvidence)
        .map(MissingEvidence::detail)
        .singleElement()
        .asString()
        .contains("could not be stored");
  }

  private Candidate getStoredCandidate() {
    assertThat(stored).singleElement().matches(packed -> packed.missingEvidence().isEmpty());
    return CompressedJson.decodeValue(stored.get(0).compressed().unwrap(), Candidate.class);
  }

  private void declareConsumers(String destination, String... services) {
    Set<Long> ids = Set.of(DestinationIds.hashDestination(destination));
    consumers.setConsumers(
        Stream.of(services).map(service -> new ServicePatterns(service, ids)).toList());
  }

  private void addPublishingAssembly(long traceId, Protocol protocol, String destination) {
    traces =
        id ->
            List.of(
                createEntry(id),
                new TraceBuilder(id, START_MICROS, "reserve")
                    .createEvent(
                        EventKind.COMMAND,
                        new TraceBuilder.Step(ORIGIN, Label.of(1), START_MICROS, START_MICROS),
                        Bytes.EMPTY,
                        List.of(
                            Access.of(TraceBuilder.getResource(destination), AccessType.APPEND)),
                        MESSAGE)
                    .withOperation(
                        new Operation(protocol, "", Bytes.EMPTY, Bytes.EMPTY, Completion.REPLIED)));
    addAssembly(traceId, START_MICROS);
  }

  private void addDelivery(String service) {
    Origin origin = new Origin(2 + deliveries.size(), service, "pod", "build");
    deliveries.add(
        new TraceBuilder(DELIVERY_TRACE_ID + deliveries.size(), nowMicros, "consume")
            .createEvent(
                EventKind.ENTRY,
                new TraceBuilder.Step(origin, Label.of(0), nowMicros, nowMicros),
                Bytes.EMPTY,
                List.of(),
                MESSAGE));
  }

  private static Witness createWitness(long traceId, long micros, Anomaly anomaly) {
    EventId access = new EventId(traceId, StepPath.of(1));
    return new Witness(
        Signature.of(1, 1, 2), traceId, anomaly, 0, access, access, List.of(), micros, micros);
  }

  private void addAssembly(long traceId, long micros) {
    Witness witness = createWitness(traceId, micros, Anomaly.NONE);
    CandidateAssembly assembly =
        new CandidateAssembly(
            new WitnessOffer(witness, true, 1), CollectorSettings.DEFAULT, consumers);
    if (expedited) {
      assembler.addExpeditedAssembly(assembly, 0);
    } else {
      assembler.addAssembly(assembly, 0);
    }
  }

  private Event createMarker(WorkMarker marker) {
    boolean begins = marker == WorkMarker.BEGIN;
    long micros = begins ? START_MICROS : nowMicros;
    return new TraceBuilder(1, START_MICROS, "reserve")
        .createMessage(
            EventKind.VALUES,
            new TraceBuilder.Step(ORIGIN, Label.of(9, begins ? 1 : 2), micros, micros))
        .withOperation(marker.toOperation());
  }

  private static Event createEntry(long traceId) {
    return new TraceBuilder(traceId, START_MICROS, "reserve")
        .createMessage(
            EventKind.ENTRY,
            new TraceBuilder.Step(ORIGIN, Label.of(0), START_MICROS, START_MICROS));
  }

  private static Event createCommand(long traceId, int step, long micros, List<MessageLink> links) {
    return new TraceBuilder(traceId, START_MICROS, "reserve")
        .createEvent(
            EventKind.COMMAND,
            new TraceBuilder.Step(ORIGIN, Label.of(step), micros, micros),
            Bytes.EMPTY,
            List.of(),
            links);
  }

  private void runFor(long durationMicros) {
    for (long endMicros = nowMicros + durationMicros; nowMicros < endMicros; ) {
      assembler.startLookups();
      while (!tasks.isEmpty() && tasks.firstKey() <= nowMicros) {
        tasks.pollFirstEntry().getValue().forEach(Runnable::run);
      }
      nowMicros += SECOND / 10;
    }
  }

  @Override
  public void startLookup(
      List<LookupKey> keys, Consumer<LookupResult> onResult, Runnable onFailure) {
    List<Event> events = new ArrayList<>();
    for (LookupKey key : keys) {
      if (key.kind() == LookupKey.Kind.TRACE) {
        traceLookupCount++;
        events.addAll(key.id() < DELIVERY_TRACE_ID ? traces.apply(key.id()) : deliveries);
      } else {
        events.addAll(deliveries);
      }
    }
    scheduleTask(0, () -> onResult.accept(new LookupResult(events, List.of())));
  }

  @Override
  public int getPendingCount() {
    return 0;
  }

  @Override
  public List<OfferDecision> offerWitnesses(List<WitnessOffer> offers) {
    offerCounts.add(offers.size());
    return Collections.nCopies(offers.size(), new OfferDecision(false, 60_000));
  }

  @Override
  public void submitCandidate(PackedCandidate candidate) throws IOException {
    attemptCount++;
    if (diskFull) {
      throw new IOException("no space left on device");
    }
    if (rejectsTraces && candidate.missingEvidence().isEmpty()) {
      throw new IllegalArgumentException("the request is too large");
    }
    stored.add(candidate);
  }

  @Override
  public void submitSpeculativeCandidate(PackedCandidate candidate) {
    speculative.add(candidate);
  }

  @Override
  public <T> void submitTask(
      Callable<T> task, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
    try {
      T result = task.call();
      scheduleTask(0, () -> onSuccess.accept(result));
    } catch (Exception e) {
      scheduleTask(0, () -> onFailure.accept(e));
    }
  }

  @Override
  public long getWallMicros() {
    return nowMicros;
  }

  @Override
  public long getMonotonicMicros() {
    return nowMicros;
  }

  @Override
  public void scheduleTask(long delayMicros, Runnable task) {
    tasks.computeIfAbsent(nowMicros + delayMicros, unused -> new ArrayList<>()).add(task);
  }
}
