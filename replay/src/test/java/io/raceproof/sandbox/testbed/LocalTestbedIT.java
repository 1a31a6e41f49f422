package io.raceproof.sandbox.testbed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.example.sandboxed.SampleService;
import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.run.Perturbation;
import io.raceproof.sandbox.isolation.RunConfined;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(RunConfined.class)
class LocalTestbedIT {
  private static final Origin FIRST = new Origin(1, "sample", "sample-1", "");
  private static final Origin SECOND = new Origin(2, "sample", "sample-2", "");

  @Test
  void callsAreStubbedForwardedOrFailed() throws IOException {
    TestbedFixture fixture = TestbedFixture.startRun(FIRST, SECOND);
    Testbed testbed = fixture.getTestbed();

    fixture.injectRequest(FIRST, 1, "/call");
    Gate.Call call = fixture.getOnlyGate(Gate.Call.class);
    assertThat(call.event().origin()).isEqualTo(FIRST);
    assertThat(call.event().operation().target()).isEqualTo("dependency.invalid:9000");
    assertThat(RecordedRequest.decode(call.event().operation().request()).body().content())
        .hasToString("ping");
    testbed.forwardCall(call, TestbedFixture.createRequestEntry(SECOND, 1, "/echo", 1, 0));
    assertThat(fixture.takeResponses()).containsExactly("echo ping", "echo ping");

    fixture.injectRequest(FIRST, 2, "/https");
    fixture.answerCall("over TLS");
    assertThat(fixture.takeResponses()).containsExactly("over TLS");

    fixture.injectRequest(FIRST, 3, "/call");
    call = fixture.getOnlyGate(Gate.Call.class);
    testbed.failCall(call, Completion.TIMED_OUT);
    assertThat(fixture.takeResponses()).containsExactly("HttpTimeoutException");
    testbed.forwardCall(call, TestbedFixture.createRequestEntry(SECOND, 3, "/echo", 1, 0));
    assertThat(fixture.takeResponses()).containsExactly("echo ping");

    testbed.injectEntry(TestbedFixture.createRequestEntry(FIRST, 4, "/call", 5, 2, 0));
    call = fixture.getOnlyGate(Gate.Call.class);
    assertThat(call.event().getId()).isEqualTo(new EventId(4, StepPath.of(5, 2, 1)));
    testbed.failCall(call, Completion.FAILED);
    assertThat(fixture.takeResponses()).containsExactly("IOException");
  }

  /** Each port is another store, whose private server starts during the step. */
  @Test
  void stepOutlastsTheStartOfAPrivateServer() throws IOException {
    TestbedFixture fixture = TestbedFixture.startRun(FIRST);

    for (int index = 1; index <= 6; index++) {
      fixture.injectRequest(FIRST, index, "/database?" + (7000 + index));

      assertThat(fixture.takeResponses()).as("request %d", index).containsExactly("7");
    }
  }

  @Test
  void requestKeepsAnEndpointInWhichProductionTookAWordForAnId() throws IOException {
    TestbedFixture fixture = TestbedFixture.startRun(FIRST);
    Event entry = TestbedFixture.createRequestEntry(FIRST, 1, "/call", 0);
    Site site = Site.of("sample", "POST /{}", List.of());

    fixture
        .getTestbed()
        .injectEntry(
            new Event(
                entry.kind(),
                FIRST,
                site,
                entry.position(),
                entry.task(),
                entry.operation(),
                List.of(),
                List.of()));

    assertThat(fixture.getOnlyGate(Gate.Call.class).event().site().endpoint())
        .isEqualTo("POST /{}");
  }

  @Test
  void monitorBlocksOnlyRequestsOfItsOwnProcess() throws IOException {
    TestbedFixture fixture = TestbedFixture.startRun(FIRST, SECOND);

    fixture.injectRequest(FIRST, 1, "/monitor");
    fixture.injectRequest(FIRST, 2, "/monitor");
    fixture.answerCall("first");
    assertThat(fixture.getOnlyGate(Gate.Call.class).event().position().traceId()).isEqualTo(2);

    fixture.injectRequest(SECOND, 3, "/monitor");
    assertThat(fixture.getTestbed().listGates()).hasSize(2);

    fixture.beginNextRun();
    assertThat(fixture.getTestbed().listGates()).isEmpty();
    fixture.injectRequest(FIRST, 1, "/monitor");
    fixture.answerCall("after an abandoned run");
    assertThat(fixture.takeResponses()).containsExactly("after an abandoned run");
  }

  @Test
  void timersExpireOnlyWhenReleased() throws Exception {
    TestbedFixture fixture = TestbedFixture.startRun(FIRST);
    Testbed testbed = fixture.getTestbed();
    long traceId = 0;

    for (String path : List.of("/future-get", "/or-timeout", "/thread-join")) {
      fixture.injectRequest(FIRST, ++traceId, path);
      Thread.sleep(5L * SampleService.TIMEOUT_MILLIS);
      fixture.answerCall("in time");
      assertThat(fixture.takeResponses()).as(path).containsExactly("in time");
      assertThat(testbed.listGates()).as(path).isEmpty();

      fixture.injectRequest(FIRST, ++traceId, path);
      Gate.Timer timer = fixture.getOnlyGate(Gate.Timer.class);
      assertThat(timer.kind()).as(path).isEqualTo(Gate.Timer.Kind.TIMEOUT);
      testbed.releaseGate(timer);
      assertThat(fixture.takeResponses()).as(path).containsExactly("TimeoutException");
      fixture.answerCall("late");
    }

    fixture.injectRequest(FIRST, ++traceId, "/try-lock");
    fixture.injectRequest(FIRST, ++traceId, "/try-lock");
    Thread.sleep(5L * SampleService.TIMEOUT_MILLIS);
    testbed.releaseGate(fixture.getOnlyGate(Gate.Timer.class));
    fixture.answerCall("holder");
    assertThat(fixture.takeResponses()).containsExactly("busy", "holder");

    for (String path : List.of("/sleep", "/library-sleep", "/schedule", "/delayed", "/timer")) {
      fixture.injectRequest(FIRST, ++traceId, path);
      Gate.Timer timer = fixture.getOnlyGate(Gate.Timer.class);
      assertThat(timer.kind()).as(path).isEqualTo(Gate.Timer.Kind.SLEEP);
      assertThat(timer.duration())
          .as(path)
          .isPositive()
          .isLessThanOrEqualTo(Duration.ofMillis(SampleService.DELAY_MILLIS));
      testbed.releaseGate(timer);
      assertThat(fixture.takeResponses()).as(path).containsExactly("1");
    }
  }

  @Test
  void findsThePeriodOfEachKindOfJob() throws IOException {
    TestbedFixture fixture = TestbedFixture.startRun(FIRST);
    String prefix = SampleService.class.getName() + "$";

    assertThat(fixture.findJobPeriod(FIRST, prefix + "HourlyJob")).contains(Duration.ofHours(1));
    assertThat(fixture.findJobPeriod(FIRST, prefix + "HourlyTimerTask"))
        .contains(Duration.ofHours(1));
    assertThat(fixture.findJobPeriod(FIRST, prefix + "HourlyLoop.run"))
        .contains(Duration.ofSeconds(3630));
    assertThat(fixture.findJobPeriod(FIRST, prefix + "ReschedulingJob"))
        .contains(Duration.ofHours(2));
    assertThat(fixture.findJobPeriod(FIRST, prefix + "FrequentCronJob"))
        .contains(Duration.ofSeconds(20));
    assertThat(fixture.findJobPeriod(FIRST, prefix + "DaytimeCronJob"))
        .contains(Duration.ofHours(15).plusMinutes(1));
    assertThat(fixture.findJobPeriod(FIRST, prefix + "SingleJob")).isEmpty();
  }

  @Test
  void loopThatPausesInATimedWaitRunsWhenInjected() throws IOException {
    TestbedFixture fixture = TestbedFixture.startRun(FIRST);
    long traceId = 0;

    for (String loop : List.of("Latch", "Latch", "Monitor", "Monitor")) {
      fixture.injectJob(FIRST, ++traceId, SampleService.class.getName() + ".run" + loop + "Loop");
      assertThat(fixture.getOnlyGate(Gate.Call.class).event().position().traceId())
          .isEqualTo(traceId);
      fixture.answerCall("done");
      fixture.beginNextRun();
    }
  }

  @Test
  void jobRunsOnlyWhenInjected() throws IOException {
    TestbedFixture fixture = TestbedFixture.startRun(FIRST);

    long traceId = 0;

    for (String job : List.of("Job", "Job", "TimerTask", "TimerTask", "Loop.run", "Loop.run")) {
      fixture.injectJob(FIRST, ++traceId, SampleService.class.getName() + "$Hourly" + job);
      Event call = fixture.getOnlyGate(Gate.Call.class).event();
      assertThat(call.position().traceId()).isEqualTo(traceId);
      assertThat(RecordedRequest.decode(call.operation().request()).uri()).isEqualTo("/hourly-job");
      fixture.answerCall("done");
      if (job.startsWith("Loop")) {
        fixture.getTestbed().releaseGate(fixture.getOnlyGate(Gate.Timer.class));
        fixture.answerCall("done after a pause");
      }
      fixture.beginNextRun();
      assertThat(fixture.getTestbed().listGates()).isEmpty();
    }
    fixture.injectJob(FIRST, 1, SampleService.class.getName() + "$HourlyJob");
    fixture.injectJob(FIRST, 2, SampleService.class.getName() + "$HourlyJob");
    fixture.answerCall("the second run waits for the first");
    assertThat(fixture.getOnlyGate(Gate.Call.class).event().position().traceId()).isEqualTo(2);

    fixture.beginNextRun();
    assertThatThrownBy(() -> fixture.injectJob(FIRST, 3, "absent"))
        .isInstanceOf(SandboxException.class)
        .hasMessageContaining("did not start job absent");
  }

  @Test
  void workerThatPollsAQueueContinuesTheRequestsTrace() throws IOException {
    TestbedFixture fixture = TestbedFixture.startRun(FIRST);
    fixture.injectRequest(FIRST, 7, "/polled");

    assertThat(fixture.getOnlyGate(Gate.Call.class).event().position().traceId()).isEqualTo(7);
    fixture.answerCall("reply");
    assertThat(fixture.takeResponses()).containsExactly("reply");
  }

  @Test
  void hookThatTurnsOffMakesTheReplayInconclusive() throws IOException {
    TestbedFixture fixture = TestbedFixture.startRun(FIRST);

    assertThatThrownBy(() -> fixture.injectRequest(FIRST, 1, "/unsupported-library"))
        .isInstanceOfSatisfying(
            SandboxException.class,
            failure ->
                assertThat(failure.toVerdict().reason())
                    .contains("hook okhttp of service sample", "no method interceptors"));
  }

  @Test
  void valuesRepeatAcrossRunsAndFollowTheRecording() throws IOException {
    TestbedFixture fixture = TestbedFixture.startRun(FIRST);
    fixture.injectRequest(FIRST, 1, "/values");
    fixture.injectRequest(FIRST, 2, "/values");
    List<String> derived = fixture.takeResponses();
    assertThat(derived)
        .hasSize(2)
        .doesNotHaveDuplicates()
        .allMatch(body -> body.startsWith(TestbedFixture.START_MICROS / 1000 + " "));

    fixture.beginNextRun();
    fixture.injectRequest(FIRST, 2, "/values");
    assertThat(fixture.takeResponses()).containsExactly(derived.get(1));

    fixture.injectRequest(FIRST, 1, "/values");
    List<Event> recorded =
        fixture.getTestbed().takeCompletedEvents().stream()
            .filter(event -> event.kind() == EventKind.VALUES)
            .map(event -> TestbedFixture.replaceValues(event, 7_000_000))
            .toList();
    fixture.beginNextRun(new Trace(1, recorded));
    fixture.injectRequest(FIRST, 1, "/values");
    assertThat(fixture.takeResponses()).containsExactly("7 00000000-006a-cfc0-0000-0000006acfc0");
  }

  @Test
  void onlyAPerturbedRunAltersProcessAndThreadIds() throws IOException {
    TestbedFixture fixture = TestbedFixture.startRun(FIRST);
    fixture.injectRequest(FIRST, 1, "/process");
    String[] actual = fixture.takeResponses().get(0).split(" ", -1);
    assertThat(actual[1]).isEqualTo("worker-3");

    fixture.getTestbed().endRun();
    fixture.getTestbed().beginRun(List.of(), Perturbation.ALL);
    fixture.injectRequest(FIRST, 1, "/process");
    assertThat(fixture.takeResponses().get(0).split(" ", -1))
        .containsExactly(
            Perturbation.PROCESS_ID_PREFIX + actual[0],
            "worker-" + Perturbation.PROCESS_ID_PREFIX + "3");
  }

  @Test
  void hibernateTimestampFollowsTheRecording() throws IOException {
    TestbedFixture fixture = TestbedFixture.startRun(FIRST);
    fixture.injectRequest(FIRST, 1, "/update-timestamp");
    assertThat(fixture.takeResponses()).containsExactly("" + TestbedFixture.START_MICROS / 1000);
  }

  @Test
  void loadBalancerFindsAServiceThatItsRegistryLacks() throws IOException {
    TestbedFixture fixture = TestbedFixture.startRun(FIRST);
    fixture.injectRequest(FIRST, 1, "/load-balancer");
    assertThat(fixture.takeResponses()).containsExactly("http://ledger:80 http://localhost:8081");
  }

  @Test
  void ribbonFindsAServiceThatItsRegistryLacks() throws IOException {
    TestbedFixture fixture = TestbedFixture.startRun(FIRST);
    fixture.injectRequest(FIRST, 1, "/ribbon");
    assertThat(fixture.takeResponses()).containsExactly("ledger:80");
  }

  @Test
  void hystrixCommandNeverTimesOutWhileItsCallIsHeld() throws IOException {
    TestbedFixture fixture = TestbedFixture.startRun(FIRST);
    fixture.injectRequest(FIRST, 1, "/hystrix");
    fixture.answerCall("answered");
    assertThat(fixture.takeResponses()).containsExactly("answered");
  }

  @Test
  void reactorDelayIsATimeoutOnlyIfItEndsAnotherSource() throws IOException {
    TestbedFixture fixture = TestbedFixture.startRun(FIRST);
    fixture.injectRequest(FIRST, 1, "/raced-delay");
    Gate.Timer raced = fixture.getOnlyGate(Gate.Timer.class);
    assertThat(raced.kind()).isEqualTo(Gate.Timer.Kind.TIMEOUT);
    fixture.getTestbed().releaseGate(raced);
    assertThat(fixture.takeResponses()).containsExactly("expired");

    fixture.injectRequest(FIRST, 2, "/reactor-delay");
    assertThat(fixture.getTestbed().listGates())
        .map(Gate.Timer.class::cast)
        .map(timer -> timer.kind() + " " + timer.duration())
        .containsExactlyInAnyOrder("SLEEP PT1S", "TIMEOUT PT1H");
  }

  @Test
  void recordedPasswordMatchRepeatsOnlyForTheSameHash() throws IOException {
    TestbedFixture fixture = TestbedFixture.startRun(FIRST);
    fixture.injectRequest(FIRST, 1, "/password");
    List<Event> recordedMatch =
        fixture.getTestbed().takeCompletedEvents().stream()
            .filter(event -> event.kind() == EventKind.VALUES)
            .map(event -> TestbedFixture.replaceValues(event, 1))
            .toList();

    fixture.beginNextRun(new Trace(1, recordedMatch));
    fixture.injectRequest(FIRST, 1, "/password");
    fixture.injectRequest(FIRST, 2, "/password");
    assertThat(fixture.takeResponses()).containsExactly("true", "false");

    fixture.beginNextRun(new Trace(1, recordedMatch));
    fixture.injectRequest(FIRST, 1, "/changed-password");
    assertThat(fixture.takeResponses()).containsExactly("false");
  }

  @Test
  void jwtLibrariesAcceptRedactedTokensAtTheRecordedTime() throws IOException {
    TestbedFixture fixture = TestbedFixture.startRun(FIRST);

    fixture.injectRequest(FIRST, 1, "/jwt");

    assertThat(fixture.takeResponses()).containsExactly("7777777");
  }

  @Test
  void wrappedServiceCallsAnotherAtStartupAndRestartsFresh() throws IOException {
    Origin wrapped = new Origin(3, "wrapped", "wrapped-1", "");
    TestbedFixture fixture = TestbedFixture.startRun(wrapped);

    fixture.injectRequest(wrapped, 1, "/startup");
    fixture.injectRequest(wrapped, 2, "/authorized");
    fixture.injectRequest(wrapped, 3, "/count");
    assertThat(fixture.takeResponses()).containsExactly("echo ping", "true", "1");

    fixture.getTestbed().startProcesses(Set.of(wrapped));
    fixture.beginNextRun();
    fixture.injectRequest(wrapped, 1, "/count");
    assertThat(fixture.takeResponses()).containsExactly("2");

    fixture.getTestbed().restartProcesses();
    fixture.beginNextRun();
    fixture.injectRequest(wrapped, 1, "/count");
    assertThat(fixture.takeResponses()).containsExactly("1");
  }

  @Test
  void spareStartsDuringARunAndServesTheFreshOne() throws IOException {
    TestbedFixture fixture = TestbedFixture.startRun(FIRST);
    LocalTestbed testbed = fixture.getTestbed();
    fixture.injectRequest(FIRST, 1, "/count");
    long launchCount = testbed.getProcessPool().countLaunches();

    testbed.prepareFreshProcesses();
    testbed.prepareFreshProcesses();
    assertThat(testbed.getProcessPool().countLaunches()).isEqualTo(launchCount + 1);
    fixture.injectRequest(FIRST, 2, "/count");
    assertThat(fixture.takeResponses()).containsExactly("1", "2");

    Runnable restoreWarmProcesses = testbed.substituteFreshProcesses();
    fixture.beginNextRun();
    fixture.injectRequest(FIRST, 1, "/count");
    assertThat(fixture.takeResponses()).containsExactly("1");
    restoreWarmProcesses.run();
    fixture.beginNextRun();
    fixture.injectRequest(FIRST, 1, "/count");
    assertThat(fixture.takeResponses()).containsExactly("3");
    assertThat(testbed.getProcessPool().countLaunches()).isEqualTo(launchCount + 1);
  }

  @Test
  void spareMakesItsStartupCallOnceItIsNeeded() throws IOException {
    replaceBySpare(spare -> spare.getHello() != null);
  }

  @Test
  void spareWhoseConnectionMayHaveTimedOutIsDiscarded() throws IOException {
    assertThat(replaceBySpare(ServiceProcess::isHeldTooLong).isAlive()).isFalse();
  }

  /** Restarts a service that calls another at start-up, once its spare meets {@code condition}. */
  private static ServiceProcess replaceBySpare(Predicate<ServiceProcess> condition)
      throws IOException {
    Origin wrapped = new Origin(3, "wrapped", "wrapped-1", "");
    TestbedFixture fixture = TestbedFixture.startRun(wrapped);
    LocalTestbed testbed = fixture.getTestbed();
    fixture.injectRequest(wrapped, 1, "/count");
    testbed.prepareFreshProcesses();
    ServiceProcess spare =
        testbed
            .getProcessPool()
            .listProcesses(process -> process.getState() == ServiceProcess.State.HELD)
            .get(0);
    await().atMost(Duration.ofMinutes(2)).until(() -> condition.test(spare));

    testbed.restartProcesses();
    fixture.beginNextRun();
    fixture.injectRequest(wrapped, 1, "/startup");
    fixture.injectRequest(wrapped, 2, "/count");
    assertThat(fixture.takeResponses()).containsExactly("echo ping", "1");
    return spare;
  }

  @Test
  void assignedProcessesExceedTheMemoryLimitOnlyWhileTheMachineHasMemory() throws IOException {
    LocalTestbed testbed = TestbedFixture.startRun(1 << 20, FIRST, SECOND).getTestbed();
    ProcessPool pool = testbed.getProcessPool();
    testbed.startProcesses(Set.of(FIRST));

    pool.enforceMemoryLimit(/* machineHasSpareMemory= */ true);
    assertThat(pool.listProcesses(ServiceProcess::isAlive)).containsExactly(pool.getProcess(FIRST));

    pool.enforceMemoryLimit(/* machineHasSpareMemory= */ false);
    assertThatThrownBy(pool.getProcess(FIRST)::requireAlive)
        .hasMessageContaining("memory limit of 1 MiB");
  }

  @Test
  void preparedProcessesExceedTheMemoryLimitUntilTheirJobEnds() throws IOException {
    LocalTestbed testbed = TestbedFixture.startRun(1 << 20, FIRST, SECOND).getTestbed();
    ProcessPool pool = testbed.getProcessPool();
    testbed.prepareProcesses(Set.of(FIRST, SECOND));
    testbed.startProcesses(Set.of(FIRST));

    pool.enforceMemoryLimit(/* machineHasSpareMemory= */ true);
    assertThat(pool.listProcesses(ServiceProcess::isAlive)).hasSize(2);

    pool.endJob();
    pool.enforceMemoryLimit(/* machineHasSpareMemory= */ true);
    assertThat(pool.listProcesses(ServiceProcess::isAlive)).containsExactly(pool.getProcess(FIRST));
  }

  @Test
  void objectPoolLeavesStepLabelsUnchanged() throws IOException {
    TestbedFixture fixture = TestbedFixture.startRun(FIRST);
    Set<Label> labels = new HashSet<>();
    for (String uri : List.of("/call", "/pooled", "/pooled")) {
      fixture.injectRequest(FIRST, 1, uri);
      labels.add(fixture.getOnlyGate(Gate.Call.class).event().position().label());
      fixture.answerCall("ok");
      fixture.beginNextRun();
    }
    assertThat(labels).hasSize(1);
  }

  @Test
  void exchangesInstancesAndNeverRestartsOntoAUsedProcess() throws IOException {
    TestbedFixture fixture = TestbedFixture.startRun(FIRST, SECOND);
    fixture.injectRequest(FIRST, 1, "/count");
    fixture.injectRequest(SECOND, 2, "/count");
    fixture.injectRequest(SECOND, 3, "/count");
    assertThat(fixture.takeResponses()).containsExactly("1", "1", "2");

    fixture.getTestbed().exchangeProcesses();
    fixture.beginNextRun();
    fixture.injectRequest(FIRST, 1, "/count");
    assertThat(fixture.takeResponses()).containsExactly("3");

    fixture.getTestbed().startProcesses(Set.of(FIRST));
    for (int restartCount = 0; restartCount < 2; restartCount++) {
      fixture.getTestbed().restartProcessesWithSpares();
      fixture.beginNextRun();
      fixture.injectRequest(FIRST, 1, "/count");
      assertThat(fixture.takeResponses()).containsExactly("1");
    }
  }

  @Test
  void checkNamesTheCauseOfAFailedStart() throws IOException {
    LocalTestbed testbed = TestbedFixture.startRun().getTestbed();

    assertThat(testbed.checkService("unlisted").detail()).contains("not in the catalog");
    assertThat(testbed.checkService("exiting").detail())
        .contains("status 7", "ERROR: ${DB_PASSWORD} was rejected", "19 | 20")
        .doesNotContain("hunter2");
    assertThat(testbed.checkService("not-java").detail()).contains("did not start a JVM");
    ServiceCheck check = testbed.checkService("sample");
    assertThat(check.ready()).isTrue();
    assertThat(check.ports()).containsExactly(SampleService.PORT);
    assertThat(check.buildDigest()).isNotEmpty();
  }
}
