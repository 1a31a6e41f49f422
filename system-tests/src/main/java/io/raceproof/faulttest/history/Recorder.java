package io.raceproof.faulttest.history;

import io.raceproof.protocol.batch.Batch;
import io.raceproof.protocol.batch.BatchId;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Accumulates the {@link History} of a running test. Thread-safe. */
public final class Recorder {
  /** Shorter than any collector's retention. */
  private static final long RECENT_MICROS = 10 * Micros.SECOND;

  private final List<History.Fault> faults = new ArrayList<>();
  private final Map<BatchId, History.SentBatch> batches = new LinkedHashMap<>();
  private final Map<Long, Map<Long, Long>> emittedCounts = new HashMap<>();
  private final List<History.Conflict> conflicts = new ArrayList<>();
  private final List<History.Request> requests = new ArrayList<>();
  private final List<History.Observation> observations = new ArrayList<>();
  private final List<History.StatusSample> statusSamples = new ArrayList<>();
  private final List<History.CopyCount> copyCounts = new ArrayList<>();
  private final List<History.Rerun> reruns = new ArrayList<>();
  private final List<History.Lifetime> lifetimes = new ArrayList<>();

  private final List<String> leaks = new ArrayList<>();
  private final List<History.Observation> withdrawnReports = new ArrayList<>();
  private final List<History.RosterError> rosterErrors = new ArrayList<>();
  private final Map<Long, Set<Event>> realEventsByTrace = new HashMap<>();
  private final Deque<Acknowledgement> recentAcknowledgements = new ArrayDeque<>();
  private Map<String, Finding> latestFindings = Map.of();
  private final List<OwnerHistory.Write> decisionWrites = new ArrayList<>();
  private final List<OwnerHistory.Read> decisionReads = new ArrayList<>();
  private final List<OwnerHistory.Post> posts = new ArrayList<>();
  private boolean ownerExpected;

  /** A batch, and the host of the collector that acknowledged it. */
  public record Acknowledgement(History.SentBatch batch, Bytes content, String collectorHost) {}

  /** Records a batch when its emitter first sends it. */
  public void addBatch(Origin origin, Batch batch, List<Event> events) {
    Map<Long, Long> counts =
        events.stream()
            .collect(
                Collectors.groupingBy(
                    event -> event.position().startMicros() / Micros.SECOND,
                    Collectors.summingLong(event -> event.kind().eventCount())));
    List<History.KeyAccess> accesses =
        events.stream()
            .flatMap(
                event ->
                    ConflictKeys.streamKeys(event)
                        .map(key -> new History.KeyAccess(key, event.position().startMicros())))
            .toList();
    History.SentBatch sent =
        new History.SentBatch(
            batch.header(),
            origin,
            batch.bytes().length(),
            streamCounts(counts).toList(),
            accesses,
            Micros.readClock(),
            Long.MAX_VALUE,
            Long.MAX_VALUE);
    if (events.stream().anyMatch(PlantedSecrets::containsSecret)) {
      addLeak("batch " + batch.header().id());
    }
    synchronized (this) {
      batches.putIfAbsent(batch.header().id(), sent);
      if (!emittedCounts.containsKey(origin.emitterId())) {
        events.forEach(
            event ->
                realEventsByTrace
                    .computeIfAbsent(event.position().traceId(), unused -> new HashSet<>())
                    .add(event));
      }
    }
  }

  public synchronized boolean hasBatch(BatchId id) {
    return batches.containsKey(id);
  }

  public synchronized void markForwarded(BatchId id) {
    batches.computeIfPresent(
        id, (unused, batch) -> batch.withEarliestTimes(Micros.readClock(), Long.MAX_VALUE));
  }

  public synchronized void markAcknowledged(Batch batch, String collectorHost) {
    long nowMicros = Micros.readClock();
    History.SentBatch sent = Objects.requireNonNull(batches.get(batch.header().id()));
    if (!sent.isAcknowledged()) {
      sent = sent.withEarliestTimes(nowMicros, nowMicros);
      batches.put(batch.header().id(), sent);
      recentAcknowledgements.add(new Acknowledgement(sent, batch.bytes(), collectorHost));
      while (recentAcknowledgements.element().batch.acknowledgedMicros()
          < nowMicros - RECENT_MICROS) {
        recentAcknowledgements.remove();
      }
    }
  }

  public synchronized List<Acknowledgement> listRecentAcknowledgements() {
    return List.copyOf(recentAcknowledgements);
  }

  public synchronized void addEmission(Event event) {
    emittedCounts
        .computeIfAbsent(event.origin().emitterId(), unused -> new HashMap<>())
        .merge(
            event.position().startMicros() / Micros.SECOND,
            (long) event.kind().eventCount(),
            Long::sum);
  }

  /** Returns the events of one trace that the real services' agents sent. */
  public synchronized Set<Event> getSentEvents(long traceId) {
    return Set.copyOf(realEventsByTrace.getOrDefault(traceId, Set.of()));
  }

  public synchronized void addFindings(List<Finding> findings) {
    long nowMicros = Micros.readClock();
    Map<String, Finding> current = new LinkedHashMap<>();
    for (Finding finding : findings) {
      Finding previous = latestFindings.get(finding.id());
      if (previous == null
          || previous.state() != finding.state()
          || !previous.resources().equals(finding.resources())
          || !previous.reason().equals(finding.reason())) {
        observations.add(new History.Observation(nowMicros, finding));
      }
      current.put(finding.id(), finding);
    }
    for (Finding previous : latestFindings.values()) {
      Finding finding = current.get(previous.id());
      if (previous.state() == FindingState.CONFIRMED
          && (finding == null || finding.state() != FindingState.CONFIRMED)) {
        withdrawnReports.add(new History.Observation(nowMicros, previous));
      }
    }
    latestFindings = current;
  }

  public synchronized List<Finding> listLatestFindings() {
    return List.copyOf(latestFindings.values());
  }

  /** Adds an {@link OwnerHistory} to the history, so that each report requires a post. */
  public synchronized void expectOwner() {
    ownerExpected = true;
  }

  public synchronized void addDecisionWrite(OwnerHistory.Write write) {
    decisionWrites.add(write);
  }

  public synchronized void addDecisionRead(OwnerHistory.Read read) {
    decisionReads.add(read);
  }

  public synchronized void addPost(OwnerHistory.Post post) {
    posts.add(post);
  }

  public synchronized void addRosterError(History.RosterError error) {
    rosterErrors.add(error);
  }

  public synchronized void addFault(History.Fault fault) {
    faults.add(fault);
  }

  public synchronized void addConflict(History.Conflict conflict) {
    conflicts.add(conflict);
  }

  public synchronized void addRequest(History.Request request) {
    requests.add(request);
  }

  public synchronized void addStatusSample(History.StatusSample sample) {
    statusSamples.add(sample);
  }

  public synchronized void addCopyCount(History.CopyCount count) {
    copyCounts.add(count);
  }

  public synchronized void addRerun(History.Rerun rerun) {
    reruns.add(rerun);
  }

  public synchronized void addLifetime(History.Lifetime lifetime) {
    lifetimes.add(lifetime);
  }

  /** Updates the lifetime of the instance's running process, if it has one. */
  public synchronized void updateLifetime(
      String instanceId, UnaryOperator<History.Lifetime> update) {
    lifetimes.replaceAll(
        lifetime ->
            lifetime.instanceId().equals(instanceId) && lifetime.endMicros() == Long.MAX_VALUE
                ? update.apply(lifetime)
                : lifetime);
  }

  public synchronized void addLeak(String location) {
    leaks.add(location);
  }

  public synchronized History takeSnapshot() {
    List<History.Emission> emissions =
        emittedCounts.entrySet().stream()
            .flatMap(
                emitter ->
                    streamCounts(emitter.getValue())
                        .map(count -> new History.Emission(emitter.getKey(), count)))
            .toList();
    return new History(
        List.copyOf(faults),
        List.copyOf(batches.values()),
        emissions,
        List.copyOf(conflicts),
        List.copyOf(requests),
        List.copyOf(observations),
        listLatestFindings(),
        List.copyOf(statusSamples),
        List.copyOf(copyCounts),
        List.copyOf(reruns),
        List.copyOf(lifetimes),
        List.copyOf(leaks),
        List.copyOf(withdrawnReports),
        List.copyOf(rosterErrors),
        ownerExpected
            ? new OwnerHistory(
                List.copyOf(decisionWrites), List.copyOf(decisionReads), List.copyOf(posts))
            : null);
  }

  private static Stream<History.SecondCount> streamCounts(Map<Long, Long> countsBySecond) {
    return countsBySecond.entrySet().stream()
        .map(entry -> new History.SecondCount(entry.getKey(), entry.getValue()));
  }
}
