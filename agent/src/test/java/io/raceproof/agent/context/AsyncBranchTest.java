package io.raceproof.agent.context;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.raceproof.agent.site.SiteCapture;
import io.raceproof.emitter.DeferredEvent;
import io.raceproof.protocol.clock.HybridClock;
import io.raceproof.protocol.event.Origin;
import io.raceproof.redaction.Redactor;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class AsyncBranchTest implements Backend {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final HybridClock clock = HybridClock.createSystemClock();
  private final List<String> unwatched = new ArrayList<>();
  private final Object future = new Object();

  /** The parent is paused between taking its lock and joining the child, which forks meanwhile. */
  @Test
  void branchJoinsAChildThatForksFromItAtTheSameTime() {
    AgentRuntime.initialize(this, Redactor.DISABLED, SiteCapture.StackWeaver.NONE);
    Tracer.runJob(
        "request",
        () -> {
          AsyncContext parent =
              AsyncContext.createForEntry(requireNonNull(Tracer.getCurrentTask()));
          AsyncContext child = parent.forkBranch();
          child.attachToHandle(future);
          Semaphore resumption = new Semaphore(0);
          parent.addResult(joiner -> resumption.acquireUninterruptibly());
          parent.joinHandle(future);

          Thread joining = startThread(parent::obtainTask);
          await().atMost(TIMEOUT).until(resumption::hasQueuedThreads);
          Thread forking = startThread(child::obtainTask);
          await().atMost(TIMEOUT).until(() -> forking.getState() == Thread.State.BLOCKED);
          resumption.release();

          await()
              .atMost(TIMEOUT)
              .failFast(() -> ManagementFactory.getThreadMXBean().findDeadlockedThreads() != null)
              .until(() -> !joining.isAlive() && !forking.isAlive());
        });
  }

  @Test
  void operationOfASubscriptionThatPollsAQueueIsOfAnUnknownRequest() {
    AgentRuntime.initialize(this, Redactor.DISABLED, SiteCapture.StackWeaver.NONE);
    AsyncContext subscription = AsyncContext.forkCurrent();
    try (Activation ignored = subscription.forkBranch().activate()) {
      Tracer.beginPoll();
    }

    subscription.forkBranch().countUnrecordedOperation();

    assertThat(unwatched).singleElement().asString().contains("operation of an unknown request");
  }

  private static Thread startThread(Runnable body) {
    Thread thread = new Thread(body);
    thread.setDaemon(true);
    thread.start();
    return thread;
  }

  @Override
  public Origin getOrigin() {
    return new Origin(1, "shop", "shop-1", "");
  }

  @Override
  public HybridClock getClock() {
    return clock;
  }

  @Override
  public void emit(DeferredEvent event) {}

  @Override
  public void countUnwatched(String library, String description) {
    unwatched.add(description);
  }
}
