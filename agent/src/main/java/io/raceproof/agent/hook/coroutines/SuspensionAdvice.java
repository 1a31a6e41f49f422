package io.raceproof.agent.hook.coroutines;

import io.raceproof.agent.context.AsyncContext;
import io.raceproof.agent.context.SharedSources;
import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.Argument;
import io.raceproof.agent.weave.Advice.Before;
import io.raceproof.agent.weave.Advice.Field;
import io.raceproof.agent.weave.Advice.Return;
import io.raceproof.agent.weave.Advice.This;
import io.raceproof.agent.weave.Advice.Thrown;
import java.util.List;
import kotlin.coroutines.Continuation;
import kotlin.coroutines.intrinsics.IntrinsicsKt;
import org.jspecify.annotations.Nullable;

/** Orders a coroutine after what it has waited for. */
final class SuspensionAdvice {
  private static final String PACKAGE = CoroutineAdvice.PACKAGE;
  private static final String JOB = PACKAGE + "JobSupport";
  private static final String AWAIT_ALL = PACKAGE + "AwaitAll";
  private static final String CHANNEL = PACKAGE + "channels.BufferedChannel";
  private static final String STATE_FLOW = PACKAGE + "flow.StateFlowImpl";
  private static final String SHARED_FLOW = PACKAGE + "flow.SharedFlowImpl";

  private SuspensionAdvice() {}

  @Before(
      type = JOB,
      method = {"join(Lkotlin/coroutines/Continuation;)", "awaitInternal*"})
  static void beginWait(@This Object job, @Argument(0) Continuation<?> waiter) {
    setAwaitedJobs(waiter, List.of(job));
  }

  @After(
      type = JOB,
      method = {"join(Lkotlin/coroutines/Continuation;)", "awaitInternal*"})
  static void endWait(
      @Argument(0) Continuation<?> waiter,
      @Return @Nullable Object result,
      @Thrown @Nullable Throwable failure) {
    TracedCoroutine coroutine =
        result == IntrinsicsKt.getCOROUTINE_SUSPENDED()
            ? null
            : TracedCoroutine.findByContext(waiter.getContext());
    if (coroutine != null) {
      coroutine.joinAwaitedJobs();
    }
  }

  @Before(type = AWAIT_ALL, method = "await(")
  static void beginWaitForAll(
      @Field("deferreds") Object[] jobs, @Argument(0) Continuation<?> waiter) {
    setAwaitedJobs(waiter, List.of(jobs));
  }

  @After(type = AWAIT_ALL, method = "await(")
  static void endWaitForAll(
      @Argument(0) Continuation<?> waiter,
      @Return @Nullable Object result,
      @Thrown @Nullable Throwable failure) {
    endWait(waiter, result, failure);
  }

  /** A callback, a channel or a lock resumes the coroutine. */
  @Before(type = PACKAGE + "CancellableContinuationImpl", method = "dispatchResume(")
  static void followResumer(@This Continuation<?> continuation) {
    TracedCoroutine coroutine = TracedCoroutine.findByContext(continuation.getContext());
    if (coroutine != null) {
      coroutine.context.receiveSignal();
    }
  }

  /** A replay holds a delay under the current task, so production must fork that here too. */
  @Before(type = PACKAGE + "EventLoopImplBase", method = "schedule(")
  static void forkForDelay() {
    var unused = Tracer.getCurrentTask();
  }

  @Before(
      type = {CHANNEL, SHARED_FLOW, STATE_FLOW, PACKAGE + "channels.AbstractChannel"},
      method = {
        "receive(",
        "receiveCatching-JP2dKIU(",
        "tryReceive-PtdJZtk(",
        "getOnReceive(",
        "getOnReceiveCatching(",
        "iterator(",
        "collect("
      },
      optional = true)
  static void addConsumer(@This Object source) {
    SharedSources.addConsumer(source, AsyncContext.getCurrent());
  }

  @Before(
      type = {
        CHANNEL,
        SHARED_FLOW,
        STATE_FLOW,
        PACKAGE + "channels.ConflatedBufferedChannel",
        PACKAGE + "channels.AbstractSendChannel"
      },
      method = {
        "send(",
        "trySend-JP2dKIU(",
        "getOnSend(",
        "sendBroadcast$kotlinx_coroutines_core(",
        "emit(",
        "tryEmit(",
        "setValue(",
        "compareAndSet("
      },
      optional = true)
  static void sendElement(@This Object source) {
    SharedSources.sendElement(source);
  }

  private static void setAwaitedJobs(Continuation<?> waiter, List<?> jobs) {
    TracedCoroutine coroutine = TracedCoroutine.findByContext(waiter.getContext());
    if (coroutine != null) {
      coroutine.setAwaitedJobs(jobs);
    }
  }
}
