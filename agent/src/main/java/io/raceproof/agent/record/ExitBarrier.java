package io.raceproof.agent.record;

import io.raceproof.agent.context.Backend.Closer;
import io.raceproof.protocol.concurrent.DaemonThreads;
import java.io.IOException;
import java.util.Map;
import java.util.Queue;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Without the agent, the JVM would halt where it waits for the last acknowledgement. So during that
 * wait the service starts no command or call, and takes no message from a store or broker.
 * Thread-safe.
 */
final class ExitBarrier {
  private static final int MAX_THREAD_COUNT = 32;

  /** Guarded by this. */
  private final Map<Object, Closer<Object>> closersByConnection = new WeakHashMap<>();

  private volatile @Nullable Thread exitingThread;

  boolean isExiting() {
    Thread exiting = exitingThread;
    return exiting != null && !exiting.equals(Thread.currentThread());
  }

  /** Never returns once the exit has begun. */
  void blockIfExiting() {
    if (isExiting()) {
      new Semaphore(0).acquireUninterruptibly();
    }
  }

  @SuppressWarnings("unchecked")
  <T> void addConnection(T connection, Closer<T> closer) {
    synchronized (this) {
      closersByConnection.put(connection, (Closer<Object>) closer);
    }
    // In this order, a connection is closed or its thread is blocked.
    blockIfExiting();
  }

  /** Closes the connections on other threads, since a close may block. */
  void beginExit() {
    exitingThread = Thread.currentThread();
    Queue<Runnable> closings = new ConcurrentLinkedQueue<>();
    synchronized (this) {
      closersByConnection.forEach(
          (connection, closer) -> closings.add(() -> closeConnection(connection, closer)));
    }
    for (int count = Math.min(closings.size(), MAX_THREAD_COUNT); count > 0; count--) {
      DaemonThreads.startThread("raceproof-exit", () -> runClosings(closings));
    }
  }

  private static void runClosings(Queue<Runnable> closings) {
    for (Runnable closing = closings.poll(); closing != null; closing = closings.poll()) {
      closing.run();
    }
  }

  private static void closeConnection(Object connection, Closer<Object> closer) {
    try {
      closer.closeConnection(connection);
    } catch (IOException | RuntimeException | Error ignored) {
      // The halt closes it.
    }
  }
}
