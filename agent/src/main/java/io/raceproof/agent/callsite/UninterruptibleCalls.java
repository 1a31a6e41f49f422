package io.raceproof.agent.callsite;

import java.util.concurrent.BlockingQueue;
import org.jspecify.annotations.Nullable;

/** As {@link QueueCalls}, for the queue operations of Guava's {@code Uninterruptibles}. */
public final class UninterruptibleCalls {
  private UninterruptibleCalls() {}

  public static <E> @Nullable E takeUninterruptibly(BlockingQueue<E> queue) {
    return UninterruptibleCalls.<@Nullable E>deferInterruption(() -> QueueCalls.take(queue));
  }

  public static <E> void putUninterruptibly(BlockingQueue<E> queue, E element) {
    deferInterruption(
        () -> {
          QueueCalls.put(queue, element);
          return true;
        });
  }

  private static <T extends @Nullable Object> T deferInterruption(TimedWaitCalls.Wait<T> wait) {
    boolean interrupted = false;
    try {
      while (true) {
        try {
          return wait.run();
        } catch (InterruptedException deferred) {
          interrupted = true;
        }
      }
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
