package io.raceproof.agent.context;

import io.raceproof.agent.memory.MemoryAccount;
import io.raceproof.agent.memory.MemoryAccount.Reservation;
import io.raceproof.agent.util.WeakIdentityMap;
import org.jspecify.annotations.Nullable;

/**
 * One thread's stack of {@link Activation}s. Confined to that thread. Virtual threads are unbounded
 * in number, so one gets a context only once it has something to record, and from the budget.
 */
final class ThreadContext {
  /** A context with its activations, its table entry and the agent's stack frames. */
  private static final long VIRTUAL_THREAD_BYTES = 1024;

  private static final @Nullable Class<?> VIRTUAL_THREAD_TYPE = findVirtualThreadType();
  private static final ThreadLocal<ThreadContext> CURRENT = new ThreadLocal<>();

  /** Merely reading a {@link ThreadLocal} would give each of these threads a table. */
  private static final WeakIdentityMap<Thread, ThreadContext> VIRTUAL = new WeakIdentityMap<>();

  private static final MemoryAccount VIRTUAL_MEMORY = new MemoryAccount();

  /**
   * Some platform threads' contexts, indexed by thread id. A hit costs less than {@link #CURRENT}.
   * A thread takes only a free slot, and frees it when it ends.
   */
  private static final @Nullable ThreadContext[] CACHED = new ThreadContext[1024];

  /** Stands for every virtual thread without a context. It stays empty. */
  private static final Activation EMPTY = new ThreadContext(null, null).top;

  Activation top;
  private @Nullable Reservation reservation;

  /** Null for a virtual thread, which its context must not retain. */
  private final @Nullable Thread platformThread;

  private ThreadContext(@Nullable Task task, @Nullable Thread platformThread) {
    this.platformThread = platformThread;
    top = new Activation(this, null, Activation.Kind.WORKER, task);
    top.tracksInvocations = platformThread != null;
  }

  /** Returns the current context, which the caller may change. */
  static ThreadContext getCurrent() {
    Thread thread = Thread.currentThread();
    return isVirtual(thread)
        ? VIRTUAL.computeIfAbsent(thread, key -> createVirtualContext())
        : getPlatformContext(thread);
  }

  /** Returns the current activation, to which the caller must add no task, iteration or flag. */
  static Activation peekTop() {
    Thread thread = Thread.currentThread();
    if (!isVirtual(thread)) {
      return getPlatformContext(thread).top;
    }
    ThreadContext context = VIRTUAL.get(thread);
    return context == null ? EMPTY : context.top;
  }

  /** Frees the context of the calling thread, which is about to terminate. */
  static void removeCurrent() {
    Thread thread = Thread.currentThread();
    if (findCached(thread) != null) {
      CACHED[getCacheIndex(thread)] = null;
    }
    ThreadContext context = VIRTUAL.remove(thread);
    if (context != null) {
      EntryMemory.releaseBytes(context.reservation);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  static boolean isVirtual(Thread thread) {
    return thread.getClass() == VIRTUAL_THREAD_TYPE;
  }

  Activation push(Activation.Kind kind, @Nullable Task task) {
    top = new Activation(this, top, kind, task);
    return top;
  }

  private static ThreadContext getPlatformContext(Thread thread) {
    ThreadContext cached = findCached(thread);
    return cached != null ? cached : loadPlatformContext(thread);
  }

  private static @Nullable ThreadContext findCached(Thread thread) {
    ThreadContext cached = CACHED[getCacheIndex(thread)];
    return cached != null && cached.platformThread == thread ? cached : null;
  }

  private static int getCacheIndex(Thread thread) {
    return (int) thread.getId() & (CACHED.length - 1);
  }

  private static ThreadContext loadPlatformContext(Thread thread) {
    ThreadContext context = CURRENT.get();
    if (context == null) {
      context = new ThreadContext(HandOffs.THREADS.take(thread), thread);
      CURRENT.set(context);
      if (CACHED[getCacheIndex(thread)] == null) {
        CACHED[getCacheIndex(thread)] = context;
      }
    }
    return context;
  }

  /** Methods that are already running have gone untracked, so a call path would lack them. */
  private static ThreadContext createVirtualContext() {
    ThreadContext context = new ThreadContext(null, null);
    context.reservation = VIRTUAL_MEMORY.tryReserveFor(context, VIRTUAL_THREAD_BYTES);
    if (context.reservation == null) {
      AgentRuntime.getBackend().pauseRecording();
    }
    return context;
  }

  private static @Nullable Class<?> findVirtualThreadType() {
    try {
      return Class.forName("java.lang.VirtualThread", false, null);
    } catch (ClassNotFoundException beforeJdk19) {
      return null;
    }
  }
}
