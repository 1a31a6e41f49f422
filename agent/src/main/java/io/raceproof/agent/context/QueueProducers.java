package io.raceproof.agent.context;

import io.raceproof.agent.site.CodeOwner;
import java.nio.Buffer;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Finds the reactive code that takes another request's value from a queue. A fixed table, indexed
 * by a queue's identity hash, holds the trace that has added its elements. A queue that collides
 * with another loses its entry until its next element. Thread-safe.
 *
 * <pre>
 * bits 63 to 32  the queue's identity hash
 * bits 31 to 0   an odd hash of the trace id, or SEVERAL_TRACES
 * </pre>
 */
public final class QueueProducers {
  private static final int SEVERAL_TRACES = 2;
  private static final String[] REACTIVE_PREFIXES = {
    "reactor.core.", "kotlin.coroutines.", "kotlinx.coroutines."
  };
  private static final AtomicLongArray ENTRIES = new AtomicLongArray(4096);

  /** A service without reactive code skips the table. */
  private static volatile boolean enabled;

  private QueueProducers() {}

  static void enable() {
    if (!enabled) {
      enabled = true;
    }
  }

  /**
   * Call it before the calling thread adds to {@code queue}, since a consumer may take the element
   * at once. For a concurrent queue call it afterwards too, since a consumer may have cleared the
   * entry.
   */
  public static void observeInsertion(Queue<?> queue) {
    try {
      long traceId = enabled ? Tracer.getCurrentTraceId() : 0;
      if (traceId != 0) {
        mergeEntry(createEntry(queue, traceId));
      }
    } catch (RuntimeException | Error failure) {
      AgentRuntime.getBackend().reportFailure("jdk-concurrent", failure);
    }
  }

  /** Notes that the calling thread has removed {@code element} from {@code queue}. */
  public static void observeRemoval(Queue<?> queue, Object element) {
    AsyncContext context = enabled ? AsyncContext.getCurrent() : null;
    if (context == null) {
      return;
    }
    long ownEntry = createEntry(queue, context.getTraceId());
    int index = getIndex(ownEntry);
    long entry = ENTRIES.get(index);
    if (!hasSameQueue(entry, ownEntry)) {
      return;
    }
    if (entry != ownEntry && context.getTraceId() != 0 && isInput(element)) {
      context.receiveForeignValue();
    }
    // The second check finds an element whose producer saw the entry just before its removal.
    if (isEmpty(queue) && ENTRIES.compareAndSet(index, entry, 0) && !isEmpty(queue)) {
      mergeEntry(entry);
    }
  }

  /**
   * A publisher, sink or continuation carries its own request, and so does a future. A connection
   * or buffer is borrowed from a pool.
   */
  private static boolean isInput(Object element) {
    return !(element instanceof Future
        || element instanceof AutoCloseable
        || element instanceof Buffer
        || CodeOwner.hasPrefix(element.getClass().getName(), REACTIVE_PREFIXES));
  }

  /** An application's own queue could notice the call. */
  private static boolean isEmpty(Queue<?> queue) {
    return queue.getClass().getClassLoader() == null && queue.isEmpty();
  }

  private static void mergeEntry(long added) {
    int index = getIndex(added);
    long mixed = added >>> Integer.SIZE << Integer.SIZE | SEVERAL_TRACES;
    long entry;
    do {
      entry = ENTRIES.get(index);
    } while (entry != added
        && entry != mixed
        && !ENTRIES.compareAndSet(index, entry, hasSameQueue(entry, added) ? mixed : added));
  }

  private static long createEntry(Queue<?> queue, long traceId) {
    return (long) System.identityHashCode(queue) << Integer.SIZE
        | Integer.toUnsignedLong(Long.hashCode(traceId) << 1 | 1);
  }

  private static boolean hasSameQueue(long first, long second) {
    return (first ^ second) >>> Integer.SIZE == 0;
  }

  private static int getIndex(long entry) {
    return (int) (entry >>> Integer.SIZE) & (ENTRIES.length() - 1);
  }
}
