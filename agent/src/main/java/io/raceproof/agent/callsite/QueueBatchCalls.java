package io.raceproof.agent.callsite;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.HandOffs;
import io.raceproof.agent.context.Loops;
import io.raceproof.agent.context.QueueProducers;
import io.raceproof.agent.context.Tracer;
import java.util.AbstractCollection;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * As {@link QueueCalls}, for the operations on several elements. The queue gets a view of the
 * application's collection, so that the collection receives no additional call.
 */
public final class QueueBatchCalls {
  private static final String LIBRARY = "jdk-concurrent";

  private static final ClassValue<Boolean> INHERITS_BATCH_METHODS =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          try {
            return Stream.of(type.getMethods())
                .filter(
                    method ->
                        method.getName().equals("addAll") || method.getName().equals("drainTo"))
                .allMatch(method -> method.getDeclaringClass().getClassLoader() == null);
          } catch (LinkageError missingSignatureType) {
            return false;
          }
        }
      };

  private QueueBatchCalls() {}

  public static <E> boolean addAll(Queue<E> queue, Collection<? extends E> elements) {
    QueueProducers.observeInsertion(queue);
    if (!acceptsView(queue, elements) || Tracer.getCurrentTask() == null) {
      return queue.addAll(elements);
    }
    ForkingView<E> view = new ForkingView<>(queue, elements);
    try {
      return queue.addAll(view);
    } catch (RuntimeException failure) {
      cancelTasks(queue, view.forked);
      throw failure;
    } finally {
      QueueProducers.observeInsertion(queue);
      AgentRuntime.getBackend().wakeQueuePollers(queue);
    }
  }

  public static <E> int drainTo(BlockingQueue<E> queue, Collection<? super E> target) {
    return acceptsView(queue, target)
        ? drainBatch(queue, target, queue::drainTo)
        : queue.drainTo(target);
  }

  public static <E> int drainTo(
      BlockingQueue<E> queue, Collection<? super E> target, int maxCount) {
    return acceptsView(queue, target)
        ? drainBatch(queue, target, view -> queue.drainTo(view, maxCount))
        : queue.drainTo(target, maxCount);
  }

  private static <E> int drainBatch(
      Queue<E> queue, Collection<? super E> target, ToIntFunction<Collection<E>> drain) {
    AgentRuntime.runGuarded(LIBRARY, Loops::beginDrain);
    CopyingView<E> view = new CopyingView<>(target);
    Runnable reception = () -> receiveBatch(queue, view.added);
    try {
      return drain.applyAsInt(view);
    } finally {
      AgentRuntime.runGuarded(LIBRARY, reception);
    }
  }

  /** A batch of several elements belongs to no single trace, so their tasks never run. */
  private static void receiveBatch(Queue<?> queue, List<?> batch) {
    HandOffs handOffs = QueueCalls.findHandOffs(queue);
    if (batch.isEmpty()) {
      Loops.markLongLivedWorker();
      AgentRuntime.getBackend().addQueuePoller(queue);
    } else if (batch.size() == 1 && handOffs != null && Loops.isAwaitingBatch()) {
      Loops.receiveDrainedElement(handOffs.take(batch.get(0)));
      Loops.setSourceQueue(queue);
    } else {
      cancelTasks(queue, batch);
      QueueProducers.observeRemoval(queue, batch.get(0));
    }
  }

  private static void cancelTasks(Queue<?> queue, List<?> elements) {
    HandOffs handOffs = QueueCalls.findHandOffs(queue);
    if (handOffs != null) {
      elements.forEach(handOffs::cancel);
    }
  }

  /** An application's own method could notice a view, and the JDK's refuse null and themselves. */
  private static boolean acceptsView(Queue<?> queue, @Nullable Collection<?> collection) {
    return QueueCalls.isConcurrent(queue)
        && INHERITS_BATCH_METHODS.get(queue.getClass())
        && collection != null
        && collection != queue;
  }

  /** Forks a task for each element as the queue reads it. */
  private static final class ForkingView<E> extends AbstractCollection<E> {
    final List<E> forked = new ArrayList<>();
    private final Queue<E> queue;
    private final Collection<? extends E> elements;

    ForkingView(Queue<E> queue, Collection<? extends E> elements) {
      this.queue = queue;
      this.elements = elements;
    }

    @Override
    public Iterator<E> iterator() {
      // A deque without room for all elements starts again, and adds them one by one.
      cancelTasks(queue, forked);
      forked.clear();
      Iterator<? extends E> source = elements.iterator();
      return new Iterator<>() {
        @Override
        public boolean hasNext() {
          return source.hasNext();
        }

        @Override
        public E next() {
          E element = source.next();
          if (QueueCalls.forkForElement(queue, element) != null) {
            forked.add(element);
          }
          return element;
        }
      };
    }

    @Override
    public int size() {
      return elements.size();
    }
  }

  /** Lists the elements that a queue adds to {@code target}. */
  private static final class CopyingView<E> extends AbstractCollection<E> {
    final List<E> added = new ArrayList<>();
    private final Collection<? super E> target;

    CopyingView(Collection<? super E> target) {
      this.target = target;
    }

    @Override
    public boolean add(E element) {
      // In this order, a full heap leaves the element in the queue alone.
      added.add(element);
      return target.add(element);
    }

    @Override
    public Iterator<E> iterator() {
      return added.iterator();
    }

    @Override
    public int size() {
      return added.size();
    }
  }
}
