package io.raceproof.agent.callsite;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.util.WeakIdentityMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The thread that last tried to remove an element from each queue, which tells a worker from a
 * monitor before the first element. Production tracks only the first {@link #MAX_QUEUE_COUNT}
 * queues, to bound the memory. Thread-safe.
 */
final class QueueConsumers {
  private static final int MAX_QUEUE_COUNT = 1024;

  private final WeakIdentityMap<Object, AtomicLong> threadIdsByQueue = new WeakIdentityMap<>();
  private final AtomicInteger queueCount = new AtomicInteger();

  void recordCurrentThread(Object queue) {
    long currentId = Thread.currentThread().getId();
    AtomicLong threadId = threadIdsByQueue.get(queue);
    if (threadId != null) {
      threadId.lazySet(currentId);
    } else if (queueCount.get() < MAX_QUEUE_COUNT || AgentRuntime.getBackend().isReplay()) {
      queueCount.incrementAndGet();
      threadIdsByQueue.put(queue, new AtomicLong(currentId));
    }
  }

  boolean hasOtherConsumer(Object queue) {
    AtomicLong threadId = threadIdsByQueue.get(queue);
    return threadId != null && threadId.get() != Thread.currentThread().getId();
  }
}
