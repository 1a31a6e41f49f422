package io.raceproof.server.kubernetes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import io.raceproof.protocol.status.EmitterStatus;
import io.raceproof.protocol.status.EventCounts;
import io.raceproof.server.testing.StubServer;
import java.io.IOException;
import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The emitter started at 10:00 and last sealed at 10:30. It is now 10:31. */
class EndedEmitterFinderTest {
  private static final String RUNNING = "'state': {'running': {'startedAt': '@09:59'}}";
  private static final String POD =
      """
      {'metadata': {'name': 'wallet-1', 'creationTimestamp': '@09:58'},
       'spec': {'nodeName': 'machine', 'containers': [
         {'name': 'app', 'env': [{'name': 'JAVA_TOOL_OPTIONS', 'value': '-javaagent:/raceproof.jar'}]},
         {'name': 'istio-proxy'}, {'name': 'logs', 'args': ['tail']}]},
       'status': {'phase': 'Running', 'containerStatuses': [
         {'name': 'app', %1$s}, {'name': 'istio-proxy', %1$s}, {'name': 'logs', %1$s}]}}"""
          .formatted(RUNNING);
  private static final String NODE =
      "{'metadata': {'name': 'machine'}, 'status': {'conditions': ["
          + "{'type': 'DiskPressure', 'status': 'False'}, {'type': 'Ready', 'status': 'True'}]}}";

  private final AtomicInteger requestCount = new AtomicInteger();
  private volatile List<String> pods = List.of(POD);
  private volatile List<String> nodes = List.of(NODE);
  private volatile String errorBody;
  private volatile int status = 200;
  private StubServer server;
  private EndedEmitterFinder finder;

  @BeforeEach
  void startServer() throws IOException {
    server = new StubServer(this::servePage);
    finder = new EndedEmitterFinder(new KubernetesClient(URI.create(server.url), null));
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void silenceInARunningPodIsNoEvidence() throws IOException {
    assertThat(findEnded(EmitterStatus.State.SILENT)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"Unknown", "False"})
  void lostNodeIsEvidenceOnlyForASilentEmitter(String ready) throws IOException {
    nodes = List.of(NODE.replace("'True'", "'" + ready + "'"));

    assertThat(findEnded(EmitterStatus.State.LIVE)).isEmpty();
    assertThat(findEnded(EmitterStatus.State.SILENT).get("id1")).contains("node machine");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "'Running' | 'Failed' | phase Failed",
        "'@09:58' | '@10:30' | replaced",
        "'@09:58' | '@09:58', 'deletionTimestamp': '@10:30' | grace period is over",
        "'@09:58' | '@09:58', 'deletionTimestamp': '@10:32' |",
        "'machine' | 'deleted' | node deleted"
      })
  void readsTheStateOfThePod(String original, String replacement, String expected)
      throws IOException {
    pods = List.of(POD.replace(original, replacement));

    assertEvidence(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "app | 'state': {'terminated': {'finishedAt': '@10:30'}} | terminated",
        "app | 'state': {'waiting': {}}, 'lastState': {'terminated': {'finishedAt': '@10:30'}} | terminated",
        "app | 'state': {'running': {'startedAt': '@10:30'}}, 'lastState': {'terminated': {'finishedAt': '@10:30'}} | terminated",
        "app | 'state': {'running': {'startedAt': '@09:59'}}, 'lastState': {'terminated': {'finishedAt': '@09:59'}} |",
        "app | 'state': {'waiting': {}} |",
        "istio-proxy | 'state': {'terminated': {'finishedAt': '@10:30'}} |",
        "logs | 'state': {'terminated': {'finishedAt': '@10:30'}} |"
      })
  void onlyTheEndOfTheAgentsContainerIsEvidence(String name, String state, String expected)
      throws IOException {
    pods = List.of(POD.replace(name + "', " + RUNNING, name + "', " + state));

    assertEvidence(expected);
  }

  @Test
  void missingPodIsEvidenceOnlyIfItWasSeen() throws IOException {
    pods = List.of();
    assertEvidence(null);

    pods = List.of(POD);
    assertEvidence(null);
    pods = List.of();
    assertEvidence("no longer exists");
  }

  @Test
  void runningPodOfTheSameNameInAnotherNamespaceKeepsTheEmitter() throws IOException {
    pods = List.of(POD.replace("'Running'", "'Failed'"), POD);

    assertEvidence(null);
  }

  @ParameterizedTest
  @CsvSource({"wallet, Failed", "other,"})
  void namesakeWithoutTheAgentIsIgnoredOnlyBesideAPodOfTheService(String service, String expected)
      throws IOException {
    String variable = "'JAVA_TOOL_OPTIONS', 'value': '-javaagent:/raceproof.jar'";
    pods =
        List.of(
            POD.replace("'Running'", "'Failed'")
                .replace(variable, "'RACEPROOF_SERVICE', 'value': '" + service + "'"),
            POD.replace(variable, "'MODE', 'value': 'staging'"));

    assertEvidence(expected);
  }

  @ParameterizedTest
  @CsvSource({"403, {}", "200, {}", "200, null", "200, <html>", "200, ''"})
  void failedListIsNoEvidence(int failedStatus, String body) throws IOException {
    findEnded(EmitterStatus.State.LIVE);
    status = failedStatus;
    errorBody = body;

    assertThatThrownBy(() -> findEnded(EmitterStatus.State.SILENT)).isInstanceOf(IOException.class);
  }

  @Test
  void readsEveryPageForALostZoneAndNothingForAKnownLiveFleet() throws IOException {
    int count = KubernetesClient.MAX_SELECTED_NAME_COUNT + 5;
    pods = IntStream.range(0, count).mapToObj(i -> POD.replace("wallet-1", "wallet-" + i)).toList();
    finder.findEnded(createRoster(count, EmitterStatus.State.LIVE), parseTime("10:31"));
    requestCount.set(0);
    finder.findEnded(createRoster(count, EmitterStatus.State.LIVE), parseTime("10:31"));
    assertThat(requestCount).hasValue(0);
    List<EmitterStatus> silent = createRoster(count, EmitterStatus.State.SILENT);
    assertThat(finder.findEnded(silent, parseTime("10:31"))).isEmpty();

    nodes = List.of(NODE.replace("'True'", "'Unknown'"));

    assertThat(finder.findEnded(silent, parseTime("10:31"))).hasSize(count);
  }

  private void assertEvidence(String expected) throws IOException {
    String evidence = findEnded(EmitterStatus.State.SILENT).get("id1");
    if (expected == null) {
      assertThat(evidence).isNull();
    } else {
      assertThat(evidence).contains(expected);
    }
  }

  private Map<String, String> findEnded(EmitterStatus.State state) throws IOException {
    return finder.findEnded(createRoster(2, state), parseTime("10:31"));
  }

  private static List<EmitterStatus> createRoster(int count, EmitterStatus.State state) {
    return IntStream.range(0, count)
        .mapToObj(
            index ->
                new EmitterStatus(
                    "id" + index,
                    "wallet",
                    "wallet-" + index + "/7",
                    "build",
                    state,
                    parseTime("10:00"),
                    parseTime("10:30"),
                    null,
                    false,
                    false,
                    EventCounts.ZERO))
        .toList();
  }

  private static Instant parseTime(String time) {
    return Instant.parse("2027-01-08T" + time + ":00Z");
  }

  /** Ignores the selector, and sends one item per page. */
  private void servePage(HttpExchange exchange) throws IOException {
    requestCount.incrementAndGet();
    List<String> items = exchange.getRequestURI().getPath().endsWith("pods") ? pods : nodes;
    int index =
        Integer.parseInt(exchange.getRequestURI().getQuery().replaceFirst(".*continue=", "0"));
    String page =
        "{'kind': 'ItemList', 'metadata': {'continue': '%s'}, 'items': [%s]}"
            .formatted(
                index + 1 < items.size() ? String.valueOf(index + 1) : "",
                items.isEmpty() ? "" : items.get(index))
            .replaceAll("@(\\d\\d:\\d\\d)", "2027-01-08T$1:00Z")
            .replace('\'', '"');
    exchange.sendResponseHeaders(status, 0);
    exchange.getResponseBody().write((errorBody == null ? page : errorBody).getBytes(UTF_8));
  }
}
