package io.raceproof.agent.hook.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.example.grpc.GrpcApplication;
import com.example.grpc.GrpcApplication.Stub;
import io.raceproof.agent.testing.HttpApp;
import io.raceproof.agent.testing.InstrumentedJvm;
import io.raceproof.payload.HttpBodies;
import io.raceproof.protocol.batch.UnwatchedOperation;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.HttpHeader;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.http.RecordedResponse;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** What the gRPC hook records, in both modes. The empty version is the test class path's. */
@ParameterizedClass
@CsvSource({"RECORD, 1.30.2", "REPLAY, 1.30.2", "RECORD, ''", "REPLAY, ''"})
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class GrpcIT {
  private static final String SERVICE = "/bank.v1.Accounts/";

  @Parameter(0)
  InstrumentedJvm.Mode mode;

  @Parameter(1)
  String version;

  private HttpApp app;

  @BeforeParameterizedClassInvocation
  void startApplication(InstrumentedJvm.Mode selectedMode, String selectedVersion)
      throws IOException {
    String classPath = System.getProperty("java.class.path");
    String builder = "io.grpc.netty.NettyServerBuilder";
    if (!selectedVersion.isEmpty()) {
      builder = "io.grpc.netty.shaded." + builder;
      classPath =
          classPath.replaceAll("[^:]*/grpc-[^/:]*\\.jar:?", "")
              + ":"
              + InstrumentedJvm.AGENT_TARGET.resolve("grpc-" + selectedVersion + "/*");
    }
    app =
        new HttpApp(
            InstrumentedJvm.start(
                selectedMode, List.of("-cp", classPath, GrpcApplication.class.getName(), builder)));
  }

  @AfterParameterizedClassInvocation(injectArguments = false)
  void stopApplication() throws IOException {
    app.getJvm().close();
    assertThat(app.getJvm().getOutput()).doesNotContain("raceproof-agent:");
  }

  @ParameterizedTest
  @EnumSource
  void joinsTheCalleeAndRecordsItsMessages(Stub stub) throws Exception {
    HttpApp.Exchange exchange = app.post("/" + stub + "/Echo", "");
    Event call = app.waitForEvent(exchange, EventKind.CALL, SERVICE + "Echo");
    Event callee = app.waitForEvent(exchange, EventKind.ENTRY, SERVICE + "Echo");

    assertThat(exchange.response().body()).isEqualTo("OK");
    assertThat(callee.getPath()).isEqualTo(call.getPath().appendStep(0));
    assertThat(callee.site().endpoint()).isEqualTo("POST " + SERVICE + "Echo");
    assertThat(call.operation().target()).isEqualTo("127.0.0.1" + callee.operation().target());
    assertThat(exchange.followsEvent(callee)).isTrue();
    RecordedRequest request = RecordedRequest.decode(callee.operation().request());
    assertThat(HttpBodies.decodeBody(request).toUtf8())
        .startsWith("{\"name\":\"ann\",\"password\":");
    assertThat(decodeResponse(callee).body()).isEqualTo(request.body());
    if (mode == InstrumentedJvm.Mode.RECORD) {
      assertThat(decodeResponse(call).body()).isEqualTo(HttpBody.AT_CALLEE);
      assertThat(call + " " + callee).contains("Bearer").doesNotContain("hunter2", "opensesame");
    } else {
      assertThat(decodeResponse(call).body()).isEqualTo(request.body());
    }
  }

  @ParameterizedTest
  @EnumSource
  void recordsAnErrorStatusAsAReply(Stub stub) throws Exception {
    HttpApp.Exchange exchange = app.post("/" + stub + "/Refuse", "");
    RecordedResponse response =
        decodeResponse(app.waitForEvent(exchange, EventKind.CALL, SERVICE + "Refuse"));

    assertThat(exchange.response().body()).isEqualTo("ALREADY_EXISTS");
    assertThat(
            exchange.followsEvent(app.waitForEvent(exchange, EventKind.ENTRY, SERVICE + "Refuse")))
        .isTrue();
    assertThat(response.status()).isEqualTo(409);
    assertThat(response.headers())
        .contains(
            new HttpHeader("grpc-status", "6"), new HttpHeader("grpc-message", "100%25 taken"));
  }

  @Test
  void recordsAHandlersException() throws Exception {
    HttpApp.Exchange exchange = app.post("/BLOCKING/Throw", "");

    assertThat(exchange.response().body()).isEqualTo("UNKNOWN");
    assertThat(
            decodeResponse(app.waitForEvent(exchange, EventKind.ENTRY, SERVICE + "Throw")).status())
        .isEqualTo(500);
  }

  @Test
  void followsWorkThroughAContextExecutor() throws Exception {
    HttpApp.Exchange exchange = app.post("/BLOCKING/EchoLater", "");
    Event call = app.waitForEvent(exchange, EventKind.CALL, SERVICE + "EchoLater");
    Event values =
        app.waitForEvent(
            event ->
                event.kind() == EventKind.VALUES
                    && event.position().traceId() == exchange.traceId());

    assertThat(values.getPath().isInside(call.getPath())).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void callPastItsDeadlineStaysUnjoined(Stub stub) throws Exception {
    assumeTrue(mode == InstrumentedJvm.Mode.RECORD, "only a router ends a replayed deadline");
    HttpApp.Exchange exchange = app.post("/" + stub + "/Hang", "");
    Event call = app.waitForEvent(exchange, EventKind.CALL, SERVICE + "Hang");

    assertThat(exchange.response().body()).isEqualTo("DEADLINE_EXCEEDED");
    assertThat(call.operation().completion()).isEqualTo(Completion.TIMED_OUT);
    assertThat(exchange.getResponseLabel().unjoined())
        .anyMatch(call.getPath().appendStep(0)::isInside);
  }

  @Test
  void countsAStreamingCallOnBothSides() throws Exception {
    assumeTrue(mode == InstrumentedJvm.Mode.RECORD, "only batches carry the counts");

    assertThat(app.post("/ASYNC/Watch", "").response().body()).isEqualTo("OK");
    app.getJvm().waitForEvents(events -> app.getJvm().getUnwatched().size() >= 2);
    assertThat(app.getJvm().getUnwatched())
        .containsExactlyInAnyOrder(
            new UnwatchedOperation("grpc", "streaming call to bank.v1.Accounts/Watch", 1),
            new UnwatchedOperation("grpc", "streaming request to bank.v1.Accounts/Watch", 1));
  }

  private static RecordedResponse decodeResponse(Event event) {
    return RecordedResponse.decode(event.operation().response());
  }
}
