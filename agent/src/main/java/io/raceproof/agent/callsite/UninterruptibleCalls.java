package io.raceproof.agent.callsite;

import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import org.jspecify.annotations.Nullable;

/** As {@link QueueCalls}, for the queue operations of Guava's {@code Uninterruptibles}. */
public final class UninterruptibleCalls {
  private UninterruptibleCalls() {}

  public static <E> @Nullable E takeUninterruptibly(BlockingQueue<E> queue) {
    TimedWaitCalls.Wait<Optional<E>> take = () -> Optional.ofNullable(QueueCalls.take(queue));
    return deferInterruption(take).orElse(null);
  }

  public static <E> void putUninterruptibly(BlockingQueue<E> queue, E element) {
    deferInterruption(
        () -> {
          QueueCalls.put(queue, element);
          return true;
        });
  }

  private static <T> T deferInterruption(TimedWaitCalls.Wait<T> wait) {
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
