package io.raceproof.agent.hook.reactor;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.AsyncContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How a subscriber's upstream relates to the code that subscribes. */
public enum SubscriberRole {
  /** It continues that code. */
  OPERATOR(""),
  /** It is one of several concurrent sources of an operator, which joins each one's results. */
  BRANCH(
      """
      FluxCombineLatest$CombineLatestInner FluxFirstEmitting$FirstEmittingSubscriber
      FluxFirstWithSignal$FirstEmittingSubscriber FluxFirstWithValue$FirstValuesEmittingSubscriber
      FluxFlatMap$FlatMapInner FluxMergeComparing$MergeOrderedInnerSubscriber
      FluxMergeOrdered$MergeOrderedInnerSubscriber FluxMergeSequential$MergeSequentialInner
      FluxSkipUntilOther$SkipUntilOtherSubscriber FluxSwitchMap$SwitchMapInner
      FluxSwitchMapNoPrefetch$SwitchMapInner FluxTakeUntilOther$TakeUntilOtherSubscriber
      FluxWithLatestFrom$WithLatestFromOtherSubscriber FluxZip$ZipInner
      MonoSequenceEqual$EqualSubscriber MonoWhen$WhenInner MonoZip$ZipInner
      ParallelMergeReduce$MergeReduceInner ParallelMergeSequential$MergeSequentialInner
      ParallelMergeSort$MergeSortInner ParallelThen$ThenInner
      """),
  /** That code goes on without waiting. */
  DETACHED("BlockingIterable$SubscriberIterator LambdaMonoSubscriber LambdaSubscriber"),
  /** As {@link #DETACHED}, through the subscriber of another library, such as Kotlin's await. */
  FOREIGN("StrictSubscriber"),
  /** As {@link #DETACHED}, and the subscriber is a future whose consumers join it. */
  FUTURE("MonoToCompletableFuture"),
  /** That code blocks until the end. */
  BLOCKING("BlockingOptionalMonoSubscriber BlockingSingleSubscriber");

  static final String LIBRARY = "reactor";

  @SuppressWarnings("ImmutableEnumChecker")
  private final List<String> classNames;

  SubscriberRole(String classNames) {
    this.classNames = List.of(classNames.strip().replace('\n', ' ').split(" ", -1));
  }

  /** {@code className} is relative to Reactor's package of publishers. */
  static SubscriberRole findRole(String className) {
    for (SubscriberRole role : values()) {
      if (role.classNames.contains(className)) {
        return role;
      }
    }
    return OPERATOR;
  }

  boolean isConcurrentWithCaller() {
    return this == DETACHED || this == FOREIGN || this == FUTURE;
  }

  /**
   * Runs in a subscriber's constructor, which receives its {@code downstream} subscriber if any.
   */
  public @Nullable AsyncContext createContext(@Nullable Object downstream) {
    try {
      return switch (this) {
        case OPERATOR -> inheritContext(downstream);
        case BRANCH -> {
          AsyncContext inherited = inheritContext(downstream);
          yield inherited == null ? null : inherited.forkBranch();
        }
        case FOREIGN ->
            AsyncContext.getCurrent() == null
                ? AsyncContext.createDetached()
                : AsyncContext.createDetached().addCallerFrames();
        case DETACHED -> AsyncContext.createDetached().inheritForeignValue();
        case FUTURE -> AsyncContext.createDetached();
        case BLOCKING -> AsyncContext.createAwaited();
      };
    } catch (RuntimeException | Error failure) {
      AgentRuntime.getBackend().reportFailure(LIBRARY, failure);
      return null;
    }
  }

  /** The rails of a parallel flux are all created in one context, but each has its own branch. */
  private static @Nullable AsyncContext inheritContext(@Nullable Object downstream) {
    AsyncContext current = AsyncContext.getCurrent();
    AsyncContext downstreamContext =
        downstream instanceof TracedSubscriber traced ? traced.getRaceproofContext() : null;
    if (downstreamContext == null || downstreamContext == current) {
      return current;
    }
    return current == null
            || (!current.hasSameBranch(downstreamContext)
                && current.getTraceId() == downstreamContext.getTraceId())
        ? downstreamContext
        : current;
  }
}
