package io.raceproof.agent.replay;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.time.Duration;
import java.time.LocalDate;
import java.time.temporal.Temporal;

/** Reads the schedule of a Spring task that submits each of its runs separately. */
final class SpringTriggers {
  private static final String RESCHEDULING_TASK =
      "org.springframework.scheduling.concurrent.ReschedulingRunnable";
  private static final int HOURS_PER_WEEK = 168;

  private SpringTriggers() {}

  /**
   * Returns the longest time between two runs of {@code task}, or zero if it has no known trigger.
   */
  static Duration findPeriod(Runnable task) {
    if (!task.getClass().getName().equals(RESCHEDULING_TASK)) {
      return Duration.ZERO;
    }
    try {
      Object trigger = readField(task, "trigger");
      if (trigger.getClass().getSimpleName().equals("PeriodicTrigger")) {
        Object period = readField(trigger, "period");
        return period instanceof Duration duration ? duration : Duration.ofMillis((Long) period);
      }
      return measureLongestInterval(readField(trigger, "expression"));
    } catch (ReflectiveOperationException customTrigger) {
      return Duration.ZERO;
    }
  }

  /**
   * Samples three runs from the end of each hour of a week, so that a pause at night or on weekends
   * counts.
   */
  private static Duration measureLongestInterval(Object cronExpression)
      throws ReflectiveOperationException {
    Method next = cronExpression.getClass().getMethod("next", Temporal.class);
    Duration longest = Duration.ZERO;
    for (int hourIndex = 0; hourIndex < HOURS_PER_WEEK; hourIndex++) {
      Temporal time = LocalDate.EPOCH.atStartOfDay().plusHours(hourIndex).minusMinutes(2);
      for (int runIndex = 0; runIndex < 3; runIndex++) {
        if (!(next.invoke(cronExpression, time) instanceof Temporal nextTime)) {
          return Duration.ZERO;
        }
        Duration interval = Duration.between(time, nextTime);
        longest = interval.compareTo(longest) > 0 ? interval : longest;
        time = nextTime;
      }
    }
    return longest;
  }

  private static Object readField(Object instance, String name)
      throws ReflectiveOperationException {
    Field field = instance.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(instance);
  }
}
