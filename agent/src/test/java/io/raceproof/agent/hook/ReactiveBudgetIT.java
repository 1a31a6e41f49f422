package io.raceproof.agent.hook;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.raceproof.agent.testing.HttpApp;
import io.raceproof.agent.testing.InstrumentedJvm;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.testsupport.SpringProjects;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A WebFlux service whose idle subscriptions have filled the contexts' share of the budget. */
class ReactiveBudgetIT {
  @Test
  void onlyDetachedWorkIsRefusedUntilTheSubscriptionsEnd() throws Exception {
    List<String> arguments =
        new ArrayList<>(SpringProjects.buildProject("spring-webflux", 0, "boot.version=4.2.0"));
    arguments.add("--idle.count=400000");
    try (HttpApp app = new HttpApp(InstrumentedJvm.start(InstrumentedJvm.Mode.RECORD, arguments))) {
      MarkedTrace.post(app, "/operators/zip").assertForkedAndJoined();
      assertThat(isDetachedWorkRecorded(app, "refused")).isFalse();
      app.expectUnwatched("operation past the limits of concurrent branches");

      app.post("/dispose-idle", "");

      AtomicInteger attemptCount = new AtomicInteger();
      await()
          .atMost(Duration.ofMinutes(2))
          .until(() -> isDetachedWorkRecorded(app, "attempt" + attemptCount.incrementAndGet()));
    }
  }

  private static boolean isDetachedWorkRecorded(HttpApp app, String name) throws Exception {
    long traceId = app.post("/run-value/" + name, "").traceId();
    Event callee =
        app.waitForEvent(event -> HttpApp.isHttpEvent(event, EventKind.ENTRY, "/mark/" + name));
    return callee.position().traceId() == traceId;
  }
}
