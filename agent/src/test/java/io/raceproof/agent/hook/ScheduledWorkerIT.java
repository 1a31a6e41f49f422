package io.raceproof.agent.hook;

import static io.raceproof.agent.testing.HttpApp.isHttpEvent;
import static org.assertj.core.api.Assertions.assertThat;

import com.example.jdk.ScheduledWorkerApp;
import io.raceproof.agent.testing.HttpApp;
import io.raceproof.agent.testing.InstrumentedJvm;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.WorkerJobFrames;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ScheduledWorkerIT {
  private HttpApp app;

  @BeforeAll
  void startApp() throws IOException {
    app = new HttpApp(InstrumentedJvm.start(ScheduledWorkerApp.class));
  }

  @AfterAll
  void stopApp() throws IOException {
    app.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"draining", "submitting", "netty"})
  void siteNamesTheJobThatServesTheQueue(String name) throws Exception {
    assertThat(WorkerJobFrames.streamJobNames(requireCallInRequestTrace(name).site()))
        .singleElement()
        .asString()
        .startsWith(ScheduledWorkerApp.class.getName());
  }

  @ParameterizedTest
  @ValueSource(strings = {"reporting", "starting-worker"})
  void siteOmitsAJobThatAReplayMustNotRunAfterEachStep(String name) throws Exception {
    assertThat(WorkerJobFrames.streamJobNames(requireCallInRequestTrace(name).site())).isEmpty();
  }

  @Test
  void nettyJobHasOneTracePerRunAndKeepsItsFailure() throws Exception {
    assertThat(app.post("/failing-netty-job", "").response().body())
        .isEqualTo("java.lang.IllegalStateException: run 3");

    List<Event> calls =
        app.waitForEvents(2, event -> isHttpEvent(event, EventKind.CALL, "/mark/periodic"));
    assertThat(calls).extracting(call -> call.position().traceId()).doesNotHaveDuplicates();
  }

  private Event requireCallInRequestTrace(String name) throws Exception {
    HttpApp.Exchange exchange = app.post("/" + name, "");
    Event call = app.waitForEvent(event -> isHttpEvent(event, EventKind.CALL, "/mark/" + name));
    assertThat(call.position().traceId()).isEqualTo(exchange.traceId());
    return call;
  }
}
