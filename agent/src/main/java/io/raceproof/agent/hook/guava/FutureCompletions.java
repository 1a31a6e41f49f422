package io.raceproof.agent.hook.guava;

import io.raceproof.agent.context.Joinable;
import io.raceproof.agent.context.Joins;
import org.jspecify.annotations.Nullable;

/** Links the Guava futures that a library's callback completes to the work behind that callback. */
public final class FutureCompletions {
  private static final ThreadLocal<@Nullable Joinable> COMPLETED_WORK = new ThreadLocal<>();

  private FutureCompletions() {}

  /** Makes a wait on any future that {@code callback} completes join {@code work}. */
  public static void runCompletion(Joinable work, Runnable callback) {
    Joinable outer = COMPLETED_WORK.get();
    COMPLETED_WORK.set(work);
    try {
      callback.run();
    } finally {
      COMPLETED_WORK.set(outer);
    }
  }

  static void attachWork(Object future) {
    Joinable work = COMPLETED_WORK.get();
    if (work != null) {
      Joins.attach(future, work);
    }
  }
}
