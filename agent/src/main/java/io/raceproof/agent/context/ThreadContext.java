package io.raceproof.agent.context;

import io.raceproof.agent.util.WeakIdentityMap;
import org.jspecify.annotations.Nullable;

/** One thread's stack of {@link Activation}s. Confined to that thread. */
final class ThreadContext {
  /** The tasks forked for started threads, which each thread claims on its first operation. */
  static final WeakIdentityMap<Thread, Task> THREAD_TASKS = new WeakIdentityMap<>();

  private static final ThreadLocal<ThreadContext> CURRENT = new ThreadLocal<>();

  Activation top;

  private ThreadContext() {
    top =
        new Activation(
            this, null, Activation.Kind.WORKER, THREAD_TASKS.get(Thread.currentThread()));
  }

  static ThreadContext getCurrent() {
    ThreadContext context = CURRENT.get();
    if (context == null) {
      context = new ThreadContext();
      CURRENT.set(context);
    }
    return context;
  }

  Activation push(Activation.Kind kind, @Nullable Task task) {
    top = new Activation(this, top, kind, task);
    return top;
  }
}
