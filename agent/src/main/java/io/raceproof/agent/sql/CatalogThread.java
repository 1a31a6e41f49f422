package io.raceproof.agent.sql;

import io.raceproof.agent.context.Activation;
import io.raceproof.agent.context.Tracer;
import java.lang.ref.WeakReference;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** The thread that reads the databases' catalogs. Thread-safe. */
public final class CatalogThread {
  private static final String THREAD_NAME = "raceproof-sql-constraints";
  private static final ScheduledExecutorService EXECUTOR =
      Executors.newSingleThreadScheduledExecutor(
          task -> AgentThreads.createThread(THREAD_NAME, task));

  private CatalogThread() {}

  public static boolean isCurrent() {
    return Thread.currentThread().getName().equals(THREAD_NAME);
  }

  /**
   * The caller must keep {@code task} reachable. It is dropped with an undeployed application's
   * classes.
   */
  public static void scheduleTask(Runnable task, long delayMillis) {
    WeakReference<Runnable> reference = new WeakReference<>(task);
    try (Activation ignored = Tracer.suppress()) {
      var unused =
          EXECUTOR.schedule(() -> runIfReachable(reference), delayMillis, TimeUnit.MILLISECONDS);
    }
  }

  /** Runs {@code task} on a new thread that counts as this one, so that it waits for no other. */
  public static void startTask(Runnable task) {
    try (Activation ignored = Tracer.suppress()) {
      Thread thread = AgentThreads.createThread(THREAD_NAME, task);
      thread.setContextClassLoader(task.getClass().getClassLoader());
      thread.start();
    }
  }

  /** A driver may load its plug-ins through the context class loader. */
  private static void runIfReachable(WeakReference<Runnable> reference) {
    Runnable task = reference.get();
    if (task != null) {
      Thread thread = Thread.currentThread();
      ClassLoader previous = thread.getContextClassLoader();
      thread.setContextClassLoader(task.getClass().getClassLoader());
      try {
        task.run();
      } finally {
        thread.setContextClassLoader(previous);
      }
    }
  }
}
