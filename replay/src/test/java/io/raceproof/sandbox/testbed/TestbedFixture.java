package io.raceproof.sandbox.testbed;

import static org.assertj.core.api.Assertions.assertThat;

import com.example.sandboxed.SampleService;
import com.example.sandboxed.StockService;
import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.config.ServiceEntry;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.ConsumedValue;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.event.TaskState;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.HttpHeader;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.http.RecordedResponse;
import io.raceproof.protocol.io.JdkTools;
import io.raceproof.protocol.run.Perturbation;
import io.raceproof.protocol.witness.ReaderSource;
import io.raceproof.sandbox.build.BuildSelector;
import io.raceproof.sandbox.build.ImageSource;
import io.raceproof.sandbox.isolation.Isolation;
import io.raceproof.stores.api.StoreEnvironment;
import io.raceproof.stores.api.StoreSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** A testbed whose catalog holds {@link SampleService}, and recorded entries for it. */
final class TestbedFixture {
  static final long START_MICROS = 1_700_000_000_000_000L;

  private static final long BURST_LIMIT_BYTES = 4L << 30;
  private static final Path ROOT = Path.of(System.getProperty("raceproof.root"));
  private static final String AGENT_JAR =
      ROOT.resolve("agent/target/raceproof-agent.jar").toString();

  private final StoreSet stores;
  private final LocalTestbed testbed;

  private TestbedFixture(long memoryLimitBytes) throws IOException {
    Path directory = Files.createTempDirectory("testbed");
    Map<String, ServiceEntry> catalog = createCatalog(directory.toString());
    stores = new StoreSet(new StoreEnvironment(directory, catalog));
    testbed =
        new LocalTestbed(
            new TestbedSettings(
                catalog,
                AGENT_JAR,
                directory.toString(),
                Isolation.UNSHARE,
                memoryLimitBytes,
                BURST_LIMIT_BYTES),
            stores,
            ReaderSource.NONE,
            new BuildSelector(catalog, ImageSource.NONE));
    stores.setRouteListener(testbed.getRouter()::addRoute);
  }

  static TestbedFixture startRun(Origin... origins) throws IOException {
    return startRun(BURST_LIMIT_BYTES, origins);
  }

  static TestbedFixture startRun(long memoryLimitBytes, Origin... origins) throws IOException {
    TestbedFixture fixture = new TestbedFixture(memoryLimitBytes);
    fixture.testbed.startProcesses(Set.of(origins));
    fixture.beginNextRun();
    return fixture;
  }

  StoreSet getStores() {
    return stores;
  }

  LocalTestbed getTestbed() {
    return testbed;
  }

  void beginNextRun(Trace... recordedTraces) {
    testbed.endRun();
    testbed.beginRun(List.of(recordedTraces), Perturbation.NONE);
  }

  void injectRequest(Origin origin, long traceId, String uri) {
    testbed.injectEntry(createRequestEntry(origin, traceId, uri, 0));
  }

  void injectJob(Origin origin, long traceId, String jobName) {
    testbed.injectEntry(createJobEntry(origin, traceId, jobName));
  }

  Optional<Duration> findJobPeriod(Origin origin, String jobName) {
    return testbed.findJobPeriod(createJobEntry(origin, 1, jobName));
  }

  private static Event createJobEntry(Origin origin, long traceId, String jobName) {
    return createEntry(
        origin, traceId, Label.of(0), createOperation(Protocol.JOB, jobName, Bytes.EMPTY));
  }

  <G extends Gate> G getOnlyGate(Class<G> type) {
    List<G> gates = testbed.listGates().stream().filter(type::isInstance).map(type::cast).toList();
    assertThat(gates).hasSize(1);
    return gates.get(0);
  }

  void answerCall(String body) {
    testbed.answerCall(
        getOnlyGate(Gate.Call.class),
        new RecordedResponse(200, List.of(), HttpBody.of(Bytes.ofUtf8(body))).encode());
  }

  /** Returns the response bodies of the entries that completed since the previous call. */
  List<String> takeResponses() {
    return testbed.takeCompletedEvents().stream()
        .filter(event -> event.kind() == EventKind.ENTRY)
        .map(
            event ->
                RecordedResponse.decode(event.operation().response()).body().content().toUtf8())
        .toList();
  }

  /** The recorded port differs from the catalog's, and the recorded credential is redacted. */
  static Event createRequestEntry(Origin origin, long traceId, String uri, int... path) {
    RecordedRequest request =
        new RecordedRequest(
            "POST",
            uri,
            List.of(new HttpHeader("authorization", "redacted")),
            HttpBody.of(Bytes.EMPTY));
    return createEntry(
        origin,
        traceId,
        Label.of(path),
        createOperation(Protocol.HTTP, ":31000", request.encode()));
  }

  /** Returns the {@code VALUES} event {@code event} with every value set to {@code replacement}. */
  static Event replaceValues(Event event, long replacement) {
    List<ConsumedValue> values =
        ConsumedValue.decodeAll(event.operation().request()).stream()
            .map(value -> new ConsumedValue(value.source(), value.callerHash(), replacement))
            .toList();
    return event.withOperation(
        createOperation(Protocol.RUNTIME, "", ConsumedValue.encodeAll(values)));
  }

  private static Operation createOperation(Protocol protocol, String target, Bytes request) {
    return new Operation(protocol, target, request, Bytes.EMPTY, Completion.REPLIED);
  }

  private static Event createEntry(Origin origin, long traceId, Label label, Operation operation) {
    return new Event(
        EventKind.ENTRY,
        origin,
        Site.of(origin.service(), "", List.of()),
        new Position(traceId, label, START_MICROS, START_MICROS, START_MICROS),
        new TaskState(0, false, 0, 0),
        operation,
        List.of(),
        List.of());
  }

  private static Map<String, ServiceEntry> createCatalog(String directory) {
    String java = JdkTools.getPath("java");
    List<String> command =
        List.of(java, "-cp", System.getProperty("java.class.path"), SampleService.class.getName());
    List<String> wrapper =
        new ArrayList<>(
            List.of("sh", "-c", "\"$@\"; echo ended", "wrapper", java, "-javaagent:" + AGENT_JAR));
    wrapper.addAll(command.subList(1, command.size()));
    int port = SampleService.PORT;
    Duration timeout = Duration.ofMinutes(2);
    return Map.of(
        "sample",
        new ServiceEntry(
            command, Map.of("CRON_JOBS", "1"), directory, port, null, timeout, Map.of()),
        "stock",
        new ServiceEntry(
            List.of(java, "-cp", command.get(2), StockService.class.getName()),
            Map.of(),
            directory,
            port,
            null,
            timeout,
            Map.of()),
        "wrapped",
        new ServiceEntry(
            wrapper,
            Map.of("STARTUP_URL", "http://sample.invalid/echo"),
            directory,
            port,
            null,
            timeout,
            Map.of("authorization", "Bearer sandbox")),
        "exiting",
        new ServiceEntry(
            List.of("sh", "-c", "echo ERROR: $DB_PASSWORD was rejected; seq 20; exit 7"),
            Map.of("DB_PASSWORD", "hunter2"),
            directory,
            port,
            null,
            timeout,
            Map.of()),
        "not-java",
        new ServiceEntry(
            List.of("sleep", "600"),
            Map.of(),
            directory,
            port,
            null,
            Duration.ofSeconds(1),
            Map.of()));
  }
}
