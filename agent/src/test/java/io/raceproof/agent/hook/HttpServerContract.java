package io.raceproof.agent.hook;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.agent.testing.HttpApp;
import io.raceproof.agent.testing.InstrumentedJvm;
import io.raceproof.protocol.clock.CausalContext;
import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.HttpHeader;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.http.RecordedResponse;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What every HTTP server hook must record, in both modes. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class HttpServerContract {
  private static final String CARD_NUMBER = "4111111111111111";

  HttpApp app;
  InstrumentedJvm.Mode mode;

  void startApp(InstrumentedJvm.Mode agentMode, List<String> javaArguments) throws IOException {
    mode = agentMode;
    app = new HttpApp(InstrumentedJvm.start(mode, javaArguments));
  }

  @AfterParameterizedClassInvocation(injectArguments = false)
  void stopApp() throws IOException {
    app.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20_000})
  void recordsTheRequestAndTheResponse(int repeatCount) throws Exception {
    String body = "a line;".repeat(repeatCount);
    HttpApp.Exchange exchange =
        app.post("/orders/812?note=a%20b", body, "Content-Type", "text/plain", "X-Tenant", "north");
    Event entry = app.waitForEvent(exchange, EventKind.ENTRY, "/orders/812");
    RecordedRequest request = RecordedRequest.decode(entry.operation().request());
    RecordedResponse response = RecordedResponse.decode(entry.operation().response());

    assertThat(exchange.response().body()).isEqualTo("echo " + body);
    assertThat(entry.getPath()).isEqualTo(StepPath.of(1, 0));
    assertThat(entry.site().endpoint()).matches("POST /orders/\\{\\w*}");
    assertThat(app.getUrl()).endsWith(entry.operation().target());
    assertThat(request.uri()).isEqualTo("/orders/812?note=a%20b");
    assertThat(request.headers()).contains(new HttpHeader("x-tenant", "north"));
    assertThat(request.body()).isEqualTo(HttpBody.of(Bytes.ofUtf8(body)));
    assertThat(response.status()).isEqualTo(201);
    assertThat(response.headers()).contains(new HttpHeader("x-shop", "woodvale"));
    assertThat(response.body()).isEqualTo(HttpBody.of(Bytes.ofUtf8("echo " + body)));
  }

  @Test
  void leavesABodyThatTheHandlerIgnoredToTheCaller() throws Exception {
    HttpApp.Exchange exchange = app.post("/ignore-body", "unread");
    HttpBody recorded =
        RecordedRequest.decode(
                app.waitForEvent(exchange, EventKind.ENTRY, "/ignore-body").operation().request())
            .body();
    boolean leftToCaller = exchange.response().headers().firstValue("raceproof-bodies").isPresent();

    assertThat(
            recorded.equals(HttpBody.of(Bytes.ofUtf8("unread")))
                || (leftToCaller && recorded.capture() == HttpBody.Capture.TRUNCATED))
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"/accept-unread", "/reject-unread"})
  void recordsAnUnreadBodyWhateverTheStatus(String path) throws Exception {
    try (Socket socket =
        new Socket(InetAddress.getLoopbackAddress(), URI.create(app.getUrl()).getPort())) {
      socket
          .getOutputStream()
          .write(
              Bytes.ofUtf8(
                      "POST " + path + " HTTP/1.1\r\nHost: shop\r\nContent-Length: 2\r\n\r\n{}")
                  .unwrap());

      Event entry = app.waitForEvent(event -> HttpApp.isHttpEvent(event, EventKind.ENTRY, path));

      assertThat(RecordedRequest.decode(entry.operation().request()).body())
          .isEqualTo(HttpBody.of(Bytes.ofUtf8("{}")));
    }
  }

  @Test
  void callerWithoutAnAgentStartsATraceAndGetsNoContext() throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(app.getUrl() + "/orders/77"))
            .header("Content-Type", "text/plain")
            .POST(HttpRequest.BodyPublishers.ofString("x"))
            .build();
    HttpResponse<Void> response =
        HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.discarding());

    assertThat(response.headers().firstValue(CausalContext.HEADER_NAME)).isEmpty();
    assertThat(
            app.waitForEvent(event -> HttpApp.isHttpEvent(event, EventKind.ENTRY, "/orders/77"))
                .getPath())
        .isEqualTo(StepPath.of(0));
  }

  @Test
  void workAfterTheResponseIsConcurrentWithTheCaller() throws Exception {
    HttpApp.Exchange exchange = app.post("/after-response", "");
    Event mark = app.waitForEvent(exchange, EventKind.ENTRY, "/mark");

    assertThat(exchange.followsEvent(mark)).isFalse();
    assertThat(mark.task().detached()).isTrue();
  }

  @Test
  void responseFromAnotherThreadFollowsThatThreadsWork() throws Exception {
    HttpApp.Exchange exchange = app.post("/async", "");
    Event entry = app.waitForEvent(exchange, EventKind.ENTRY, "/async");

    assertThat(RecordedResponse.decode(entry.operation().response()).body().content())
        .hasToString("late");
    assertThat(exchange.followsEvent(app.waitForEvent(exchange, EventKind.ENTRY, "/mark")))
        .isTrue();
  }

  @Test
  void redactsSecretsOnlyWhenRecording() throws Exception {
    HttpApp.Exchange exchange =
        app.post(
            "/orders/1?card=" + CARD_NUMBER,
            CARD_NUMBER,
            "Content-Type",
            "text/plain",
            "Authorization",
            "Bearer top-secret",
            "Cookie",
            "id=top-secret");
    String recorded =
        app.waitForEvent(exchange, EventKind.ENTRY, "/orders/1").operation().toString();

    assertThat(exchange.response().body()).isEqualTo("echo " + CARD_NUMBER);
    assertThat(recorded.contains(CARD_NUMBER)).isEqualTo(mode == InstrumentedJvm.Mode.REPLAY);
    assertThat(recorded.contains("top-secret")).isEqualTo(mode == InstrumentedJvm.Mode.REPLAY);
  }
}
