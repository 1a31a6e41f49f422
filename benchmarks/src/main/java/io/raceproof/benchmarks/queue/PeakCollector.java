package io.raceproof.benchmarks.queue;

import io.raceproof.protocol.batch.EmitterLedger;
import io.raceproof.protocol.cluster.CandidateSink;
import io.raceproof.protocol.cluster.CollectorHealth;
import io.raceproof.protocol.cluster.CollectorHeartbeat;
import io.raceproof.protocol.cluster.CollectorRegistry;
import io.raceproof.protocol.cluster.CollectorStatus;
import io.raceproof.protocol.cluster.EmitterProgress;
import io.raceproof.protocol.cluster.EmitterRegistration;
import io.raceproof.protocol.cluster.HeartbeatReply;
import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.cluster.NodeRegistry;
import io.raceproof.protocol.cluster.NodeReport;
import io.raceproof.protocol.cluster.OccurrenceTally;
import io.raceproof.protocol.cluster.OfferDecision;
import io.raceproof.protocol.cluster.ReaderRegistry;
import io.raceproof.protocol.cluster.Role;
import io.raceproof.protocol.cluster.StoreUsage;
import io.raceproof.protocol.cluster.WitnessOffer;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.witness.Witness;
import io.raceproof.server.rpc.ControlClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Makes the control calls of a collector at the peak, without any events. Thread-safe. */
final class PeakCollector {
  private static final int MAX_OFFER_COUNT = 256;
  private static final int SUBMITTER_COUNT = 4;
  private static final long REPEAT_INTERVAL_MILLIS = 500;

  /** The candidates of deep checkouts wait for their messages' deliveries. */
  private static final long ASSEMBLY_MILLIS = 3000;

  private static final long PLANTED_ASSEMBLY_MILLIS = 200;

  private record WaitingClass(long index, Witness witness, long dueMillis) {}

  private final PeakLoad load;
  private final PeakClasses classes;
  private final Member member;
  private final CollectorRegistry registry;
  private final CandidateSink sink;
  private final List<Long> emitterIds;
  private final Queue<Long> foundIndexes = new ConcurrentLinkedQueue<>();
  private final Semaphore submitters = new Semaphore(SUBMITTER_COUNT, /* fair= */ true);

  // Confined to the thread of offers.
  private final Queue<WaitingClass> deferred =
      new PriorityQueue<>(Comparator.comparingLong(WaitingClass::dueMillis));
  private long nextRepeatMillis;

  // Confined to the thread of heartbeats.
  private long heartbeatCount;
  private long mapEpoch;
  private long rosterVersion = -1;
  private long leaderId;

  PeakCollector(
      PeakLoad load, PeakClasses classes, ControlClient client, int index, int emitterCount) {
    this.load = load;
    this.classes = classes;
    String id = "collector-" + index;
    member =
        new Member(id, 1 + index, Set.of(Role.COLLECTOR), id, "https://127.0.0.1:1", "127.0.0.1:1");
    emitterIds =
        LongStream.range(0, emitterCount)
            .mapToObj(offset -> Hashing.combineHashes(index, offset))
            .toList();
    registry = load.createProxy(client, CollectorRegistry.class);
    sink = load.createProxy(client, CandidateSink.class);
    NodeRegistry nodes = load.createProxy(client, NodeRegistry.class);
    ReaderRegistry readers = load.createProxy(client, ReaderRegistry.class);
    load.repeatTask(450, this::sendHeartbeat);
    load.repeatTask(
        2000, () -> nodes.reportNode(new NodeReport(member, 0, null, false, false, 0, 0)));
    load.repeatTask(
        5000, () -> readers.reportReaderSites(id, new ReaderRegistry.SitePage(List.of(), 0, 0)));
    load.repeatTask(5000, client::refreshControllers);
    load.repeatTask(100, this::offerClasses);
  }

  /** Adds a class whose window has just been decided. */
  void addClass(long index) {
    foundIndexes.add(index);
  }

  private void sendHeartbeat() throws IOException {
    long micros = readMicros();
    HeartbeatReply reply =
        registry.sendHeartbeat(
            new CollectorHeartbeat(
                member,
                mapEpoch,
                rosterVersion,
                mapEpoch > 0
                    ? List.of()
                    : emitterIds.stream().map(id -> createRegistration(id, micros)).toList(),
                List.of(),
                List.of(),
                List.of(),
                CollectorHealth.NORMAL,
                heartbeatCount++ % 2 == 1 ? createStatus(micros) : null,
                leaderId));
    leaderId = reply.leaderId();
    HeartbeatReply.Assignment assignment = reply.assignment();
    if (assignment != null) {
      mapEpoch = assignment.map().epoch();
      rosterVersion = assignment.rosterVersion();
    }
  }

  private static EmitterRegistration createRegistration(long emitterId, long micros) {
    String service = GeneratedClasses.getService(emitterId >>> 1);
    return new EmitterRegistration(
        new Origin(emitterId, service, service + "-" + emitterId, "5f1c9a7e03b2d846"), micros, "");
  }

  private CollectorStatus createStatus(long micros) {
    long second = TimeUnit.MICROSECONDS.toSeconds(micros);
    long eventCount = 1000 * heartbeatCount;
    return new CollectorStatus(
        new CollectorStatus.Ingestion(emitterIds.size(), eventCount, 0, 0, 0, 0, false, "", 0, 0L),
        new CollectorStatus.Windows(
            28,
            14 * heartbeatCount,
            0,
            LongStream.range(second - 32, second - 2)
                .mapToObj(decided -> new CollectorStatus.WindowSecond(decided, 14, 0))
                .toList()),
        emitterIds.stream()
            .map(
                id ->
                    new EmitterProgress(
                        id,
                        heartbeatCount,
                        micros,
                        new EmitterLedger(eventCount, eventCount, 0, 0, 0, 0),
                        eventCount,
                        List.of(),
                        List.of(),
                        List.of()))
            .toList(),
        emitterIds.stream().collect(Collectors.toMap(id -> id, id -> eventCount)),
        List.of(),
        LongStream.range(0, 20).mapToObj(key -> new CollectorStatus.HotKey(key, "", 100)).toList(),
        /* drained= */ false,
        micros,
        emitterIds.stream()
            .skip(heartbeatCount % Math.max(1, emitterIds.size()))
            .limit(8)
            .map(id -> new StoreUsage(id, "redis://generated:6379/0", Set.of(id, id + 1, id + 2)))
            .toList(),
        micros - 60_000_000,
        List.of());
  }

  /** Sends the offer of a planted bug at once, and the others at intervals. */
  private void offerClasses() throws IOException {
    long nowMillis = System.currentTimeMillis();
    if (nowMillis < nextRepeatMillis && foundIndexes.stream().noneMatch(index -> index < 0)) {
      return;
    }
    List<WaitingClass> due = new ArrayList<>();
    for (Long index; due.size() < MAX_OFFER_COUNT && (index = foundIndexes.poll()) != null; ) {
      due.add(new WaitingClass(index, classes.createWitness(index, readMicros()), 0));
    }
    while (due.size() < MAX_OFFER_COUNT
        && !deferred.isEmpty()
        && deferred.element().dueMillis <= nowMillis) {
      due.add(deferred.remove());
    }
    if (due.isEmpty()) {
      return;
    }
    nextRepeatMillis = nowMillis + REPEAT_INTERVAL_MILLIS;
    load.addCount("offers", due.size());
    List<OfferDecision> decisions;
    try {
      decisions = sink.offerWitnesses(due.stream().map(PeakCollector::createOffer).toList());
    } catch (IOException e) {
      deferred.addAll(due);
      throw e;
    }
    for (int position = 0; position < due.size(); position++) {
      WaitingClass offered = due.get(position);
      OfferDecision decision = decisions.get(position);
      if (decision.accepted()) {
        load.startTask(() -> submitCandidate(offered));
      } else if (nowMillis - offered.witness.endMicros() / 1000
          < (decision.untested() ? OfferDecision.MAX_DEFERRAL.toMillis() : 60_000)) {
        deferred.add(
            new WaitingClass(
                offered.index,
                offered.witness,
                System.currentTimeMillis() + decision.retryAfterMillis()));
      }
    }
  }

  private static WitnessOffer createOffer(WaitingClass waiting) {
    long micros = readMicros();
    return new WitnessOffer(waiting.witness, /* complete= */ true, 0)
        .withTallies(
            List.of(
                new OccurrenceTally(1, micros - micros % OccurrenceTally.INTERVAL_MICROS, 1, 1)));
  }

  private void submitCandidate(WaitingClass accepted) throws InterruptedException {
    boolean planted = accepted.index < 0;
    Thread.sleep(planted ? PLANTED_ASSEMBLY_MILLIS : ASSEMBLY_MILLIS);
    // A collector submits a first anomaly ahead of its other candidates.
    int permitCount = planted ? 0 : 1;
    if (!planted) {
      submitters.acquire();
    }
    load.completeTask(
        () -> sink.submitCandidate(classes.createCandidate(accepted.index, accepted.witness)));
    submitters.release(permitCount);
  }

  private static long readMicros() {
    return TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());
  }
}
