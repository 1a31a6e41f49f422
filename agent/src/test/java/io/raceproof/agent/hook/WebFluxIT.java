package io.raceproof.agent.hook;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.raceproof.agent.testing.HttpApp;
import io.raceproof.agent.testing.InstrumentedJvm;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.CodeFrame;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.http.RecordedResponse;
import io.raceproof.testsupport.SpringProjects;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs the server contract and Reactor's operators on WebFlux. The system property {@code
 * test.webflux.versions} lists other versions of Spring Boot to test.
 */
@ParameterizedClass
@MethodSource("listVersions")
class WebFluxIT extends HttpServerContract {
  private static final String DEFAULT_VERSIONS = "2.2.13.RELEASE,4.2.0";

  @Parameter(0)
  String version;

  @Parameter(1)
  InstrumentedJvm.Mode agentMode;

  static Stream<Arguments> listVersions() {
    return Stream.of(System.getProperty("test.webflux.versions", DEFAULT_VERSIONS).split(",", -1))
        .flatMap(
            name ->
                Stream.of(InstrumentedJvm.Mode.values()).map(value -> Arguments.of(name, value)));
  }

  @BeforeParameterizedClassInvocation
  void startWebFluxApp(String selectedVersion, InstrumentedJvm.Mode selectedMode) throws Exception {
    List<String> arguments =
        new ArrayList<>(
            SpringProjects.buildProject("spring-webflux", 0, "boot.version=" + selectedVersion));
    arguments.add("--server.http2.enabled=true");
    arguments.add("--server.netty.h2c-max-content-length=1MB");
    startApp(selectedMode, arguments);
  }

  @Test
  void recordsEachStreamOfAnHttp2Connection() throws Exception {
    assumeFalse(version.startsWith("2.2."), "this version has HTTP/2 only over TLS");
    HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_2).build();
    // The first request upgrades the connection.
    client.send(
        HttpRequest.newBuilder(URI.create(app.getUrl())).build(), BodyHandlers.discarding());

    for (String body : List.of("first", "second")) {
      String path = "/orders/" + body;
      HttpRequest request =
          HttpRequest.newBuilder(URI.create(app.getUrl() + path))
              .header("Content-Type", "text/plain")
              .POST(HttpRequest.BodyPublishers.ofString(body))
              .build();

      assertThat(client.send(request, BodyHandlers.discarding()).version())
          .isEqualTo(HttpClient.Version.HTTP_2);
      Event entry = app.waitForEvent(event -> HttpApp.isHttpEvent(event, EventKind.ENTRY, path));
      assertThat(app.getUrl()).endsWith(entry.operation().target());
      assertThat(RecordedRequest.decode(entry.operation().request()).body())
          .isEqualTo(HttpBody.of(Bytes.ofUtf8(body)));
      assertThat(RecordedResponse.decode(entry.operation().response()).body().content())
          .hasToString("echo " + body);
    }
  }

  @Test
  void namesTheEndpointAfterItsRoute() throws Exception {
    HttpApp.Exchange exchange = app.post("/orders/abc", "x", "Content-Type", "text/plain");

    assertThat(app.waitForEvent(exchange, EventKind.ENTRY, "/orders/abc").site().endpoint())
        .isEqualTo("POST /orders/{id}");
  }

  @Test
  void siteHasTheFramesThatAssembledThePublisher() throws Exception {
    MarkedTrace trace = MarkedTrace.post(app, "/operators/zip");
    Site left = trace.waitForCall("left").site();

    assertThat(left.frames()).extracting(CodeFrame::methodName).startsWith("mark", "applyOperator");
    assertThat(left).isNotEqualTo(trace.waitForCall("right").site());
    assertThat(MarkedTrace.post(app, "/operators/zip").waitForCall("left").site()).isEqualTo(left);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "then",
        "concatMap",
        "publishOn",
        "block",
        "future",
        "toFuture",
        "create",
        "cache"
      })
  void sequentialOperatorOrdersItsSources(String operator) throws Exception {
    MarkedTrace.post(app, "/operators/" + operator).assertSequential();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"zip", "when", "merge", "flatMap", "flatMapSequential", "parallel", "fused"})
  void concurrentOperatorForksAndJoinsItsSources(String operator) throws Exception {
    MarkedTrace.post(app, "/operators/" + operator).assertForkedAndJoined();
  }

  @Test
  void subscriptionThatNothingAwaitsStaysConcurrent() throws Exception {
    MarkedTrace.post(app, "/operators/subscribe").assertLeftDetached();
  }

  @ParameterizedTest
  @ValueSource(strings = {"create", "cache"})
  void signalFromAnotherRequestResumesTheSubscribersRequest(String source) throws Exception {
    MarkedTrace.assertWaiterKeepsItsTrace(app, "/wait/" + source);
  }

  @Test
  void queuedPublisherRunsForTheRequestThatAssembledIt() throws Exception {
    MarkedTrace queueing = MarkedTrace.post(app, "/queue-work");
    MarkedTrace running = MarkedTrace.post(app, "/run-work");

    assertThat(queueing.isOrdered("queued", "continued")).isTrue();
    assertThat(running.precedesResponse("runner")).isTrue();
  }

  @Test
  void workForAnotherRequestsQueuedValueIsCountedInsteadOfAttributed() throws Exception {
    app.post("/queue-value/other", "");
    MarkedTrace running = MarkedTrace.post(app, "/run-value/none");

    MarkedTrace.assertUnattributed(app, "other");
    MarkedTrace.assertUnattributed(app, "supplied-other");
    assertThat(running.precedesResponse("started")).isTrue();

    MarkedTrace uncontended = MarkedTrace.post(app, "/run-value/same");

    assertThat(uncontended.precedesResponse("same")).isFalse();
    assertThat(uncontended.isOrdered("started", "supplied-same")).isTrue();
  }

  @Test
  void workerThatSeveralRequestsFeedIsCountedInsteadOfAttributed() throws Exception {
    MarkedTrace.post(app, "/feed-worker/own").waitForMark("own");
    app.post("/feed-worker/foreign", "");

    MarkedTrace.assertUnattributed(app, "foreign");
  }
}
