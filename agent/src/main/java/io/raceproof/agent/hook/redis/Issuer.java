package io.raceproof.agent.hook.redis;

import io.raceproof.agent.context.Activation;
import io.raceproof.agent.context.Task;
import io.raceproof.agent.context.Tracer;
import io.raceproof.protocol.event.Site;
import io.raceproof.stores.redis.model.RedisCommand;
import org.jspecify.annotations.Nullable;

/**
 * The task and site that a command belongs to. A client continues some operations from the previous
 * command's completion on an event loop, as after NOSCRIPT; such a command inherits the issuer.
 *
 * @param depth how often the issuer has been inherited
 */
public record Issuer(Task task, Site site, int depth) {
  /** Ends a chain of commands that never ends, such as a queue listener's. */
  private static final int MAX_DEPTH = 8;

  private static final ThreadLocal<@Nullable Continuation> CONTINUATION = new ThreadLocal<>();

  /**
   * The completion of one command on the current thread.
   *
   * @param threadTask the thread's own task, from which an application's callback differs
   */
  public record Continuation(
      Issuer issuer, @Nullable Task threadTask, @Nullable Continuation outer) {
    public void exit() {
      CONTINUATION.set(outer);
    }
  }

  /** Returns null outside any trace, unless {@code mayStartJob} starts an implicit job. */
  public static @Nullable Issuer findCurrent(boolean mayStartJob) {
    Continuation continuation = CONTINUATION.get();
    if (continuation != null && continuation.threadTask == Tracer.getCurrentTask()) {
      Issuer parent = continuation.issuer;
      return parent.depth < MAX_DEPTH
          ? new Issuer(parent.task, parent.site, parent.depth + 1)
          : null;
    }
    Task task = mayStartJob ? Tracer.getOrStartTask() : Tracer.getCurrentTask();
    return task == null ? null : new Issuer(task, Tracer.captureSite(task), 0);
  }

  public Continuation enterContinuation() {
    Continuation continuation = new Continuation(this, Tracer.getCurrentTask(), CONTINUATION.get());
    CONTINUATION.set(continuation);
    return continuation;
  }

  public @Nullable RedisCall beginCommand(RedisSession session, RedisCommand command) {
    try (Activation ignored = Tracer.activate(task)) {
      return session.beginCommand(command, site);
    }
  }
}
