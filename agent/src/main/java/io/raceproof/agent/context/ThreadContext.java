package io.raceproof.agent.context;

import org.jspecify.annotations.Nullable;

/** One thread's stack of {@link Activation}s. Confined to that thread. */
final class ThreadContext {
  private static final ThreadLocal<ThreadContext> CURRENT = new ThreadLocal<>();

  Activation top;

  private ThreadContext() {
    Task forked = HandOffs.THREADS.take(Thread.currentThread());
    top = new Activation(this, null, Activation.Kind.WORKER, forked);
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
