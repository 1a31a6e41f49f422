package io.raceproof.agent.hook;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.agent.testing.HttpApp;
import io.raceproof.agent.testing.InstrumentedJvm;
import io.raceproof.protocol.event.CodeFrame;
import io.raceproof.testsupport.SpringProjects;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs Kotlin's coroutine builders in suspending WebFlux controllers. The system property {@code
 * test.coroutines.version} selects another version of kotlinx.coroutines.
 */
@ParameterizedClass
@EnumSource(InstrumentedJvm.Mode.class)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class CoroutinesIT {
  @Parameter InstrumentedJvm.Mode agentMode;

  private HttpApp app;

  @BeforeParameterizedClassInvocation
  void startApp(InstrumentedJvm.Mode mode) throws Exception {
    String version = System.getProperty("test.coroutines.version");
    String[] properties =
        version == null ? new String[0] : new String[] {"coroutines.version=" + version};
    app =
        new HttpApp(
            InstrumentedJvm.start(
                mode, SpringProjects.buildProject("spring-kotlin", 0, properties)));
  }

  @AfterParameterizedClassInvocation(injectArguments = false)
  void stopApp() throws IOException {
    app.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"withContext", "withTimeout", "runBlocking", "await", "future", "flow"})
  void sequentialBuilderOrdersItsSteps(String builder) throws Exception {
    MarkedTrace.post(app, "/operators/" + builder).assertSequential();
  }

  @ParameterizedTest
  @ValueSource(strings = {"awaitAll", "joinAll", "coroutineScope"})
  void concurrentBuilderForksAndJoinsItsSteps(String builder) throws Exception {
    MarkedTrace.post(app, "/operators/" + builder).assertForkedAndJoined();
  }

  @Test
  void coroutineThatNothingAwaitsStaysConcurrent() throws Exception {
    MarkedTrace.post(app, "/operators/launch").assertLeftDetached();
  }

  @Test
  void siteHasTheSuspendingFunctionAndTheCodeThatLaunchedIt() throws Exception {
    assertThat(MarkedTrace.post(app, "/operators/launch").waitForCall("left").site().frames())
        .extracting(CodeFrame::methodName)
        .startsWith("mark")
        .contains("applyBuilder");
  }

  @Test
  void resumptionByAnotherRequestKeepsTheCoroutinesRequest() throws Exception {
    MarkedTrace.assertWaiterKeepsItsTrace(app, "/wait");
  }

  @Test
  void onlyAwaitedWorkForAnotherRequestsQueuedValueIsAttributed() throws Exception {
    app.post("/queue-value/other", "");
    MarkedTrace running = MarkedTrace.post(app, "/run-value");

    MarkedTrace.assertUnattributed(app, "launched-other");
    assertThat(running.precedesResponse("awaited-other")).isTrue();
  }

  @Test
  void workerThatSeveralRequestsFeedIsCountedInsteadOfAttributed() throws Exception {
    MarkedTrace.post(app, "/feed-worker/own").waitForMark("own");
    app.post("/feed-worker/foreign", "");

    MarkedTrace.assertUnattributed(app, "foreign");
  }

  @ParameterizedTest
  @ValueSource(strings = {"select", "dropping"})
  void workerBehindAnyFormOfChannelIsCountedInsteadOfAttributed(String kind) throws Exception {
    MarkedTrace.post(app, "/start-worker/" + kind).waitForMark("own-" + kind);
    app.post("/feed-channel/" + kind, "");

    MarkedTrace.assertUnattributed(app, "foreign-" + kind);
  }
}
