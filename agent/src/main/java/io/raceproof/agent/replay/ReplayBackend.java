package io.raceproof.agent.replay;

import io.raceproof.agent.callsite.QueueCalls;
import io.raceproof.agent.comparison.ComparisonLog;
import io.raceproof.agent.comparison.ComparisonTransformer;
import io.raceproof.agent.comparison.SharedCollections;
import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.Backend;
import io.raceproof.agent.context.Task;
import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.util.JdkInternals;
import io.raceproof.agent.weave.Hook;
import io.raceproof.emitter.DeferredEvent;
import io.raceproof.protocol.batch.Gap;
import io.raceproof.protocol.clock.HybridClock;
import io.raceproof.protocol.event.ConsumedValue;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.gate.AgentMessage;
import io.raceproof.protocol.gate.Comparison;
import io.raceproof.protocol.gate.GateConnection;
import io.raceproof.protocol.gate.ReplayEnvironment;
import io.raceproof.protocol.gate.SideEffect;
import java.io.IOException;
import java.lang.instrument.Instrumentation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Replay mode: reports to a sandbox's host, which decides when each task continues. Thread-safe.
 */
public final class ReplayBackend implements Backend {
  /** The instrumentation that only replay mode installs. */
  public static final Hook HOOK =
      Hook.forBootstrap(
          "replay",
          ReplayBackend.class.getPackageName(),
          "com.netflix.hystrix.AbstractCommand",
          "com.nimbusds.jwt.proc.Default",
          "io.netty.handler.timeout.ReadTimeoutHandler",
          "io.netty.resolver.Default",
          "io.netty.util.concurrent.AbstractScheduledEventExecutor",
          "io.netty.util.concurrent.ScheduledFutureTask",
          "java.io.File",
          "java.net.InetAddress",
          "java.security.Signature",
          "java.util.concurrent.",
          "java.util.TaskQueue",
          "java.util.TimerTask",
          "javax.crypto.Mac",
          "jdk.internal.net.http.",
          "kotlinx.coroutines.EventLoopImplBase",
          "org.springframework.security.oauth2.jwt.JwtDecoderProvider",
          "reactor.core.publisher.MonoDelay",
          "sun.nio.ch.FileChannelImpl",
          "sun.nio.ch.N",
          "sun.nio.fs.UnixFileSystemProvider",
          "sun.security.ssl.");

  private final HybridClock clock = HybridClock.createSystemClock();
  private final Origin origin;
  private final HostClient host;
  private final SandboxNetwork network;
  private final VirtualTime time;
  private final DelayedTasks delayedTasks;

  /** Connects to the host that {@code environment} names. */
  public ReplayBackend(
      Origin origin, ReplayEnvironment environment, Instrumentation instrumentation)
      throws IOException {
    this.origin = origin;
    JdkInternals.openPackages(
        instrumentation,
        "java.util",
        "java.util.concurrent",
        "jdk.internal.net.http",
        "sun.net.www",
        "sun.nio.ch");
    host = new HostClient(environment.gatePort());
    network = new SandboxNetwork(host, environment);
    time = new VirtualTime(host);
    delayedTasks = new DelayedTasks(host);
    host.sendMessage(
        new AgentMessage.Hello(
            environment.processKey(),
            origin.buildDigest(),
            System.getProperty("java.class.path", "")));
    TimedWaitRewriter.install(instrumentation, this);
    ComparisonLog.setTraceIdSource(Tracer::getCurrentTraceId);
    SharedCollections.setListener(this::isInsideRequest, this::reportAppend);
    instrumentation.addTransformer(new ComparisonTransformer());
  }

  static ReplayBackend getInstalled() {
    return (ReplayBackend) AgentRuntime.getBackend();
  }

  SandboxNetwork getNetwork() {
    return network;
  }

  VirtualTime getTime() {
    return time;
  }

  DelayedTasks getDelayedTasks() {
    return delayedTasks;
  }

  @Override
  public Origin getOrigin() {
    return origin;
  }

  @Override
  public HybridClock getClock() {
    return clock;
  }

  @Override
  public boolean isReplay() {
    return true;
  }

  @Override
  public void emit(DeferredEvent event) {
    List<Comparison> comparisons = ComparisonLog.takeComparisons();
    if (!comparisons.isEmpty()) {
      host.sendMessage(new AgentMessage.ValuesCompared(comparisons));
    }
    host.sendMessage(new AgentMessage.EventCompleted(event.createEvent()));
  }

  @Override
  public void countUnwatched(String library, String description) {
    // Production's agents report the gaps in coverage.
  }

  @Override
  public void reportHookFailure(String library, String description) {
    host.sendMessage(new AgentMessage.HookFailed(library, description));
  }

  @Override
  public void reportLoss(Gap.Cause cause) {
    reportHookFailure("agent", "an operation is too large to record");
  }

  @Override
  public void prepareStore(Operation pending) {
    host.awaitReply(new AgentMessage.StoreQuery(pending));
  }

  @Override
  public @Nullable Operation executeOperation(Operation pending) {
    return GateConnection.decodeOperation(host.awaitReply(new AgentMessage.StoreRequest(pending)));
  }

  @Override
  public CompletableFuture<Void> gateCommand(Event pending) {
    return enterGate(false, pending);
  }

  @Override
  public CompletableFuture<Void> gatePoll(Event pending) {
    return enterGate(true, pending);
  }

  @Override
  public void announceCall(Event pending) {
    host.sendMessage(new AgentMessage.CallStarted(pending));
  }

  @Override
  public long admitRootEntry(Event pending) {
    return GateConnection.decodeNumber(
        host.awaitReply(
            new AgentMessage.GateReached(Thread.currentThread().getId(), false, pending)));
  }

  @Override
  public long supplyValue(Task task, ConsumedValue.Source source, int callerHash, long realValue) {
    TaskValueSource values = time.findValues(task);
    return values == null ? realValue : values.supplyValue(source, callerHash);
  }

  @Override
  public boolean isInsideRun(Task task) {
    return time.findValues(task) != null;
  }

  @Override
  public boolean isPerturbed(Task task) {
    TaskValueSource values = time.findValues(task);
    return values != null && values.isPerturbed();
  }

  @Override
  public void advanceClocks(Task task, long nanos) {
    VirtualTime.advanceClocks(task, nanos);
  }

  @Override
  public boolean sleepVirtually(long nanos) throws InterruptedException {
    time.sleep(nanos);
    return true;
  }

  @Override
  public void addQueuePoller(Object queue) {
    time.addQueuePoller(queue);
  }

  @Override
  public void wakeQueuePollers(Object queue) {
    time.wakeQueuePollers(queue);
  }

  @Override
  public void reportWorkerInput() {
    reportSideEffect(SideEffect.Kind.APPEND, "the queue of a shared worker");
  }

  void reportSideEffect(SideEffect.Kind kind, String target) {
    long traceId = Tracer.getCurrentTraceId();
    if (traceId != 0) {
      host.sendMessage(new AgentMessage.SideEffectCaused(traceId, new SideEffect(kind, target)));
    }
  }

  /** Start-up code runs as a job. */
  private boolean isInsideRequest() {
    Task task = Tracer.getCurrentTask();
    return task != null && (!task.isJob() || isInsideRun(task));
  }

  private void reportAppend(Object collection, @Nullable Object element, String fieldName) {
    if (QueueCalls.mayLeaveTrace(collection, element)) {
      reportSideEffect(SideEffect.Kind.APPEND, fieldName);
    }
  }

  private CompletableFuture<Void> enterGate(boolean poll, Event pending) {
    CompletableFuture<Void> released = new CompletableFuture<>();
    host.sendRequest(
        new AgentMessage.GateReached(Thread.currentThread().getId(), poll, pending),
        reply -> released.complete(null));
    return released;
  }
}
