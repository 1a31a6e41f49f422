package io.raceproof.agent.callsite;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.HandOffTables;
import io.raceproof.agent.context.HandOffs;
import io.raceproof.agent.context.Loops;
import io.raceproof.agent.context.PeekedElement;
import io.raceproof.agent.context.QueueProducers;
import io.raceproof.agent.context.Task;
import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.site.CodeOwner;
import java.nio.Buffer;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.DelayQueue;
import java.util.concurrent.Delayed;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TransferQueue;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the application's queue operations; see {@link Replacements}. An element put in a
 * concurrent queue carries a forked task to the worker that takes it.
 */
public final class QueueCalls {
  private static final HandOffTables HAND_OFFS = new HandOffTables();
  private static final QueueConsumers CONSUMERS = new QueueConsumers();

  private QueueCalls() {}

  interface Insertion<X extends Exception> {
    boolean insert() throws X;
  }

  public static <E> boolean add(Queue<E> queue, E element) {
    return sendElement(queue, element, () -> queue.add(element));
  }

  public static <E> boolean offer(Queue<E> queue, E element) {
    return sendElement(queue, element, () -> queue.offer(element));
  }

  public static <E> boolean offer(BlockingQueue<E> queue, E element, long timeout, TimeUnit unit)
      throws InterruptedException {
    return sendElement(queue, element, () -> queue.offer(element, timeout, unit));
  }

  public static <E> void put(BlockingQueue<E> queue, E element) throws InterruptedException {
    sendElement(
        queue,
        element,
        () -> {
          queue.put(element);
          return true;
        });
  }

  public static <E> @Nullable E take(BlockingQueue<E> queue) throws InterruptedException {
    beginWait(queue);
    return receiveElement(queue, queue.take());
  }

  public static <E> @Nullable E poll(Queue<E> queue) {
    beginPoll(queue);
    return finishPoll(queue, queue.poll());
  }

  public static <E> @Nullable E peek(Queue<E> queue) {
    E head = queue.peek();
    try {
      if (isConcurrent(queue)) {
        boolean isMonitor = CONSUMERS.hasOtherConsumer(queue);
        HandOffs handOffs = findHandOffs(queue);
        if (handOffs != null) {
          PeekedElement.observeHead(handOffs, head, isMonitor);
        }
        if (head == null && !isMonitor) {
          Loops.markLongLivedWorker();
          AgentRuntime.getBackend().addQueuePoller(queue);
        }
      }
    } catch (RuntimeException | Error failure) {
      AgentRuntime.getBackend().reportFailure("jdk-concurrent", failure);
    }
    return head;
  }

  public static <E> @Nullable E remove(Queue<E> queue) {
    beginPoll(queue);
    return finishPoll(queue, queue.remove());
  }

  public static <E> @Nullable E poll(BlockingQueue<E> queue, long timeout, TimeUnit unit)
      throws InterruptedException {
    beginWait(queue);
    return receiveElement(
        queue, TimedWaitCalls.runPoll(queue, timeout, () -> queue.poll(timeout, unit)));
  }

  public static void put(DelayQueue<Delayed> queue, Delayed element) throws InterruptedException {
    put((BlockingQueue<Delayed>) queue, element);
  }

  public static boolean add(DelayQueue<Delayed> queue, Delayed element) {
    return add((Queue<Delayed>) queue, element);
  }

  public static boolean offer(DelayQueue<Delayed> queue, Delayed element) {
    return offer((Queue<Delayed>) queue, element);
  }

  public static boolean offer(
      DelayQueue<Delayed> queue, Delayed element, long timeout, TimeUnit unit)
      throws InterruptedException {
    return offer((BlockingQueue<Delayed>) queue, element, timeout, unit);
  }

  public static @Nullable Delayed take(DelayQueue<Delayed> queue) throws InterruptedException {
    return take((BlockingQueue<Delayed>) queue);
  }

  public static @Nullable Delayed poll(DelayQueue<Delayed> queue) {
    return poll((Queue<Delayed>) queue);
  }

  public static @Nullable Delayed poll(DelayQueue<Delayed> queue, long timeout, TimeUnit unit)
      throws InterruptedException {
    return poll((BlockingQueue<Delayed>) queue, timeout, unit);
  }

  public static <E> void transfer(TransferQueue<E> queue, E element) throws InterruptedException {
    sendElement(
        queue,
        element,
        () -> {
          queue.transfer(element);
          return true;
        });
  }

  public static <E> boolean tryTransfer(TransferQueue<E> queue, E element) {
    return sendElement(queue, element, () -> queue.tryTransfer(element));
  }

  public static <E> boolean tryTransfer(
      TransferQueue<E> queue, E element, long timeout, TimeUnit unit) throws InterruptedException {
    return sendElement(queue, element, () -> queue.tryTransfer(element, timeout, unit));
  }

  static <X extends Exception> boolean sendElement(
      Queue<?> queue, Object element, Insertion<X> insertion) throws X {
    QueueProducers.observeInsertion(queue);
    if (!isConcurrent(queue)) {
      return insertion.insert();
    }
    boolean inserted = insertWithTask(queue, element, insertion);
    QueueProducers.observeInsertion(queue);
    AgentRuntime.getBackend().wakeQueuePollers(queue);
    return inserted;
  }

  private static <X extends Exception> boolean insertWithTask(
      Queue<?> queue, Object element, Insertion<X> insertion) throws X {
    HandOffs handOffs = forkForElement(queue, element);
    if (handOffs == null) {
      return insertion.insert();
    }
    boolean inserted = false;
    try {
      inserted = insertion.insert();
      return inserted;
    } finally {
      if (!inserted) {
        handOffs.cancel(element);
      }
    }
  }

  /** Returns the table that now holds a task for {@code element}, or null. */
  static @Nullable HandOffs forkForElement(Queue<?> queue, Object element) {
    try {
      Task task =
          isWorkItem(queue, element) && !returnsToPool(queue) ? Tracer.forkCurrentTask() : null;
      if (task == null) {
        return null;
      }
      HandOffs table = HAND_OFFS.addTask(queue, element, task);
      if (!table.hasOtherTaker()) {
        // The queue may be a buffer that no worker drains.
        task.stopAwaiting();
      }
      return table;
    } catch (RuntimeException | Error failure) {
      AgentRuntime.getBackend().reportFailure("jdk-concurrent", failure);
      return null;
    }
  }

  static @Nullable HandOffs findHandOffs(Queue<?> queue) {
    return HAND_OFFS.findTable(queue);
  }

  static void beginPoll(Queue<?> queue) {
    beginRemoval(queue);
    if (isConcurrent(queue) && !(queue instanceof BlockingQueue)) {
      PolledQueues.getCurrent().addQueue(queue);
    }
  }

  static <E> @Nullable E finishPoll(Queue<E> queue, @Nullable E element) {
    if (element == null && isConcurrent(queue)) {
      Loops.markLongLivedWorker();
      AgentRuntime.getBackend().addQueuePoller(queue);
    }
    return receiveElement(queue, element);
  }

  static void beginWait(Queue<?> queue) {
    Loops.markLongLivedWorker();
    beginRemoval(queue);
  }

  private static void beginRemoval(Queue<?> queue) {
    if (isConcurrent(queue)) {
      CONSUMERS.recordCurrentThread(queue);
    }
    if (isConcurrent(queue) && (findHandOffs(queue) != null || Loops.isSourceQueue(queue))) {
      Loops.beginQueueWait();
    }
  }

  static <E> @Nullable E receiveElement(Queue<E> queue, @Nullable E element) {
    try {
      if (element != null && isWorkItem(queue, element) && !PeekedElement.observeRemoval(element)) {
        HandOffs handOffs = HAND_OFFS.findTable(queue);
        if (handOffs != null || queue instanceof BlockingQueue) {
          Loops.receiveElement(handOffs == null ? null : handOffs.take(element));
        }
        if (handOffs != null) {
          Loops.setSourceQueue(queue);
        }
      }
      if (element != null) {
        QueueProducers.observeRemoval(queue, element);
      }
    } catch (RuntimeException | Error failure) {
      // The element has left the queue, so the caller must get it.
      AgentRuntime.getBackend().reportFailure("jdk-concurrent", failure);
    }
    return element;
  }

  /** A thread that adds to a non-blocking queue after polling it returns what it has borrowed. */
  private static boolean returnsToPool(Queue<?> queue) {
    return !(queue instanceof BlockingQueue) && PolledQueues.getCurrent().containsQueue(queue);
  }

  static boolean isConcurrent(Queue<?> queue) {
    return queue instanceof ConcurrentLinkedQueue
        || queue instanceof ConcurrentLinkedDeque
        || queue instanceof BlockingQueue;
  }

  /**
   * A queue of connections or buffers is a pool, whose elements carry no work. So is a non-blocking
   * queue of anything but the application's objects.
   */
  static boolean isWorkItem(Queue<?> queue, @Nullable Object element) {
    return element != null
        && isConcurrent(queue)
        && !isPooled(element)
        && (queue instanceof BlockingQueue
            || CodeOwner.classify(element.getClass()) == CodeOwner.APPLICATION);
  }

  /**
   * Whether adding {@code element} to {@code collection} may hand over work that no task follows.
   */
  public static boolean mayLeaveTrace(Object collection, @Nullable Object element) {
    return !isPooled(element)
        && !(collection instanceof Queue<?> queue
            && (isWorkItem(queue, element) || returnsToPool(queue)));
  }

  private static boolean isPooled(@Nullable Object element) {
    return element instanceof AutoCloseable || element instanceof Buffer;
  }
}
