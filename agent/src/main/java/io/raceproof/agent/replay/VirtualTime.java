package io.raceproof.agent.replay;

import io.raceproof.agent.context.Task;
import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.util.WeakIdentityMap;
import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.gate.AgentMessage;
import io.raceproof.protocol.gate.AgentMessage.TimerKind;
import io.raceproof.protocol.gate.TaskValues;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Waits that end when the host releases them, and the clocks that they advance. Thread-safe. */
final class VirtualTime {
  private static final Object OUTSIDE_RUN = new Object();

  private final HostClient host;
  private final WeakIdentityMap<Object, Set<Thread>> pollersByQueue = new WeakIdentityMap<>();
  private final WeakIdentityMap<Thread, Boolean> wokenPollers = new WeakIdentityMap<>();

  VirtualTime(HostClient host) {
    this.host = host;
  }

  /** Describes a timer of {@code task}, or of no trace if that is null. */
  static AgentMessage.TimerStarted describeTimer(
      @Nullable Task task, TimerKind kind, long nanos, String jobName, long periodNanos) {
    return new AgentMessage.TimerStarted(
        Thread.currentThread().getId(),
        kind,
        task == null ? 0 : task.getTraceId(),
        task == null ? StepPath.ROOT : task.getNextStepPath(),
        nanos,
        jobName,
        periodNanos);
  }

  /** Returns null for a task outside the current run, which consumes real values. */
  @Nullable TaskValueSource findValues(Task task) {
    if (task.getBackendState() == null) {
      Bytes reply =
          host.awaitReply(new AgentMessage.ValuesQuery(task.getTraceId(), task.getPath()));
      long seed =
          Hashing.combineHashes(task.getTraceId(), Hashing.hashText(task.getPath().toString()));
      task.setBackendState(
          reply.isEmpty() ? OUTSIDE_RUN : new TaskValueSource(seed, TaskValues.decode(reply)));
    }
    return task.getBackendState() instanceof TaskValueSource values ? values : null;
  }

  static void advanceClocks(@Nullable Task task, long nanos) {
    if (task != null && task.getBackendState() instanceof TaskValueSource values) {
      values.advanceClocks(nanos);
    }
  }

  void sleep(long nanos) throws InterruptedException {
    try (VirtualTimer timer =
        new VirtualTimer(Tracer.getCurrentTask(), TimerKind.SLEEP, nanos, LockSupport::unpark)) {
      while (!timer.expired && !isWokenPoller()) {
        LockSupport.park(this);
        if (Thread.interrupted()) {
          throw new InterruptedException("sleep interrupted");
        }
      }
    }
  }

  /** The host never ends a sleep outside the run, so a loop that polls and sleeps needs waking. */
  void addQueuePoller(Object queue) {
    if (Tracer.getCurrentTask() == null) {
      pollersByQueue
          .computeIfAbsent(queue, key -> ConcurrentHashMap.newKeySet())
          .add(Thread.currentThread());
    }
  }

  void wakeQueuePollers(Object queue) {
    for (Thread poller : Objects.requireNonNullElse(pollersByQueue.get(queue), Set.<Thread>of())) {
      wokenPollers.put(poller, true);
      LockSupport.unpark(poller);
    }
  }

  private boolean isWokenPoller() {
    return Tracer.getCurrentTask() == null && wokenPollers.remove(Thread.currentThread()) != null;
  }

  /** Parks the calling thread once, and returns whether the timeout expired. */
  boolean parkWithTimeout(Task task, long nanos) {
    try (VirtualTimer timer =
        new VirtualTimer(task, TimerKind.TIMEOUT, nanos, LockSupport::unpark)) {
      LockSupport.park(this);
      return timer.expired;
    }
  }

  /**
   * Waits once on {@code monitor}, which the caller holds, and returns whether the timeout expired.
   */
  @SuppressWarnings("WaitNotInLoop")
  boolean waitWithTimeout(Task task, Object monitor, long nanos) throws InterruptedException {
    try (VirtualTimer timer =
        new VirtualTimer(task, TimerKind.TIMEOUT, nanos, waiter -> notifyMonitor(monitor))) {
      monitor.wait();
      return timer.expired;
    }
  }

  /**
   * Parks in real time, as a loop's sleep that the host may end earlier. Returns whether it did.
   */
  boolean parkAsSleep(Object blocker, long nanos) {
    try (VirtualTimer timer = new VirtualTimer(null, TimerKind.SLEEP, nanos, LockSupport::unpark)) {
      LockSupport.parkNanos(blocker, nanos);
      return timer.expired;
    }
  }

  /** As {@link #parkAsSleep}, on a {@code monitor} that the caller holds. */
  @SuppressWarnings("WaitNotInLoop")
  void waitAsSleep(Object monitor, long millis) throws InterruptedException {
    long nanos = TimeUnit.MILLISECONDS.toNanos(millis);
    try (VirtualTimer ignored =
        new VirtualTimer(null, TimerKind.SLEEP, nanos, waiter -> notifyMonitor(monitor))) {
      monitor.wait(millis);
    }
  }

  /** Uses a new thread, because a gated task may hold {@code monitor}. */
  private static void notifyMonitor(Object monitor) {
    new Thread(
            () -> {
              synchronized (monitor) {
                monitor.notifyAll();
              }
            },
            "raceproof-timeout")
        .start();
  }

  private final class VirtualTimer implements AutoCloseable {
    private final long requestId;
    volatile boolean expired;

    VirtualTimer(@Nullable Task task, TimerKind kind, long nanos, Consumer<Thread> wakeAction) {
      Thread waiter = Thread.currentThread();
      requestId =
          host.sendRequest(
              describeTimer(task, kind, nanos, "", 0),
              reply -> {
                advanceClocks(task, nanos);
                expired = true;
                wakeAction.accept(waiter);
              });
    }

    @Override
    public void close() {
      host.withdrawRequest(requestId);
    }
  }
}
