package io.raceproof.collector;

import io.raceproof.collector.example.ExampleRepair;
import io.raceproof.collector.example.ExampleService;
import io.raceproof.collector.io.DataServer;
import io.raceproof.collector.io.EventLoopScheduler;
import io.raceproof.collector.io.FileDisk;
import io.raceproof.collector.io.SocketPeerNetwork;
import io.raceproof.collector.io.SocketProbe;
import io.raceproof.collector.io.ThreadWorker;
import io.raceproof.collector.lookup.LookupClient;
import io.raceproof.collector.node.CollectorNode;
import io.raceproof.collector.platform.Platform;
import io.raceproof.collector.platform.Worker;
import io.raceproof.protocol.cluster.CandidateSink;
import io.raceproof.protocol.cluster.CollectorRegistry;
import io.raceproof.protocol.cluster.ExampleHolder;
import io.raceproof.protocol.cluster.LogRange;
import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.cluster.OperationSource;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.witness.OperationQuery;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A running collector, on real sockets, files and threads. Thread-safe. */
public final class Collector implements OperationSource, Closeable {
  private static final long LOOKUP_TIMEOUT_SECONDS = 10;

  private final FileDisk disk;
  private final EventLoopScheduler scheduler = new EventLoopScheduler();
  private final List<ThreadWorker> workers = new CopyOnWriteArrayList<>();

  private volatile @Nullable LookupClient lookups;

  private volatile @Nullable ExampleService examples;
  private volatile BooleanSupplier readiness = () -> false;
  private volatile @Nullable CollectorNode startedNode;

  private Collector(FileDisk disk) {
    this.disk = disk;
  }

  /**
   * Recovers the log and returns once the data port listens, without waiting for the controller.
   */
  public static Collector start(
      CollectorOptions options, CollectorRegistry registry, CandidateSink sink) throws IOException {
    Collector collector = new Collector(new FileDisk(options.logDirectory()));
    try {
      collector.startNode(options, registry, sink);
      return collector;
    } catch (IOException | RuntimeException e) {
      collector.close();
      throw e;
    }
  }

  @Override
  public List<Event> findOperations(OperationQuery query, long nearMicros) throws IOException {
    return awaitResult(
        result -> Objects.requireNonNull(lookups).findOperations(query, nearMicros, result));
  }

  @Override
  public LogRange readLogRange() throws IOException {
    return awaitResult(
        result -> result.complete(Objects.requireNonNull(startedNode).getLogRange()));
  }

  /** Runs {@code request} on the collector's thread. */
  private <T> T awaitResult(Consumer<CompletableFuture<T>> request) throws IOException {
    CompletableFuture<T> result = new CompletableFuture<>();
    scheduler.scheduleTask(0, () -> request.accept(result));
    try {
      return result.orTimeout(LOOKUP_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    } catch (CompletionException e) {
      throw new IOException(
          "a collector did not answer within " + LOOKUP_TIMEOUT_SECONDS + " s", e);
    }
  }

  public ExampleService getExamples() {
    return Objects.requireNonNull(examples);
  }

  /**
   * Returns the repair of this collector's examples, which the caller must run. From now on,
   * readiness and drains wait for it.
   */
  public ExampleRepair createExampleRepair(Member self, Function<Member, ExampleHolder> holders) {
    CollectorNode node = Objects.requireNonNull(startedNode);
    ExampleRepair repair = new ExampleRepair(self, getExamples(), node::getMap, holders);
    node.setExamplesDrained(repair::isDrained);
    readiness = () -> node.isReady() && repair.isRecovered();
    return repair;
  }

  /** See {@link CollectorNode#isDiskHung}. */
  public boolean isDiskHung() {
    return Objects.requireNonNull(startedNode).isDiskHung();
  }

  /** Returns how many log records and example files this process has found corrupt. */
  public long countCorruptions() {
    return Objects.requireNonNull(startedNode).getCorruptRecordCount()
        + getExamples().getCorruptFileCount();
  }

  /** See {@link CollectorNode#isReady}. */
  public boolean isReady() {
    return readiness.getAsBoolean();
  }

  /** Stops at once. Acknowledged batches are already durable, and emitters resend the others. */
  @Override
  public void close() throws IOException {
    scheduler.close();
    workers.forEach(ThreadWorker::close);
    disk.close();
  }

  private void startNode(CollectorOptions options, CollectorRegistry registry, CandidateSink sink)
      throws IOException {
    Worker resolver = createWorker("resolver");
    Platform platform =
        new Platform(
            scheduler,
            this::createWorker,
            disk,
            new SocketProbe(scheduler, resolver),
            registry,
            sink);
    SocketPeerNetwork network = new SocketPeerNetwork(options, scheduler, resolver);
    CollectorNode node = new CollectorNode(options.member(), options.settings(), platform, network);
    examples = node.startExampleService(options.logDirectory().resolve("examples"), platform);
    DataServer.bindPort(options, scheduler, node, network);
    lookups = node.getLookupClient();
    node.startTimers();
    readiness = node::isReady;
    startedNode = node;
  }

  private Worker createWorker(String name) {
    ThreadWorker worker = new ThreadWorker("collector-" + name, scheduler);
    workers.add(worker);
    return worker;
  }
}
