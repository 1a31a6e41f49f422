package io.raceproof.agent.callsite;

import java.util.Collection;
import java.util.Queue;

/** As {@link QueueCalls}, for a queue that the application declares as a {@link Collection}. */
public final class CollectionCalls {
  private CollectionCalls() {}

  public static <E> boolean add(Collection<E> collection, E element) {
    return collection instanceof Queue<E> queue
        ? QueueCalls.add(queue, element)
        : collection.add(element);
  }

  public static <E> boolean addAll(Collection<E> collection, Collection<? extends E> elements) {
    return collection instanceof Queue<E> queue
        ? QueueBatchCalls.addAll(queue, elements)
        : collection.addAll(elements);
  }
}
