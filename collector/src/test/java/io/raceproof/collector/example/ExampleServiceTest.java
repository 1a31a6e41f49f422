package io.raceproof.collector.example;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.raceproof.collector.peer.LookupKey;
import io.raceproof.collector.platform.Scheduler;
import io.raceproof.collector.platform.Worker;
import io.raceproof.protocol.batch.AccessRecord;
import io.raceproof.protocol.batch.Batch;
import io.raceproof.protocol.batch.BatchHeader;
import io.raceproof.protocol.batch.BatchId;
import io.raceproof.protocol.batch.BatchWriter;
import io.raceproof.protocol.batch.EmitterLedger;
import io.raceproof.protocol.batch.Seal;
import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.cluster.ClusterMap;
import io.raceproof.protocol.cluster.ExampleHolder;
import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.cluster.Role;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.CodeFrame;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.MessageLink;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.event.TaskState;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.witness.WriterSites;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExampleServiceTest {
  private static final String STORE = "redis://store:6379/0";

  @TempDir Path directory;
  private final List<Event> retainedEvents = new ArrayList<>();
  private final List<AccessRecord> latestReads = new ArrayList<>();
  private final List<LookupKey> requestedKeys = new ArrayList<>();
  private final List<Long> announcedIds = new ArrayList<>();
  private final Set<String> departedIds = new HashSet<>();
  private final PeerExamples peerExamples =
      new PeerExamples(member -> !departedIds.contains(member.id()), announcedIds::addAll);
  private ManualScheduler scheduler;
  private ExampleService service;
  private long lastTraceId;
  private int lookupCount;

  @BeforeEach
  void startService() throws IOException {
    scheduler = new ManualScheduler();
    service =
        new ExampleService(
            directory,
            scheduler,
            scheduler,
            (keys, onResult) -> {
              lookupCount++;
              requestedKeys.addAll(keys);
              Set<Long> ids = keys.stream().map(LookupKey::id).collect(Collectors.toSet());
              onResult.accept(
                  retainedEvents.stream()
                      .filter(
                          event ->
                              ids.contains(event.position().traceId())
                                  || event.messages().stream()
                                      .anyMatch(link -> ids.contains(link.messageId())))
                      .toList());
            },
            (keyHashes, onResult) -> onResult.accept(latestReads),
            peerExamples);
  }

  @Test
  void keepsEachReadingSiteBeyondRetentionAndRestart() throws IOException {
    Trace page = startRequest("/balance?id=1").read("balance:1").store();
    Trace pop = startRequest("/payout?id=2").access(AccessType.UPDATE, "balance:2").store();
    startRequest("/reset?id=3").access(AccessType.WRITE, "balance:3").store();
    startRequest("/stock?id=4").read("stock:4").store();

    retainedEvents.clear();
    startService();

    assertThat(findTraces("balance:9")).containsExactlyInAnyOrder(page, pop);
    assertThat(service.listExamples(List.of(new Resource("redis://store:6379/1", "balance:9", ""))))
        .isEmpty();
    // Another shard, or the same store after a failover.
    assertThat(service.listExamples(List.of(new Resource("redis://other:6379/0", "balance:9", ""))))
        .hasSize(2);
  }

  @Test
  void keepsOneExampleOfACounterForAllCallersOfItsHandler() throws IOException {
    for (int rootEndpointId = 1; rootEndpointId <= 3; rootEndpointId++) {
      startRequest("/step")
          .setRootEndpoint(rootEndpointId)
          .increment("visits:1")
          .read("stock:1")
          .store();
    }

    assertThat(findTraces("visits:1")).hasSize(1);
    assertThat(findTraces("stock:1")).hasSize(3);
  }

  @Test
  void writerHasOneExampleForAllCallersAndOnlyItsOwnQueryListsIt() throws IOException {
    Trace page = startRequest("/price").read("price:1").store();
    startRequest("/evict").setRootEndpoint(1).access(AccessType.DELETE, "price:2").store();
    Trace eviction =
        startRequest("/evict").setRootEndpoint(2).access(AccessType.DELETE, "price:3").store();
    startService();

    assertThat(findTraces("price:9")).containsExactly(page);
    assertThat(
            service.listExamples(
                List.of(WriterSites.createQueryKey(new Resource(STORE, "price:9", "")))))
        .extracting(example -> example.traceId())
        .containsExactly(eviction.traceId());
  }

  @Test
  void writerKeepsTheExampleThatReadsMoreBeforeItsWrite() {
    Trace recount =
        startRequest("/debit").read("spent:1").access(AccessType.WRITE, "wallet:1").store();
    startRequest("/debit").miss("limit:2").access(AccessType.WRITE, "wallet:2").store();

    assertThat(
            service.listExamples(
                List.of(WriterSites.createQueryKey(new Resource(STORE, "wallet:9", "")))))
        .extracting(example -> example.traceId())
        .containsExactly(recount.traceId());
  }

  @Test
  void requestThatFlushesIsAWriterOfEveryKey() {
    Trace flush =
        startRequest("/clear")
            .addCommand(Protocol.REDIS, AccessType.DELETE, "*", ValueSummary.UNKNOWN, List.of())
            .store();

    assertThat(
            service.listExamples(
                List.of(WriterSites.createQueryKey(new Resource(STORE, "price:9", "")))))
        .extracting(example -> example.traceId())
        .containsExactly(flush.traceId());
  }

  @Test
  void knownSiteCausesNoLookup() {
    for (int id = 0; id < 20; id++) {
      startRequest("/balance").read("balance:" + id).store();
    }

    assertThat(lookupCount).isEqualTo(1);
  }

  @Test
  void siteThatTwoPeersHoldIsFetchedOnlyAfterOneLeaves() throws IOException {
    startRequest("/balance").read("balance:1").store();
    restartWithHolders("a", "b");

    startRequest("/balance").read("balance:2").store();
    assertThat(lookupCount).isZero();

    departedIds.add("b");
    scheduler.advanceTime(Duration.ofMinutes(3));
    Trace recaptured = startRequest("/balance").read("balance:3").store();
    assertThat(findTraces("balance:9")).containsExactly(recaptured);
  }

  @Test
  void holdersInOneZoneCountAsOne() throws IOException {
    startRequest("/balance").read("balance:1").store();
    restartWithHolders("east/a", "east/b");

    Trace own = startRequest("/balance").read("balance:2").store();

    assertThat(findTraces("balance:9")).containsExactly(own);
  }

  @Test
  void readOfAValueIsFetchedIfPeersHoldOnlyMisses() throws IOException {
    startRequest("/balance").miss("balance:1").store();
    restartWithHolders("a", "b");

    startRequest("/balance").miss("balance:2").store();
    assertThat(lookupCount).isZero();
    Trace hit = startRequest("/balance").read("balance:3").store();

    assertThat(findTraces("balance:9")).containsExactly(hit);
  }

  @Test
  void examplesOfPeersAreRefreshedHourly() throws IOException {
    startRequest("/balance").read("balance:1").store();
    restartWithHolders("a", "b");
    scheduler.advanceTime(Duration.ofMinutes(61));

    Trace fresh = startRequest("/balance").read("balance:2").store();

    assertThat(findTraces("balance:9")).containsExactly(fresh);
  }

  @Test
  void jobIsNotAnnounced() {
    startJob().read("due:1").store();

    assertThat(announcedIds).isEmpty();
  }

  @Test
  void pushWithoutAConsumerFetchesItsTraceOnce() {
    startRequest("/order").read("cart:1").publish("audit", 77).store();
    scheduler.advanceTime(Duration.ofMinutes(2));

    assertThat(requestedKeys).filteredOn(key -> key.kind() == LookupKey.Kind.TRACE).hasSize(1);
    assertThat(requestedKeys).filteredOn(key -> key.kind() == LookupKey.Kind.MESSAGE).hasSize(6);
  }

  @Test
  void readOfAValueReplacesAMissAndIsListedAgain() throws IOException {
    Trace miss = startRequest("/balance").miss("balance:1").store();
    assertThat(findTraces("balance:9")).containsExactly(miss);
    long cursor = service.listSites(0).cursor();
    assertThat(service.listSites(cursor).sites()).isEmpty();

    Trace hit = startRequest("/balance").read("balance:2").store();
    startRequest("/balance").miss("balance:3").store();

    assertThat(findTraces("balance:9")).containsExactly(hit);
    assertThat(service.listSites(cursor).sites()).hasSize(1);
    assertThat(directory.toFile().list()).hasSize(1);
  }

  @Test
  void jobThatSelectsKeysByAPatternIsAReaderOfEach() throws IOException {
    Trace flush = startJob().access(AccessType.DELETE, "*").store();
    startRequest("/prices").read("price:*").store();

    assertThat(findTraces("price:7")).containsExactly(flush);
  }

  @Test
  void jobRunThatDidWorkOutranksLaterIdleRuns() throws IOException {
    startJob().read("due:1").store();
    Trace work = startJob().read("due:1").access(AccessType.WRITE, "index:1").store();
    scheduler.advanceTime(Duration.ofMinutes(5));
    startJob().read("due:1").store();

    assertThat(findTraces("due:9")).containsExactly(work);
    assertThat(findTraces("index:9")).containsExactly(work);
  }

  @Test
  void consumerReadsItsQueueEvenIfTheDeliveryIsLate() throws IOException {
    Trace publisher = startRequest("/order").read("cart:1").publish("payments", 77).store();
    Trace delivery =
        new Recorder(
                Protocol.REDIS, "CONSUME payments", Bytes.EMPTY, List.of(new MessageLink(77, 0)))
            .access(AccessType.WRITE, "paid:1")
            .store();
    scheduler.advanceTime(Duration.ofSeconds(20));
    startService();

    assertThat(findTraces("payments")).containsExactly(delivery);
    assertThat(findTraces("cart:9")).containsExactly(publisher, delivery);
  }

  @Test
  void wordIsAnIdIfTheRequestSuppliesItOrItVaries() throws IOException {
    Trace supplied = startRequest("/cart?user=ann").read("user:ann:cart").store();
    startRequest("/points").read("points_ann").store();
    assertThat(findTraces("points_eve")).isEmpty();
    Trace varied = startRequest("/points").read("points_bob").store();

    assertThat(findTraces("user:eve:cart")).containsExactly(supplied);
    assertThat(findTraces("user:eve:wallet")).isEmpty();
    assertThat(findTraces("points_eve")).containsExactly(varied);
  }

  @Test
  void queryReadsEveryRowOfItsTable() throws IOException {
    Trace report =
        startRequest("/report")
            .addCommand(
                Protocol.SQL,
                AccessType.READ,
                "orders:customer=5",
                ValueSummary.ofNumber(1),
                List.of())
            .store();

    assertThat(findTraces("orders:id=9")).containsExactly(report);
    assertThat(findTraces("orders_archive:id=9")).isEmpty();
  }

  @Test
  void genericHandlerIsAReaderOfEachOfItsTables() throws IOException {
    Map<String, Trace> tracesByKey = new HashMap<>();
    for (int index = 0; index < 60; index++) {
      String key = "t" + (char) ('g' + index / 20) + (char) ('g' + index % 20) + ":id=5";
      tracesByKey.put(
          key,
          startRequest("/entities")
              .addCommand(Protocol.SQL, AccessType.READ, key, ValueSummary.ofNumber(1), List.of())
              .store());
    }

    for (Map.Entry<String, Trace> expected : tracesByKey.entrySet()) {
      assertThat(findTraces(expected.getKey())).containsExactly(expected.getValue());
    }
  }

  @Test
  void offersARecentReadOfTheSameKey() throws IOException {
    Trace first = startRequest("/balance").read("balance:1").store();
    Trace sameKey = startRequest("/balance").read("balance:2").store();
    Event read = sameKey.events().get(1);
    latestReads.add(AccessRecord.of(read, read.accesses().get(0)));

    assertThat(findTraces("balance:2")).containsExactly(sameKey, first);
  }

  @Test
  void filesAreBoundedBySizeAndAge() throws IOException {
    List.of("a", "b", "c").forEach(name -> startRequest("/" + name).read(name + ":1").store());
    long totalBytes = Stream.of(directory.toFile().listFiles()).mapToLong(File::length).sum();
    Files.writeString(directory.resolve("torn.example"), "torn");
    var store =
        new ExampleStore(
            directory,
            totalBytes - 1,
            InstantSource.offset(InstantSource.system(), ExampleStore.MAX_AGE.plusDays(1)));

    store.loadFiles();
    assertThat(directory.toFile().list()).hasSize(2);
    store.expireExamples();
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void drainAndReadinessWaitForTwoCopiesOfEachExample(@TempDir Path peerDirectory)
      throws IOException {
    Trace page = startRequest("/balance").read("balance:1").store();
    List<Member> members = createMembers("a", "b", "c");
    Map<Member, ExampleService> services = new HashMap<>(Map.of(members.get(0), service));
    for (Member member : members.subList(1, 3)) {
      services.put(member, createPeerService(peerDirectory.resolve(member.id())));
    }
    ClusterMap map = ClusterMap.EMPTY.rebalancePartitions(members, Set.of("a"));
    List<ExampleRepair> repairs =
        members.stream()
            .map(
                member -> new ExampleRepair(member, services.get(member), () -> map, services::get))
            .toList();

    for (int index = 1; index < 3; index++) {
      repairs.get(0).runRoundIfDue();
      assertThat(repairs.get(0).isDrained()).isFalse();
      assertThat(repairs.get(index).isRecovered()).isFalse();
      repairs.get(index).runRoundIfDue();
      assertThat(repairs.get(index).isRecovered()).isTrue();
      assertThat(services.get(members.get(index)).readTraces(page.traceId())).containsExactly(page);
    }
    repairs.get(0).runRoundIfDue();
    assertThat(repairs.get(0).isDrained()).isTrue();
  }

  @Test
  void exampleWithTwoCopiesInOneZoneIsCopiedToAnother(@TempDir Path peerDirectory)
      throws IOException {
    Trace page = startRequest("/balance").read("balance:1").store();
    List<Member> members =
        Stream.of("east/a", "east/b", "west/c")
            .map(path -> new Member(path, path.charAt(5), Set.of(Role.COLLECTOR), path, "", ""))
            .toList();
    Map<Member, ExampleService> services = new HashMap<>(Map.of(members.get(0), service));
    ClusterMap map = ClusterMap.EMPTY.rebalancePartitions(members.subList(0, 1), Set.of());

    for (int count = 2; count <= members.size(); count++) {
      Member added = members.get(count - 1);
      services.put(added, createPeerService(peerDirectory.resolve(added.id())));
      ClusterMap grown = map.rebalancePartitions(members.subList(0, count), Set.of());
      new ExampleRepair(added, services.get(added), () -> grown, services::get).runRoundIfDue();

      assertThat(services.get(added).readTraces(page.traceId())).containsExactly(page);
    }
  }

  @Test
  void corruptFileIsCountedAndRestoredWithoutALookup(@TempDir Path peerDirectory)
      throws IOException {
    startRequest("/balance").read("balance:1").store();
    List<Member> members = createMembers("a", "b");
    ClusterMap map = ClusterMap.EMPTY.rebalancePartitions(members, Set.of());
    ExampleService peer = createPeerService(peerDirectory);
    ExampleRepair repair = new ExampleRepair(members.get(1), peer, () -> map, member -> service);
    repair.runRoundIfDue();
    Path file = peerDirectory.toFile().listFiles()[0].toPath();
    byte[] content = Files.readAllBytes(file);
    byte[] corrupt = content.clone();
    corrupt[corrupt.length / 2] ^= 1;
    Files.write(file, corrupt);

    for (int call = 0; call < 70; call++) {
      repair.runRoundIfDue();
    }

    assertThat(file).hasBinaryContent(content);
    assertThat(peer.getCorruptFileCount()).isOne();
  }

  @Test
  void emptyDiskNeedsNoRoundTripPerExample(@TempDir Path emptyDirectory) throws IOException {
    for (int index = 0; index < 70; index++) {
      startRequest("/page" + index).read("balance:1").store();
    }
    List<Member> members = createMembers("a", "b");
    ClusterMap map = ClusterMap.EMPTY.rebalancePartitions(members, Set.of());
    ExampleService empty = createPeerService(emptyDirectory);
    AtomicInteger requestCount = new AtomicInteger();
    var holder =
        (ExampleHolder)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ExampleHolder.class},
                (proxy, method, arguments) -> {
                  requestCount.incrementAndGet();
                  return method.invoke(service, arguments);
                });

    new ExampleRepair(members.get(1), empty, () -> map, member -> holder).runRoundIfDue();

    assertThat(empty.listStoredExamples()).hasSize(70);
    for (var example : empty.listStoredExamples()) {
      assertThat(empty.readTraces(example.traceId()))
          .isEqualTo(service.readTraces(example.traceId()));
    }
    assertThat(requestCount).hasValue(3);
  }

  /** Starts a new service, to which peers in {@code domains} announce the old one's examples. */
  private void restartWithHolders(String... domains) throws IOException {
    startService();
    lookupCount = 0;
    for (Member member : createMembers(domains)) {
      peerExamples.addAnnouncement(member, announcedIds, 0);
    }
  }

  private static List<Member> createMembers(String... ids) {
    return Stream.of(ids)
        .map(id -> new Member(id, id.charAt(0), Set.of(Role.COLLECTOR), id, id, id))
        .toList();
  }

  private ExampleService createPeerService(Path peerDirectory) throws IOException {
    return new ExampleService(
        peerDirectory,
        scheduler,
        scheduler,
        (keys, onResult) -> {},
        (keyHashes, onResult) -> onResult.accept(List.of()),
        new PeerExamples(member -> true, ids -> {}));
  }

  private List<Trace> findTraces(String key) throws IOException {
    List<Trace> traces = new ArrayList<>();
    for (var example : service.listExamples(List.of(new Resource(STORE, key, "")))) {
      traces.addAll(service.readTraces(example.traceId()));
    }
    return traces;
  }

  private Recorder startRequest(String uri) {
    RecordedRequest request = new RecordedRequest("GET", uri, List.of(), HttpBody.of(Bytes.EMPTY));
    return new Recorder(Protocol.HTTP, request.getPath(), request.encode(), List.of());
  }

  private Recorder startJob() {
    return new Recorder(Protocol.JOB, "JOB repair", Bytes.EMPTY, List.of());
  }

  /** Builds one trace. */
  private final class Recorder {
    private final long traceId = ++lastTraceId;
    private final long micros = System.currentTimeMillis() * 1000 + traceId;
    private final List<Event> events = new ArrayList<>();
    private final String endpoint;
    private int rootEndpointId;

    Recorder(Protocol protocol, String endpoint, Bytes request, List<MessageLink> links) {
      this.endpoint = endpoint;
      rootEndpointId = endpoint.hashCode();
      addEvent(EventKind.ENTRY, protocol, request, List.of(), links);
    }

    Recorder setRootEndpoint(int id) {
      rootEndpointId = id;
      return this;
    }

    Recorder increment(String key) {
      Access access =
          new Access(
              new Resource(STORE, key, ""),
              AccessType.INCREMENT,
              ValueSummary.ofNumber(1),
              ValueSummary.ofNumber(2));
      addEvent(EventKind.COMMAND, Protocol.REDIS, Bytes.EMPTY, List.of(access), List.of());
      return this;
    }

    Recorder read(String key) {
      return access(AccessType.READ, key);
    }

    Recorder miss(String key) {
      return addCommand(Protocol.REDIS, AccessType.READ, key, ValueSummary.ABSENT, List.of());
    }

    Recorder access(AccessType type, String key) {
      return addCommand(Protocol.REDIS, type, key, ValueSummary.ofNumber(1), List.of());
    }

    Recorder publish(String key, long messageId) {
      return addCommand(
          Protocol.REDIS,
          AccessType.APPEND,
          key,
          ValueSummary.UNKNOWN,
          List.of(new MessageLink(messageId, 0)));
    }

    Recorder addCommand(
        Protocol protocol,
        AccessType type,
        String key,
        ValueSummary value,
        List<MessageLink> links) {
      addEvent(
          EventKind.COMMAND,
          protocol,
          Bytes.EMPTY,
          List.of(new Access(new Resource(STORE, key, ""), type, value, value)),
          links);
      return this;
    }

    /** Passes the trace to the service in one batch, and lets a few seconds elapse. */
    Trace store() {
      BatchWriter writer = new BatchWriter();
      events.forEach(writer::addEvent);
      retainedEvents.addAll(events);
      service.observeBatch(
          Batch.decode(
              writer.finishBatch(
                  new BatchHeader(
                      new BatchId(1, traceId),
                      writer.getEventCount(),
                      0,
                      micros,
                      new Seal(micros, List.of(), false),
                      List.of(),
                      new EmitterLedger(0, 0, 0, 0, 0, 0),
                      List.of()))));
      scheduler.advanceTime(Duration.ofSeconds(5));
      return new Trace(traceId, events);
    }

    private void addEvent(
        EventKind kind,
        Protocol protocol,
        Bytes request,
        List<Access> accesses,
        List<MessageLink> links) {
      events.add(
          new Event(
              kind,
              new Origin(1, "shop", "shop-1", "build"),
              Site.of(
                  "shop",
                  endpoint,
                  List.of(new CodeFrame("Shop", "step" + events.size(), "Shop.java", 1))),
              new Position(traceId, Label.of(events.size()), micros, micros, micros),
              new TaskState(rootEndpointId, false, 0, 0),
              new Operation(protocol, "", request, Bytes.EMPTY, Completion.REPLIED),
              accesses,
              links));
    }
  }

  /** Runs workers' tasks and undelayed tasks at once. */
  private static final class ManualScheduler implements Scheduler, Worker {
    private final Queue<Map.Entry<Long, Runnable>> tasks =
        new PriorityQueue<>(Map.Entry.comparingByKey());
    private long nowMicros;

    void advanceTime(Duration duration) {
      long endMicros = nowMicros + TimeUnit.MICROSECONDS.convert(duration);
      while (tasks.element().getKey() <= endMicros) {
        nowMicros = tasks.element().getKey();
        tasks.remove().getValue().run();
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
      if (delayMicros == 0) {
        task.run();
      } else {
        tasks.add(Map.entry(nowMicros + delayMicros, task));
      }
    }

    @Override
    public <T> void submitTask(
        Callable<T> task, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
      onSuccess.accept(assertDoesNotThrow(task::call));
    }
  }
}
