package io.raceproof.agent.hook.concurrent;

import io.raceproof.agent.context.HandOffs;
import io.raceproof.agent.context.JobRunnable;
import io.raceproof.agent.context.Task;
import io.raceproof.agent.weave.Advice.Argument;
import io.raceproof.agent.weave.Advice.AtCall;
import io.raceproof.agent.weave.Advice.Before;
import io.raceproof.agent.weave.Advice.This;
import java.util.TimerTask;
import java.util.concurrent.TimeUnit;

/** Makes each run of a scheduled job a trace, and delayed work a part of its request. */
final class SchedulerAdvice {
  private static final String SCHEDULED_TASK =
      "java.util.concurrent.ScheduledThreadPoolExecutor$ScheduledFutureTask";
  private static final String CONSTRUCTOR =
      "<init>(Ljava/util/concurrent/ScheduledThreadPoolExecutor;Ljava/lang/Runnable;Ljava/lang/Object;";

  private static final HandOffs TIMER_TASKS = new HandOffs();

  private SchedulerAdvice() {}

  @Before(type = SCHEDULED_TASK, method = CONSTRUCTOR + "JJ)", replaceArgument = 1)
  static Runnable wrapDelayed(@Argument(1) Runnable body, @Argument(3) long triggerNanos) {
    return ScheduledJobs.wrapDelayed(body, triggerNanos - System.nanoTime());
  }

  @Before(
      type = SCHEDULED_TASK,
      method =
          "<init>(Ljava/util/concurrent/ScheduledThreadPoolExecutor;Ljava/util/concurrent/Callable;",
      replaceArgument = 1)
  static Object wrapDelayedCallable(@Argument(1) Object body) {
    return ScheduledJobs.wrapDelayedFunction(body);
  }

  @Before(type = SCHEDULED_TASK, method = CONSTRUCTOR + "JJJ)", replaceArgument = 1)
  static Runnable wrapPeriodic(@Argument(1) Runnable body) {
    return ScheduledJobs.wrapJob(body, true);
  }

  @Before(type = "java.util.Timer", method = "sched")
  static void registerTimerTask(
      @Argument(0) TimerTask body, @Argument(1) long triggerMillis, @Argument(2) long period) {
    long delayNanos = TimeUnit.MILLISECONDS.toNanos(triggerMillis - System.currentTimeMillis());
    Runnable wrapped =
        period == 0
            ? ScheduledJobs.wrapDelayed(body, delayNanos)
            : ScheduledJobs.wrapJob(body, true);
    if (wrapped instanceof JobRunnable job) {
      ScheduledJobs.setTimerJobName(body, job.name());
    } else {
      Task task = Forked.findTask(wrapped);
      if (task != null) {
        TIMER_TASKS.add(body, task);
      }
    }
  }

  @AtCall(type = "java.util.TimerThread", method = "mainLoop", call = "run")
  static TimerTask bindTimerTask(@This TimerTask body) {
    String jobName = ScheduledJobs.findTimerJobName(body);
    Runnable wrapped =
        jobName != null
            ? new JobRunnable(jobName, body)
            : Forked.bind(body, TIMER_TASKS.take(body));
    return new TimerTask() {
      @Override
      public void run() {
        wrapped.run();
      }
    };
  }
}
