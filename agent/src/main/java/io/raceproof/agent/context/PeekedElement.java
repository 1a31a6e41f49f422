package io.raceproof.agent.context;

import io.raceproof.agent.context.Activation.Iteration;
import java.lang.ref.WeakReference;
import org.jspecify.annotations.Nullable;

/**
 * The head of a queue that an idle worker has peeked at. The worker takes its task only at its next
 * operation or replayed sleep, because most peeks merely test the queue. Confined to the worker's
 * thread.
 */
public final class PeekedElement {
  private final HandOffs table;
  private final WeakReference<Object> element;
  private boolean taken;

  private PeekedElement(HandOffs table, Object element) {
    this.table = table;
    this.element = new WeakReference<>(element);
  }

  /** Notes that the queue of {@code table} has {@code head}, which is null if it is empty. */
  public static void observeHead(HandOffs table, @Nullable Object head, boolean isMonitor) {
    Activation top = ThreadContext.peekTop();
    PeekedElement previous = top.peeked;
    if (previous != null
        && previous.table == table
        && (head == null || !previous.element.refersTo(head))) {
      top.peeked = null;
      if (previous.taken) {
        top.endIteration();
      }
    }
    if (head != null
        && !isMonitor
        && top.kind == Activation.Kind.WORKER
        && top.getTask() == null
        && table.hasTask(head)) {
      ThreadContext.getCurrent().top.peeked = new PeekedElement(table, head);
    }
  }

  /** Returns whether the calling worker is already running the task of {@code removed}. */
  public static boolean observeRemoval(@Nullable Object removed) {
    PeekedElement peeked = ThreadContext.peekTop().peeked;
    if (peeked == null || removed == null || !peeked.element.refersTo(removed)) {
      return false;
    }
    peeked.element.clear();
    return peeked.taken;
  }

  /** Whether the worker is running the task of an element that it has yet to remove. */
  boolean isAwaitingRemoval() {
    return taken && !element.refersTo(null);
  }

  /** A thread that only monitors another worker's queue takes nothing. */
  void takeTask(Activation top) {
    Object head = element.get();
    Task task =
        head == null || table.hasOtherTaker() || !table.hasTask(head) ? null : table.take(head);
    if (task == null) {
      top.peeked = null;
    } else {
      taken = true;
      top.iteration = new Iteration(task, null, null);
    }
  }
}
