package io.raceproof.protocol.concurrent;

import java.io.IOException;
import java.time.Duration;

/**
 * Runs an action on its own daemon thread, with a fixed delay between runs. A failure does not end
 * the task, and is logged unless it repeats the previous one.
 */
public final class PeriodicTask implements AutoCloseable {
  private static final System.Logger LOGGER = System.getLogger(PeriodicTask.class.getName());
  private static final long CLOSE_TIMEOUT_MILLIS = 5000;

  private final Thread thread;
  private volatile boolean closed;

  /** One run of a task. */
  public interface Action {
    void run() throws IOException;
  }

  private PeriodicTask(String name, Duration interval, Action action) {
    thread = DaemonThreads.createThread(name, () -> repeatAction(name, interval, action));
  }

  /** Starts the task. Its first run follows one {@code interval}. */
  public static PeriodicTask start(String name, Duration interval, Action action) {
    PeriodicTask task = new PeriodicTask(name, interval, action);
    task.thread.start();
    return task;
  }

  private void repeatAction(String name, Duration interval, Action action) {
    String previousFailure = "";
    while (!closed) {
      try {
        Thread.sleep(interval.toMillis());
        action.run();
        previousFailure = "";
      } catch (InterruptedException e) {
        return;
      } catch (IOException | RuntimeException e) {
        if (!closed && !previousFailure.equals(e.toString())) {
          LOGGER.log(
              System.Logger.Level.WARNING,
              name + " failed: " + e.getMessage(),
              e instanceof IOException ? null : e);
        }
        previousFailure = e.toString();
      }
    }
  }

  /** Interrupts the current run and waits for it to end. */
  @Override
  public void close() {
    closed = true;
    thread.interrupt();
    try {
      thread.join(CLOSE_TIMEOUT_MILLIS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
