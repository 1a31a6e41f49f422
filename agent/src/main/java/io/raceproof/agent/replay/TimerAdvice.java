package io.raceproof.agent.replay;

import io.raceproof.agent.hook.concurrent.ScheduledJobs;
import io.raceproof.agent.util.JdkInternals;
import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.Argument;
import io.raceproof.agent.weave.Advice.Before;
import io.raceproof.agent.weave.Advice.Field;
import io.raceproof.agent.weave.Advice.This;
import io.raceproof.protocol.gate.AgentMessage.TimerKind;
import java.util.TimerTask;
import java.util.concurrent.TimeUnit;

/**
 * Hands the tasks of {@code java.util.Timer} to {@link DelayedTasks}. A held task stays in its
 * timer's queue, with an execution time that never comes. The queue's monitor guards that time.
 */
final class TimerAdvice {
  private static final String QUEUE = "java.util.TaskQueue";
  private static final long NEVER_MILLIS = Long.MAX_VALUE / 4;

  private TimerAdvice() {}

  @Before(type = QUEUE, method = "add(")
  static void holdFirstRun(@This Object queue, @Argument(0) TimerTask task) {
    long dueMillis = JdkInternals.readNumber(TimerTask.class, "nextExecutionTime", task);
    if (holdRun(queue, task, Math.max(0, dueMillis - System.currentTimeMillis()))) {
      setExecutionTime(task, NEVER_MILLIS);
    }
  }

  @Before(type = QUEUE, method = "rescheduleMin(", replaceArgument = 0)
  static long holdNextRun(
      @This Object queue, @Field("queue") TimerTask[] heap, @Argument(0) long dueMillis) {
    return holdRun(queue, heap[1], Math.max(1, dueMillis - System.currentTimeMillis()))
        ? NEVER_MILLIS
        : dueMillis;
  }

  @After(type = "java.util.TimerTask", method = "cancel(")
  static void cancelTask(@This TimerTask task) {
    ReplayBackend.getInstalled().getDelayedTasks().cancelTask(task);
  }

  private static boolean holdRun(Object queue, TimerTask task, long delayMillis) {
    DelayedTasks delayedTasks = ReplayBackend.getInstalled().getDelayedTasks();
    String jobName = ScheduledJobs.findTimerJobName(task);
    long periodMillis = Math.abs(JdkInternals.readNumber(TimerTask.class, "period", task));
    if (jobName != null) {
      delayedTasks.registerJob(task, jobName, TimeUnit.MILLISECONDS.toNanos(periodMillis));
    }
    return delayedTasks.holdTask(
        task,
        periodMillis != 0 ? TimerKind.PERIODIC_JOB : TimerKind.DELAYED_JOB,
        TimeUnit.MILLISECONDS.toNanos(delayMillis),
        () -> runTaskNow(queue, task));
  }

  private static void runTaskNow(Object queue, TimerTask task) {
    synchronized (queue) {
      setExecutionTime(task, System.currentTimeMillis());
      JdkInternals.invokeMethod(JdkInternals.findMethod(QUEUE, "heapify"), queue);
      queue.notifyAll();
    }
  }

  private static void setExecutionTime(TimerTask task, long millis) {
    JdkInternals.writeLong(TimerTask.class, "nextExecutionTime", task, millis);
  }
}
