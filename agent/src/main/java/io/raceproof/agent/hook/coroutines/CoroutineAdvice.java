package io.raceproof.agent.hook.coroutines;

import io.raceproof.agent.context.Activation;
import io.raceproof.agent.context.AsyncContext;
import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.site.CodeOwner;
import io.raceproof.agent.site.SiteCapture;
import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.Argument;
import io.raceproof.agent.weave.Advice.Before;
import io.raceproof.agent.weave.Advice.State;
import io.raceproof.agent.weave.Advice.This;
import io.raceproof.agent.weave.Advice.Thrown;
import io.raceproof.protocol.event.CodeFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import kotlin.coroutines.Continuation;
import kotlin.coroutines.CoroutineContext;
import kotlin.coroutines.jvm.internal.CoroutineStackFrame;
import org.jspecify.annotations.Nullable;

/** Gives each coroutine a context where it is created, and resumes that on any dispatcher. */
final class CoroutineAdvice {
  static final String PACKAGE = "kotlinx.coroutines.";
  static final String CONTINUATION = "kotlin.coroutines.jvm.internal.BaseContinuationImpl";
  private static final String COROUTINE = PACKAGE + "AbstractCoroutine";
  private static final String BLOCKING = PACKAGE + "BlockingCoroutine";

  private CoroutineAdvice() {}

  @After(type = COROUTINE, method = "<init>")
  static void forkCoroutine(
      @This CoroutineContext.Element job, @Argument(0) CoroutineContext parentContext) {
    if (job instanceof CoroutineStackFrame || TracedCoroutine.findByJob(job) != null) {
      return;
    }
    String className = job.getClass().getName();
    if (className.equals(BLOCKING)) {
      // Outside any trace, it is most likely a loop, whose passes the calling thread tells apart.
      if (Tracer.getCurrentTraceId() != 0) {
        TracedCoroutine.register(job, AsyncContext.createAwaited(), false);
      }
      return;
    }
    TracedCoroutine parent = TracedCoroutine.findByContext(parentContext);
    AsyncContext current = AsyncContext.getCurrent();
    boolean structured =
        parent != null && parent.context.getTraceId() == Tracer.getCurrentTraceId();
    boolean awaited = structured || className.startsWith(PACKAGE + "react");
    AsyncContext context =
        (awaited && current != null ? current.forkBranch() : AsyncContext.forkCurrent())
            .addCallerFrames();
    context.forkNow();
    TracedCoroutine coroutine = TracedCoroutine.register(job, context, true);
    if (parent != null && structured && coroutine.context.getTraceId() != 0) {
      parent.addChild(coroutine);
    }
  }

  @After(type = PACKAGE + "internal.ScopeCoroutine", method = "<init>")
  static void enterScope(@This CoroutineContext.Element job, @Argument(1) Continuation<?> caller) {
    TracedCoroutine outer = TracedCoroutine.findByContext(caller.getContext());
    AsyncContext context = outer == null ? AsyncContext.getCurrent() : outer.context;
    if (context != null) {
      // Any other scope starts on its caller's stack, and so in its caller's context.
      boolean dispatched = job.getClass().getName().equals(PACKAGE + "DispatchedCoroutine");
      TracedCoroutine.register(
          job, dispatched ? context.addFrames(context, listFrames(caller)) : context, false);
    }
  }

  @Before(type = CONTINUATION, method = "resumeWith(")
  static @Nullable Activation resumeCoroutine(@This Continuation<?> continuation) {
    TracedCoroutine coroutine = TracedCoroutine.findByContext(continuation.getContext());
    if (coroutine == null) {
      return null;
    }
    coroutine.joinAwaitedJobs();
    return coroutine.context.resume();
  }

  @After(type = CONTINUATION, method = "resumeWith(")
  static void suspendCoroutine(
      @State @Nullable Activation activation, @Thrown @Nullable Throwable failure) {
    if (activation != null) {
      activation.close();
    }
  }

  /** The last child may complete the job, whose result goes to a sink or future from here. */
  @Before(type = COROUTINE, method = "onCompletionInternal")
  static @Nullable Activation beginCompletion(@This Object job) {
    TracedCoroutine coroutine = TracedCoroutine.findByJob(job);
    if (coroutine == null) {
      return null;
    }
    coroutine.joinChildren();
    return coroutine.context.resume();
  }

  @After(type = COROUTINE, method = "onCompletionInternal")
  static void endCompletion(
      @This Object job,
      @State @Nullable Activation activation,
      @Thrown @Nullable Throwable failure) {
    suspendCoroutine(activation, failure);
    TracedCoroutine coroutine = TracedCoroutine.findByJob(job);
    if (coroutine != null && !job.getClass().getName().equals(BLOCKING)) {
      coroutine.unregister(job);
    }
  }

  @After(type = BLOCKING, method = "joinBlocking(")
  static void returnToCaller(@This Object job, @Thrown @Nullable Throwable failure) {
    TracedCoroutine coroutine = TracedCoroutine.findByJob(job);
    if (coroutine != null) {
      coroutine.unregister(job);
      var unused = coroutine.context.deliverResult();
      coroutine.context.terminate();
    }
  }

  @After(type = PACKAGE + "future.CompletableFutureCoroutine", method = "<init>")
  static void attachFuture(@This Object job, @Argument(1) Object future) {
    TracedCoroutine coroutine = TracedCoroutine.findByJob(job);
    if (coroutine != null) {
      coroutine.context.attachToHandle(future);
    }
  }

  /** Returns the suspended application functions of the caller's coroutine, innermost first. */
  private static List<CodeFrame> listFrames(Continuation<?> caller) {
    List<CodeFrame> frames = new ArrayList<>();
    CoroutineStackFrame frame = caller instanceof CoroutineStackFrame first ? first : null;
    for (int depth = 0; frame != null && depth < SiteCapture.MAX_FRAME_COUNT; depth++) {
      StackTraceElement element = frame.getStackTraceElement();
      if (element != null) {
        // A module's name may precede the class's.
        String className =
            element.getClassName().substring(element.getClassName().indexOf('/') + 1);
        if (CodeOwner.isStableApplicationClass(className)) {
          frames.add(
              new CodeFrame(
                  className,
                  element.getMethodName(),
                  Objects.requireNonNullElse(element.getFileName(), ""),
                  Math.max(0, element.getLineNumber())));
        }
      }
      frame = frame.getCallerFrame();
    }
    return frames;
  }
}
