package io.raceproof.agent.hook;

import static io.raceproof.agent.testing.HttpApp.isHttpEvent;
import static io.raceproof.agent.testing.HttpApp.precedes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.example.jdk.ConcurrencyApp;
import io.raceproof.agent.testing.HttpApp;
import io.raceproof.agent.testing.InstrumentedJvm;
import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.event.CodeFrame;
import io.raceproof.protocol.event.ConsumedValue;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.event.WorkerJobFrames;
import io.raceproof.testsupport.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ConcurrencyIT {
  private HttpApp app;
  private HttpApp virtualThreadApp;
  private final Map<String, HttpApp.Exchange> exchanges = new HashMap<>();

  @BeforeAll
  void startApp() throws IOException {
    app = new HttpApp(InstrumentedJvm.start(ConcurrencyApp.class));
  }

  @AfterAll
  void stopApp() throws IOException {
    app.close();
    if (virtualThreadApp != null) {
      virtualThreadApp.close();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "submit",
        "netty-get",
        "netty-sync",
        "invoke-all",
        "run-async",
        "all-of",
        "combine",
        "compose",
        "delayed-executor",
        "schedule",
        "fork-join",
        "recursive",
        "thread",
        "latch",
        "complete",
        "queue-inaccessible-element",
        "publisher-consume",
        "publisher-error",
        "virtual-thread",
        "virtual-executor"
      })
  void joinedWorkPrecedesTheJoinerExactly(String idiom) throws Exception {
    Event inner = findMark(idiom, "inner");
    Event after = findMark(idiom, "after");

    assertThat(precedes(findMark(idiom, "before"), inner)).isTrue();
    assertThat(precedes(inner, after)).isTrue();
    assertThat(after.position().label().inexact()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "execute",
        "one-way",
        "timer",
        "queue",
        "queue-reference",
        "execute-after-signals",
        "delay-queue",
        "delayed-wrapped-pool",
        "delayed-twice",
        "deque-ends",
        "transfer",
        "add-all",
        "queue-subclass",
        "queue-override",
        "super-add",
        "super-take",
        "peek",
        "peek-check-remove",
        "peek-remove",
        "sleeping-monitor",
        "reporting-monitor",
        "netty-execute",
        "queue-own-method",
        "collection-add",
        "collection-add-all",
        "drain",
        "take-then-drain",
        "scheduled-poll",
        "get-timeout",
        "publisher-shared",
        "after-response"
      })
  void unjoinedWorkStaysConcurrent(String idiom) throws Exception {
    Event inner = findMark(idiom, "inner");
    Event after = findMark(idiom, "after");

    assertThat(precedes(findMark(idiom, "before"), inner)).isTrue();
    assertThat(precedes(inner, after)).isFalse();
    assertThat(precedes(after, inner)).isFalse();
  }

  @Test
  @KnownBug("peeking-monitor")
  void monitorTakesNoTaskFromAWorkerThatHasNeverPolled() throws Exception {
    Event before = findMark("early-monitor", "before");
    Event backlog =
        app.waitForEvent(
            event -> HttpApp.isHttpEvent(event, EventKind.ENTRY, "/mark/early-backlog"));

    assertThat(backlog.position().traceId()).isNotEqualTo(before.position().traceId());
  }

  @Test
  void subscriberHandlesOneRequestsItemsInOrder() throws Exception {
    Event first = findMark("publisher-consume", "first");

    assertThat(precedes(first, findMark("publisher-consume", "inner"))).isTrue();
  }

  @Test
  void parallelCallsAreConcurrentAndChainedCallsAreOrdered() throws Exception {
    assertThat(precedes(findMark("all-of", "inner"), findMark("all-of", "sibling"))).isFalse();
    assertThat(precedes(findMark("compose", "first"), findMark("compose", "inner"))).isTrue();
  }

  @Test
  void taskThatTakesAnAnsweredRequestsElementStaysInItsTrace() throws Exception {
    findMark("fill-history", "after");
    app.waitForEvent(exchanges.get("fill-history"), EventKind.ENTRY, "/fill-history");

    assertThat(precedes(findMark("evict-history", "inner"), findMark("evict-history", "after")))
        .isTrue();
  }

  @Test
  void workAfterTheResponseIsDetached() throws Exception {
    assertThat(findMark("after-response", "inner").task().detached()).isTrue();
    assertThat(findMark("after-response", "after").task().detached()).isFalse();
  }

  @Test
  void callersOfOneHelperHaveDifferentSites() throws Exception {
    Site before = findEvent("submit", EventKind.CALL, "before").site();

    assertThat(before.endpoint()).isEqualTo("POST /submit");
    assertThat(before.frames())
        .extracting(CodeFrame::methodName)
        .startsWith("send", "markAsync", "mark");
    assertThat(before.id()).isNotEqualTo(findEvent("submit", EventKind.CALL, "after").site().id());
    assertThat(app.waitForEvent(app.post("/submit", ""), EventKind.CALL, "/mark/before").site())
        .isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "scheduled-job",
        "timer-job",
        "loop-read",
        "latch-loop",
        "semaphore-loop",
        "monitor-loop",
        "poll-loop",
        "deque-loop",
        "guava-loop",
        "time-unit-loop",
        "callable-job",
        "run-async-job",
        "supply-async-job",
        "resubmitted-job",
        "guava-service",
        "condition-loop"
      })
  void eachJobRunIsItsOwnTrace(String job) throws Exception {
    findMark("start-jobs", "after");
    List<Long> traceIds = findJobTraceIds(job);

    assertThat(traceIds).hasSize(2).doesNotHaveDuplicates();
    for (long traceId : traceIds) {
      Event root =
          app.waitForEvent(event -> event.getId().equals(new EventId(traceId, StepPath.of(0))));
      assertThat(root.operation().protocol()).isEqualTo(Protocol.JOB);
      assertThat(root.operation().target()).startsWith(ConcurrencyApp.class.getName());
    }
  }

  @Test
  void siteNamesTheJobThatPolledItsTask() throws Exception {
    assertThat(
            WorkerJobFrames.streamJobNames(
                findEvent("scheduled-poll", EventKind.CALL, "inner").site()))
        .singleElement()
        .asString()
        .matches(".*ConcurrencyApp\\$\\d+");
  }

  @Test
  void jobThatGathersElementsWritesInItsOwnTrace() throws Exception {
    findMark("scheduled-batch", "after");

    assertThat(findJobMark("batch-write").site().endpoint()).startsWith("JOB ");
  }

  @Test
  void delayedCallableOfAJobStaysInItsTrace() {
    assertThat(findJobMark("job-child").position().traceId())
        .isEqualTo(findJobMark("job-parent").position().traceId());
  }

  @Test
  void guavaServiceIsAJobNamedAfterItsClass() {
    assertThat(findJobMark("guava-service").site().endpoint()).matches(".*ConcurrencyApp\\$\\d+");
  }

  @Test
  void sleepInsideALoopPassKeepsItsTrace() {
    assertThat(findJobTraceIds("loop-write")).isEqualTo(findJobTraceIds("loop-read"));
  }

  @Test
  void recordsExactlyTheValuesThatApplicationCodeConsumed() throws Exception {
    HttpApp.Exchange exchange = app.post("/values", "");
    Event values =
        app.waitForEvent(
            event ->
                event.kind() == EventKind.VALUES
                    && event.position().traceId() == exchange.traceId());

    assertThat(
            ConsumedValue.decodeAll(values.operation().request()).stream()
                .map(ConsumedValue::value)
                .toList())
        .hasToString(exchange.response().body());
  }

  private Event findJobMark(String mark) {
    return app.waitForEvent(event -> isHttpEvent(event, EventKind.CALL, "/mark/" + mark));
  }

  private List<Long> findJobTraceIds(String mark) {
    return app
        .waitForEvents(2, event -> isHttpEvent(event, EventKind.CALL, "/mark/" + mark))
        .stream()
        .map(event -> event.position().traceId())
        .sorted()
        .toList();
  }

  private Event findMark(String idiom, String mark) throws Exception {
    return findEvent(idiom, EventKind.ENTRY, mark);
  }

  private Event findEvent(String idiom, EventKind kind, String mark) throws Exception {
    HttpApp target = idiom.startsWith("virtual") ? getVirtualThreadApp() : app;
    if (!exchanges.containsKey(idiom)) {
      exchanges.put(idiom, target.post("/" + idiom, ""));
    }
    return target.waitForEvent(exchanges.get(idiom), kind, "/mark/" + mark);
  }

  private HttpApp getVirtualThreadApp() throws IOException {
    if (virtualThreadApp == null) {
      Optional<Path> javaHome = InstrumentedJvm.findVirtualThreadJdk();
      assumeTrue(javaHome.isPresent(), "no JDK 21 or later is installed");
      virtualThreadApp = new HttpApp(InstrumentedJvm.start(javaHome.get(), ConcurrencyApp.class));
    }
    return virtualThreadApp;
  }
}
