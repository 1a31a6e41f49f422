package io.raceproof.agent.callsite;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.HandOffs;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Brackets a queue's {@code super} calls, which no static method could replace. See {@link
 * SuperCallRewriter}.
 */
public final class SuperQueueCalls {
  private SuperQueueCalls() {}

  /** Returns the table that holds the task of {@code element}, or null. */
  public static @Nullable Object beginInsertion(Queue<?> queue, Object element) {
    HandOffs table = QueueCalls.findHandOffs(queue);
    // An override that delegates to the calling method has forked the task already.
    return table != null && table.hasTask(element)
        ? null
        : QueueCalls.forkForElement(queue, element);
  }

  public static boolean endInsertion(
      @Nullable Object table, Queue<?> queue, Object element, boolean inserted) {
    if (table instanceof HandOffs handOffs) {
      if (inserted) {
        AgentRuntime.getBackend().wakeQueuePollers(queue);
      } else {
        handOffs.cancel(element);
      }
    }
    return inserted;
  }

  public static void endInsertion(@Nullable Object table, Queue<?> queue, Object element) {
    endInsertion(table, queue, element, true);
  }

  public static void beginRemoval(Queue<?> queue) {
    QueueCalls.beginPoll(queue);
  }

  public static @Nullable Object endRemoval(Queue<Object> queue, @Nullable Object element) {
    return QueueCalls.finishPoll(queue, element);
  }
}
