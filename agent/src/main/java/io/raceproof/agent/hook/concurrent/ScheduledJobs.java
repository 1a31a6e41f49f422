package io.raceproof.agent.hook.concurrent;

import io.raceproof.agent.context.JobFunction;
import io.raceproof.agent.context.JobRunnable;
import io.raceproof.agent.context.Task;
import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.site.CodeOwner;
import io.raceproof.agent.util.WeakIdentityMap;
import java.util.Map;
import java.util.Set;
import java.util.TimerTask;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Decides whether a scheduled task is a job, and names it alike in every process of a service. */
public final class ScheduledJobs {
  /** Work delayed for longer lies outside the analysis horizon of the request that scheduled it. */
  private static final long MAX_FORK_DELAY_NANOS = TimeUnit.SECONDS.toNanos(60);

  private static final Map<String, Integer> REGISTRATION_COUNTS = new ConcurrentHashMap<>();

  private static final WeakIdentityMap<TimerTask, String> TIMER_JOB_NAMES = new WeakIdentityMap<>();

  private static final StackWalker WALKER =
      StackWalker.getInstance(
          Set.of(StackWalker.Option.RETAIN_CLASS_REFERENCE, StackWalker.Option.SHOW_HIDDEN_FRAMES));

  private ScheduledJobs() {}

  public static @Nullable String findTimerJobName(TimerTask task) {
    return TIMER_JOB_NAMES.get(task);
  }

  static void setTimerJobName(TimerTask task, String jobName) {
    TIMER_JOB_NAMES.put(task, jobName);
  }

  /** Returns {@code body} as a job, as a task forked from the current one, or unchanged. */
  static Runnable wrapDelayed(Runnable body, long delayNanos) {
    boolean forked = isInsideRequest() && delayNanos <= MAX_FORK_DELAY_NANOS;
    if (!forked) {
      return wrapJob(body, false);
    }
    Task task = Forked.forkFor(body);
    if (task == null) {
      return body;
    }
    task.markConditional();
    return Forked.bind(body, task);
  }

  /**
   * As {@link #wrapDelayed}, for the function of a future. A job may wait for that future, so it
   * forks every function but the one that it is running.
   */
  static Object wrapDelayedFunction(Object function) {
    Object submitted = Forked.findPropagated(function);
    String name =
        submitted == null || isInsideRequest()
            ? null
            : findClassName(Wrappers.unwrapGuavaService(submitted));
    if (name == null) {
      return Forked.wrapUnary(function);
    }
    Object forked = isRunning(function) ? function : Forked.wrapUnary(function);
    return forked instanceof Forked ? forked : new JobFunction(name, function);
  }

  /** Whether the calling thread is inside a method of the class of {@code function}. */
  static boolean isRunning(Object function) {
    Class<?> type = Wrappers.unwrapFunction(function).getClass();
    return WALKER.walk(frames -> frames.anyMatch(frame -> frame.getDeclaringClass() == type));
  }

  /** Returns {@code body} as a job, unless it is a library's work. */
  public static Runnable wrapJob(Runnable body, boolean periodic) {
    Object submitted = Wrappers.unwrapJob(body);
    if (!Forked.isPropagated(submitted.getClass())) {
      return body;
    }
    String name = findName(submitted);
    if (name == null) {
      return Forked.bind(body, null);
    }
    // One helper method may register several jobs.
    int count =
        periodic && !isInsideRequest() ? REGISTRATION_COUNTS.merge(name, 1, Integer::sum) : 1;
    return new JobRunnable(count == 1 ? name : name + "#" + count, body);
  }

  /** A job that schedules its next run must not extend its own trace. */
  private static boolean isInsideRequest() {
    Task current = Tracer.getCurrentTask();
    return current != null && !current.isJob();
  }

  private static @Nullable String findName(Object body) {
    if (body.getClass().getName().startsWith("org.springframework.scheduling.")) {
      // Spring's wrappers end their description with the scheduled method's name.
      String description = body.toString();
      return description.substring(description.lastIndexOf(' ') + 1).split("@|\\$\\$", -1)[0];
    }
    return findClassName(body);
  }

  private static @Nullable String findClassName(Object body) {
    Class<?> type = body.getClass();
    if (CodeOwner.classify(type) != CodeOwner.APPLICATION) {
      return null;
    }
    int lambdaIndex = type.getName().indexOf("$$");
    return lambdaIndex < 0 ? type.getName() : type.getName().substring(0, lambdaIndex);
  }
}
