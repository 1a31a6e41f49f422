package io.raceproof.collector.example;

import io.raceproof.collector.candidate.TraceCompleteness;
import io.raceproof.collector.lookup.LookupResult;
import io.raceproof.collector.peer.LookupKey;
import io.raceproof.collector.platform.Scheduler;
import io.raceproof.collector.platform.Worker;
import io.raceproof.protocol.batch.AccessRecord;
import io.raceproof.protocol.batch.Batch;
import io.raceproof.protocol.cluster.ExampleHolder;
import io.raceproof.protocol.cluster.ExampleSource;
import io.raceproof.protocol.cluster.ReaderRegistry;
import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.concurrent.PeriodicTask;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.MessageLink;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.StartupCalls;
import io.raceproof.protocol.event.Trace;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Captures examples from the batches that this collector stores, and serves them. {@link
 * #observeBatch} runs on the collector's thread; the methods of {@link ExampleSource} run on any
 * other.
 */
public final class ExampleService implements ExampleHolder {
  private static final Logger LOGGER = LoggerFactory.getLogger(ExampleService.class);
  private static final long MAX_STORED_BYTES = 256L << 20;
  private static final int MAX_PENDING_COUNT = 4096;
  private static final int MAX_TRACES_PER_FETCH = 16;
  private static final int MAX_RECENT_TRACE_COUNT = 128;
  private static final long MAX_RECENT_TRACE_BYTES = 32 << 20;
  private static final long MAX_BATCH_BYTES = 1 << 20;
  private static final long FETCH_INTERVAL_MICROS = 250_000;
  private static final long MAX_RANDOM_DELAY_MICROS = 30_000_000;
  private static final long SAME_KEY_TIMEOUT_MILLIS = 500;

  /** A trace that is still running, or whose message has no delivery yet, is fetched again. */
  private static final List<Duration> FETCH_DELAYS =
      Stream.of(1, 2, 4, 8, 16, 32).map(Duration::ofSeconds).toList();

  /** Finds events on all collectors. A failure yields none. */
  public interface EventLookup {
    void findEvents(List<LookupKey> keys, Consumer<List<Event>> onResult);
  }

  /** Finds each site's latest read of some keys in this collector's shards. */
  public interface ReadLookup {
    void findLatestReads(List<Long> keyHashes, Consumer<List<AccessRecord>> onResult);
  }

  /** With {@code awaitedMessages}, the trace is whole and only their deliveries are missing. */
  private record Pending(
      SiteSampler.Sample sample,
      int attemptIndex,
      List<LookupKey> awaitedMessages,
      long dueMicros) {}

  private final Scheduler scheduler;
  private final Worker worker;
  private final EventLookup lookup;
  private final ReadLookup latestReads;
  private final ExampleStore store;
  private final ExampleScrubber scrubber;
  private final SiteSampler sampler;
  private final PeerExamples peerExamples;
  private final Queue<Pending> pending =
      new PriorityQueue<>(Comparator.comparingLong(Pending::dueMicros));

  /** The examples on requested keys, oldest first, which are not stored. Guarded by itself. */
  private final Map<Long, List<Trace>> recentTraces = new LinkedHashMap<>();

  private final Map<Long, Long> firstMainTraceIds = new HashMap<>();
  private boolean fetching;

  /** A queued update holds its traces, so no fetch starts meanwhile. */
  private int queuedUpdateCount;

  /** Loads the examples in {@code directory}, which blocks. */
  public ExampleService(
      Path directory,
      Scheduler scheduler,
      Worker worker,
      EventLookup lookup,
      ReadLookup latestReads,
      PeerExamples peerExamples)
      throws IOException {
    this.scheduler = scheduler;
    this.worker = worker;
    this.lookup = lookup;
    this.latestReads = latestReads;
    this.peerExamples = peerExamples;
    sampler = new SiteSampler(peerExamples);
    store = new ExampleStore(directory, MAX_STORED_BYTES, InstantSource.system());
    store.loadFiles();
    scrubber = new ExampleScrubber(store);
    scheduler.repeatTask(FETCH_INTERVAL_MICROS, this::fetchDueSamples);
    scheduler.repeatTask(TimeUnit.MINUTES.toMicros(10), () -> updateStore(store::expireExamples));
  }

  public void observeBatch(Batch batch) {
    if (pending.size() < MAX_PENDING_COUNT) {
      try {
        sampler
            .selectSamples(batch.sections(), scheduler.getMonotonicMicros())
            .forEach(sample -> scheduleFetch(sample, 0, List.of()));
      } catch (FormatException malformed) {
        // The shuffle reports the batch.
      }
    }
  }

  @Override
  public List<Example> listExamples(List<Resource> keys) {
    CompletableFuture<List<Example>> onSameKeys = new CompletableFuture<>();
    scheduler.scheduleTask(
        0,
        () ->
            latestReads.findLatestReads(
                keys.stream().map(Resource::hashKey).toList(),
                reads -> fetchReaders(keys, reads, onSameKeys)));
    return Stream.concat(
            onSameKeys
                .completeOnTimeout(List.of(), SAME_KEY_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .join()
                .stream(),
            store.listExamples(keys).stream())
        .toList();
  }

  @Override
  public List<Trace> readTraces(long traceId) throws IOException {
    synchronized (recentTraces) {
      List<Trace> traces = recentTraces.get(traceId);
      if (traces != null) {
        return traces;
      }
    }
    return store.readTraces(traceId);
  }

  @Override
  public List<List<Trace>> readTraceBatch(List<Long> traceIds) throws IOException {
    List<List<Trace>> batch = new ArrayList<>();
    for (long byteCount = 0; byteCount < MAX_BATCH_BYTES && batch.size() < traceIds.size(); ) {
      List<Trace> traces = readTraces(traceIds.get(batch.size()));
      batch.add(traces);
      byteCount +=
          traces.stream().mapToLong(trace -> LookupResult.countBytes(trace.events())).sum();
    }
    return batch;
  }

  @Override
  public List<Example> listStoredExamples() {
    return store.listStoredExamples();
  }

  /** Stores a peer's {@code examples}, which all name the first of {@code traces}. Blocks. */
  void storeCopy(List<Example> examples, List<Trace> traces) throws IOException {
    store.storeExamples(examples, traces);
  }

  /** See {@link ExampleScrubber}. Blocks. */
  void scrubFiles() throws IOException {
    scrubber.scrubFiles();
  }

  /** Returns how many files this process has found corrupt. */
  public long getCorruptFileCount() {
    return store.getCorruptFileCount();
  }

  /** Returns the sites that were added or improved since {@code cursor}. */
  public ReaderRegistry.SitePage listSites(long cursor) {
    return store.listSites(cursor);
  }

  private void fetchReaders(
      List<Resource> keys, List<AccessRecord> reads, CompletableFuture<List<Example>> result) {
    Map<Long, Long> startMicrosByTrace = new HashMap<>();
    reads.stream()
        .limit(MAX_TRACES_PER_FETCH)
        .forEach(
            read ->
                startMicrosByTrace.put(
                    read.position().traceId(), read.position().traceStartMicros()));
    TraceFetch.start(
        lookup,
        startMicrosByTrace,
        extractor -> {
          List<Example> examples = new ArrayList<>();
          for (long traceId : startMicrosByTrace.keySet()) {
            List<Trace> traces = extractor.listCausedTraces(traceId);
            if (areWhole(traces)) {
              addRecentTraces(traceId, traces);
              extractor.listExamples(traces.get(0)).stream()
                  .filter(example -> example.traceId() == traceId && example.site().usesAny(keys))
                  .forEach(examples::add);
            }
          }
          result.complete(examples);
        });
  }

  private void addRecentTraces(long traceId, List<Trace> traces) {
    synchronized (recentTraces) {
      recentTraces.put(traceId, traces);
      while (recentTraces.size() > MAX_RECENT_TRACE_COUNT
          || (recentTraces.size() > 1
              && recentTraces.values().stream()
                      .flatMap(List::stream)
                      .mapToLong(trace -> LookupResult.countBytes(trace.events()))
                      .sum()
                  > MAX_RECENT_TRACE_BYTES)) {
        recentTraces.remove(recentTraces.keySet().iterator().next());
      }
    }
  }

  private void scheduleFetch(
      SiteSampler.Sample sample, int attemptIndex, List<LookupKey> awaitedMessages) {
    if (attemptIndex < FETCH_DELAYS.size()) {
      pending.add(
          new Pending(
              sample,
              attemptIndex,
              awaitedMessages,
              scheduler.getMonotonicMicros()
                  + (attemptIndex == 0 ? drawDelayMicros() : 0)
                  + TimeUnit.MICROSECONDS.convert(FETCH_DELAYS.get(attemptIndex))));
    }
  }

  /**
   * All collectors select a new site's first traces. A backlog is fetched in random order, so that
   * the others skip what two have announced. It takes that long in any order.
   */
  private long drawDelayMicros() {
    long backlogMicros = pending.size() / MAX_TRACES_PER_FETCH * FETCH_INTERVAL_MICROS;
    return ThreadLocalRandom.current()
        .nextLong(Math.min(MAX_RANDOM_DELAY_MICROS, backlogMicros) + 1);
  }

  private void fetchDueSamples() {
    Map<Long, Pending> dueByTrace = new LinkedHashMap<>();
    long now = scheduler.getMonotonicMicros();
    while (!fetching
        && queuedUpdateCount == 0
        && dueByTrace.size() < MAX_TRACES_PER_FETCH
        && !pending.isEmpty()
        && pending.element().dueMicros <= now) {
      Pending next = pending.remove();
      if (next.attemptIndex > 0 || !sampler.isRedundant(next.sample, now)) {
        dueByTrace.putIfAbsent(next.sample.traceId, next);
      }
    }
    if (dueByTrace.isEmpty()) {
      return;
    }
    fetching = true;
    List<LookupKey> messageKeys =
        dueByTrace.values().stream().flatMap(due -> due.awaitedMessages.stream()).toList();
    if (messageKeys.isEmpty()) {
      fetchSamples(dueByTrace.values());
    } else {
      lookup.findEvents(
          messageKeys, found -> fetchSamples(deferUndelivered(dueByTrace.values(), found)));
    }
  }

  /**
   * Returns those of {@code due} that may have gained an event. A push to a log looks like a
   * publish, and has no delivery at any attempt.
   */
  private List<Pending> deferUndelivered(Collection<Pending> due, List<Event> messageEvents) {
    Set<Long> deliveredIds =
        messageEvents.stream()
            .filter(event -> event.kind() == EventKind.ENTRY)
            .flatMap(event -> event.messages().stream())
            .map(MessageLink::messageId)
            .collect(Collectors.toSet());
    List<Pending> changed = new ArrayList<>();
    for (Pending next : due) {
      if (next.awaitedMessages.isEmpty()
          || next.awaitedMessages.stream().map(LookupKey::id).anyMatch(deliveredIds::contains)) {
        changed.add(next);
      } else {
        scheduleFetch(next.sample, next.attemptIndex + 1, next.awaitedMessages);
      }
    }
    return changed;
  }

  private void fetchSamples(Collection<Pending> due) {
    TraceFetch.start(
        lookup,
        due.stream()
            .collect(
                Collectors.toMap(next -> next.sample.traceId, next -> next.sample.startMicros)),
        extractor -> {
          fetching = false;
          due.forEach(fetched -> captureSample(fetched, extractor));
        });
  }

  private void captureSample(Pending fetched, ExampleExtractor extractor) {
    List<Trace> traces = extractor.listCausedTraces(fetched.sample.traceId);
    traces.stream()
        .flatMap(trace -> trace.events().stream())
        .filter(StartupCalls::isStartupCall)
        .forEach(this::storeStartupCall);
    if (!areWhole(traces)) {
      scheduleFetch(fetched.sample, fetched.attemptIndex + 1, List.of());
      return;
    }
    List<LookupKey> awaitedMessages =
        traces.stream()
            .flatMap(TraceFetch::streamPublishes)
            .filter(publish -> extractor.listDeliveries(publish).isEmpty())
            .map(TraceFetch::createMessageKey)
            .toList();
    if (!awaitedMessages.isEmpty()) {
      scheduleFetch(fetched.sample, fetched.attemptIndex + 1, awaitedMessages);
    }
    Event root = traces.get(0).events().get(0);
    boolean startupCode = isStartupCode(root);
    long resampleMicros =
        root.operation().protocol() == Protocol.JOB
            ? scheduler.getMonotonicMicros() + (startupCode ? 0 : SiteSampler.RESAMPLE_MICROS)
            : Long.MAX_VALUE;
    List<Long> announcedIds = new ArrayList<>();
    traces.forEach(trace -> announcedIds.addAll(sampler.markCaptured(trace, resampleMicros)));
    if (!startupCode) {
      updateStore(
          () -> storeTraces(traces, extractor), () -> peerExamples.announceIds(announcedIds));
    }
  }

  /** The work of a {@code main} method is a job only once its process has repeated it. */
  private boolean isStartupCode(Event root) {
    if (root.operation().protocol() != Protocol.JOB
        || !root.operation().target().endsWith(".main")) {
      return false;
    }
    if (firstMainTraceIds.size() > MAX_PENDING_COUNT) {
      firstMainTraceIds.clear();
    }
    return firstMainTraceIds.computeIfAbsent(
            root.origin().emitterId(), id -> root.position().traceId())
        == root.position().traceId();
  }

  private void storeStartupCall(Event call) {
    Example example = ExampleExtractor.createStartupExample(call);
    updateStore(
        () ->
            store.addExamples(
                List.of(example), List.of(new Trace(example.traceId(), List.of(call)))));
  }

  private void storeTraces(List<Trace> traces, ExampleExtractor extractor) throws IOException {
    Map<Long, List<Example>> examplesByTrace =
        traces.stream()
            .flatMap(trace -> extractor.listExamples(trace).stream())
            .collect(Collectors.groupingBy(Example::traceId));
    for (Trace trace : traces) {
      store.addExamples(
          examplesByTrace.getOrDefault(trace.traceId(), List.of()),
          extractor.listCausedTraces(trace.traceId()));
    }
  }

  private void updateStore(PeriodicTask.Action update) {
    updateStore(update, () -> {});
  }

  private void updateStore(PeriodicTask.Action update, Runnable onSuccess) {
    queuedUpdateCount++;
    worker.submitTask(
        () -> {
          update.run();
          return true;
        },
        done -> {
          queuedUpdateCount--;
          onSuccess.run();
        },
        failure -> {
          queuedUpdateCount--;
          LOGGER.warn("Cannot update the example traces: {}", failure.toString());
        });
  }

  private static boolean areWhole(List<Trace> traces) {
    return !traces.isEmpty()
        && traces.stream().allMatch(trace -> TraceCompleteness.findMissingPart(trace) == null);
  }
}
