package io.raceproof.agent.hook.reactor;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.AsyncContext;
import io.raceproof.agent.context.ContextMemory;
import io.raceproof.agent.memory.SampledAccount;
import io.raceproof.agent.site.FrameLists;
import io.raceproof.protocol.event.CodeFrame;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where application code obtained a publisher, and for which request. A publisher's operations run
 * after that code has returned, so these frames stand for their stack.
 *
 * <p>The application's hand-off of a publisher publishes these fields. Their values are immutable,
 * so concurrent first subscriptions can only both count as the first.
 */
public final class Assembly implements SampledAccount.Member {
  private static final int BYTES = 24;

  /** Stands for every assembly past the memory budget. */
  private static final Assembly OVERFLOW = new Assembly(null);

  /** Innermost first. */
  private List<CodeFrame> frames = List.of();

  /** Null from the first subscription on. */
  private @Nullable AsyncContext assembler;

  /**
   * A publisher that is reused keeps its frames, so that they do not depend on its later callers.
   */
  private boolean subscribed;

  private Assembly(@Nullable AsyncContext assembler) {
    this.assembler = assembler;
  }

  @Override
  public boolean hasEnded() {
    return subscribed;
  }

  /** Many publishers, such as constants and fallbacks, are never subscribed to. */
  @Override
  public boolean isProbablyAlive() {
    AsyncContext owner = assembler;
    return owner != null && owner.hasOpenRequest();
  }

  /** Runs after application code has applied one of Reactor's own operators. */
  public static void markOperator(@Nullable Object publisher) {
    try {
      var unused = obtainAssembly(publisher);
    } catch (RuntimeException | Error failure) {
      AgentRuntime.getBackend().reportFailure(SubscriberRole.LIBRARY, failure);
    }
  }

  /** Runs after any other call in application code that returns {@code publisher}. */
  public static void addFrame(
      @Nullable Object publisher, String className, String methodName, String fileName, int line) {
    try {
      Assembly assembly = obtainAssembly(publisher);
      if (assembly != null && assembly != OVERFLOW && !assembly.subscribed) {
        assembly.frames =
            FrameLists.concatenateFrames(
                assembly.frames, FrameLists.obtainSingleton(className, methodName, fileName, line));
      }
    } catch (RuntimeException | Error failure) {
      AgentRuntime.getBackend().reportFailure(SubscriberRole.LIBRARY, failure);
    }
  }

  static @Nullable Assembly findAssembly(Object publisher) {
    return publisher instanceof TracedPublisher traced ? traced.getRaceproofAssembly() : null;
  }

  /**
   * Returns the context of the publisher's upstream. A publisher that one request has assembled and
   * queued stays that request's work, whoever subscribes to it first.
   */
  AsyncContext enterPublisher(AsyncContext downstream) {
    if (this == OVERFLOW) {
      return AsyncContext.OVERFLOW;
    }
    AsyncContext owner = assembler;
    if (!subscribed) {
      subscribed = true;
      assembler = null;
    }
    if (owner != null
        && owner != downstream
        && owner.getTraceId() != downstream.getTraceId()
        && !owner.hasExpired()) {
      return owner.forkDetached().addFrames(this, frames);
    }
    return frames.isEmpty() ? downstream : downstream.addFrames(this, frames);
  }

  private static @Nullable Assembly obtainAssembly(@Nullable Object publisher) {
    if (!(publisher instanceof TracedPublisher traced)) {
      return null;
    }
    Assembly assembly = traced.getRaceproofAssembly();
    if (assembly == null) {
      AsyncContext assembler = AsyncContext.captureTrace();
      assembly = new Assembly(assembler);
      assembly = ContextMemory.tryAddMember(assembly, BYTES, assembler) ? assembly : OVERFLOW;
      traced.setRaceproofAssembly(assembly);
    }
    return assembly;
  }
}
