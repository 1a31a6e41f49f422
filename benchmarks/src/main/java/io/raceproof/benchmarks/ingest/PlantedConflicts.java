package io.raceproof.benchmarks.ingest;

import io.raceproof.emitter.Emitter;
import io.raceproof.protocol.batch.EmitterLedger;
import io.raceproof.protocol.clock.HybridClock;
import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.cluster.ReplayInputs;
import io.raceproof.protocol.cluster.ReplayJob;
import io.raceproof.protocol.cluster.ReplayQueue;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.concurrent.PeriodicTask;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.CodeFrame;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.event.TaskState;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.witness.Candidate;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Plants lost updates, each once and with its own signature, through a real emitter. It stands in
 * for the sandbox workers to see which arrive as complete candidates with exactly the emitted
 * events. Thread-safe.
 */
public final class PlantedConflicts implements AutoCloseable {
  private static final String WORKER_ID = "bench";

  /** {@code foundMicros} is {@link Long#MAX_VALUE} for a conflict that was not leased. */
  public record Outcome(long plantedMicros, long foundMicros) {
    public boolean isFound() {
      return foundMicros != Long.MAX_VALUE;
    }
  }

  private final Origin origin;
  private final Emitter emitter;
  private final ReplayQueue queue;
  private final Map<Long, List<Event>> eventsByKey = new ConcurrentHashMap<>();
  private final Map<Long, Long> delayMicrosByKey = new ConcurrentHashMap<>();
  private final int maxLeaseCount;
  private final PeriodicTask poller;

  public PlantedConflicts(RaceproofCluster cluster) throws IOException {
    this(cluster, Integer.MAX_VALUE);
  }

  /** Takes at most {@code maxLeaseCount} jobs in each 100 ms, so that the queue can fill. */
  public PlantedConflicts(RaceproofCluster cluster, int maxLeaseCount) throws IOException {
    this.maxLeaseCount = maxLeaseCount;
    long emitterId = new SplittableRandom().nextLong();
    origin = new Origin(emitterId, "planted", "planted-" + Long.toHexString(emitterId), "");
    emitter = Emitter.start(cluster.createEmitterSettings(origin));
    queue = cluster.connectReplayQueue();
    poller = PeriodicTask.start("bench-candidates", Duration.ofMillis(100), this::takeCandidates);
  }

  public void plantConflict() {
    HybridClock clock = emitter.getBuffer().getClock();
    long startMicros = clock.readMicros();
    Resource resource = new Resource("redis://planted:6379/0", "stock:" + startMicros, "");
    ValueSummary value = ValueSummary.ofNumber(5);
    List<List<Access>> accessesByStep =
        List.of(
            List.of(),
            List.of(new Access(resource, AccessType.READ, value, value)),
            List.of(
                new Access(
                    resource, AccessType.WRITE, ValueSummary.UNKNOWN, ValueSummary.ofNumber(4))));
    List<Event> events = new ArrayList<>();
    for (int step : new int[] {1, 2, 0}) {
      Site site =
          Site.of(
              origin.service(),
              "POST /reserve",
              List.of(new CodeFrame("Planted" + startMicros, "reserveStock", "", step)));
      for (int request = 0; request < 2; request++) {
        Position position =
            new Position(
                Hashing.combineHashes(startMicros, request),
                Label.of(step),
                startMicros,
                step == 0 ? startMicros : clock.readMicros(),
                clock.readMicros());
        events.add(
            new Event(
                step == 0 ? EventKind.ENTRY : EventKind.COMMAND,
                origin,
                site,
                position,
                new TaskState(0, false, 0, 0),
                new Operation(
                    step == 0 ? Protocol.JOB : Protocol.REDIS,
                    resource.store(),
                    Bytes.EMPTY,
                    Bytes.EMPTY,
                    Completion.REPLIED),
                accessesByStep.get(step),
                List.of()));
      }
    }
    eventsByKey.put(resource.hashKey(), events);
    events.forEach(emitter.getBuffer()::emitEvent);
  }

  public List<Outcome> listOutcomes() {
    List<Outcome> outcomes = new ArrayList<>();
    eventsByKey.forEach(
        (keyHash, events) -> {
          long plantedMicros = events.get(0).position().startMicros();
          Long delayMicros = delayMicrosByKey.get(keyHash);
          outcomes.add(
              new Outcome(
                  plantedMicros,
                  delayMicros == null ? Long.MAX_VALUE : plantedMicros + delayMicros));
        });
    return outcomes;
  }

  public EmitterLedger getLedger() {
    return emitter.getLedger();
  }

  int getPlantedCount() {
    return eventsByKey.size();
  }

  int getFoundCount() {
    return delayMicrosByKey.size();
  }

  public long getEventCount() {
    return eventsByKey.values().stream()
        .flatMap(List::stream)
        .mapToLong(event -> event.kind().eventCount())
        .sum();
  }

  /** Returns a percentile of the time from a conflict to its lease, or 0 if none was found. */
  long getDelayMillis(int percentile) {
    List<Long> delays = delayMicrosByKey.values().stream().sorted().toList();
    return delays.isEmpty()
        ? 0
        : TimeUnit.MICROSECONDS.toMillis(delays.get((delays.size() - 1) * percentile / 100));
  }

  @Override
  public void close() {
    poller.close();
    emitter.close();
  }

  private void takeCandidates() throws IOException {
    for (int count = 0; count < maxLeaseCount; count++) {
      ReplayJob job = queue.leaseJob(WORKER_ID, Set.of());
      if (job == null) {
        return;
      }
      Candidate candidate = job.decodeCandidate();
      List<Event> expected = eventsByKey.get(candidate.witness().keyHash());
      if (expected != null
          && expected.stream()
              .allMatch(event -> candidate.findEvent(event.getId()).equals(Optional.of(event)))) {
        delayMicrosByKey.putIfAbsent(
            candidate.witness().keyHash(),
            emitter.getBuffer().getClock().readMicros() - candidate.witness().endMicros());
      }
      queue.completeJob(
          WORKER_ID,
          job.jobId(),
          new Verdict.Refuted("generated traffic has no build to replay"),
          ReplayInputs.NONE);
    }
  }
}
