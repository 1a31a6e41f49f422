package io.raceproof.agent.replay;

import io.raceproof.agent.context.JobRunnable;
import io.raceproof.agent.util.WeakIdentityMap;
import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.Argument;
import io.raceproof.agent.weave.Advice.Before;
import io.raceproof.agent.weave.Advice.This;
import io.raceproof.protocol.gate.AgentMessage.TimerKind;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Hands the periodic jobs of Netty's executors to {@link DelayedTasks}. A job's future stays out of
 * Netty's schedule, and each released run is submitted to its executor.
 */
final class NettySchedulerAdvice {
  private static final String PACKAGE = "io.netty.util.concurrent.";
  private static final WeakIdentityMap<Object, Job> UNSCHEDULED_JOBS = new WeakIdentityMap<>();

  private record Job(JobRunnable body, long periodNanos) {}

  private NettySchedulerAdvice() {}

  @After(
      type = PACKAGE + "ScheduledFutureTask",
      method =
          "<init>(Lio/netty/util/concurrent/AbstractScheduledEventExecutor;Ljava/lang/Runnable;JJ)",
      optional = true)
  static void registerJob(
      @This Object future, @Argument(1) Runnable body, @Argument(3) long periodNanos) {
    if (body instanceof JobRunnable job) {
      // A negative period is a fixed delay.
      UNSCHEDULED_JOBS.put(future, new Job(job, Math.abs(periodNanos)));
    }
  }

  @Before(
      type = PACKAGE + "AbstractScheduledEventExecutor",
      method = "schedule(Lio/netty/util/concurrent/ScheduledFutureTask;)",
      skipBody = true,
      optional = true)
  @SuppressWarnings("FutureReturnValueIgnored") // The caller of schedule receives it.
  static @Nullable Object holdFirstRun(
      @This ExecutorService executor, @Argument(0) ScheduledFuture<?> future) {
    Job job = UNSCHEDULED_JOBS.remove(future);
    if (job == null || executor.isShutdown()) {
      return null;
    }
    ReplayBackend.getInstalled()
        .getDelayedTasks()
        .registerJob(future, job.body.name(), job.periodNanos);
    holdRun(executor, future, job, Math.max(0, future.getDelay(TimeUnit.NANOSECONDS)));
    return future;
  }

  @After(type = PACKAGE + "ScheduledFutureTask", method = "cancel(", optional = true)
  static void cancelJob(@This Object future) {
    ReplayBackend.getInstalled().getDelayedTasks().cancelTask(future);
  }

  private static void holdRun(
      ExecutorService executor, ScheduledFuture<?> future, Job job, long delayNanos) {
    Runnable run =
        () -> {
          if (!future.isDone()) {
            job.body.run();
          }
          if (!future.isDone()) {
            holdRun(executor, future, job, job.periodNanos);
          }
        };
    ReplayBackend.getInstalled()
        .getDelayedTasks()
        .holdTask(
            future,
            TimerKind.PERIODIC_JOB,
            delayNanos,
            () -> {
              if (!executor.isShutdown()) {
                executor.execute(run);
              }
            });
  }
}
