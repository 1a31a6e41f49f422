package io.raceproof.agent.hook.reactor;

import io.raceproof.agent.context.AsyncContext;
import io.raceproof.agent.context.Resumption;
import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.Before;
import io.raceproof.agent.weave.Advice.Field;
import io.raceproof.agent.weave.Advice.Getter;
import io.raceproof.agent.weave.Advice.Return;
import io.raceproof.agent.weave.Advice.State;
import io.raceproof.agent.weave.Advice.This;
import io.raceproof.agent.weave.Advice.Thrown;
import org.jspecify.annotations.Nullable;

/** Resumes a subscriber's context in each of its methods that another party calls. */
final class SignalAdvice {
  private static final String REACTOR = SubscriptionAdvice.PACKAGE + "*";

  static final String LETTUCE = "io.lettuce.core.RedisPublisher$RedisSubscription";

  private static final String GET_CONTEXT = "getRaceproofContext";
  private static final String GET_ROLE = "getRaceproofRole";

  private static final String ON_NEXT = "onNext(Ljava/lang/Object;)V";
  private static final String TRY_ON_NEXT = "tryOnNext(Ljava/lang/Object;)Z";
  private static final String ON_ERROR = "onError(Ljava/lang/Throwable;)V";
  private static final String ON_COMPLETE = "onComplete()V";
  private static final String ON_SUBSCRIBE = "onSubscribe(Lorg/reactivestreams/Subscription;)V";
  private static final String REQUEST = "request(J)V";
  private static final String RUN = "run()V";
  private static final String CANCEL = "cancel()V";
  private static final String DISPOSE = "dispose()V";

  /** {@code Fuseable.SYNC}. */
  private static final int SYNCHRONOUS_FUSION = 1;

  private SignalAdvice() {}

  @Before(
      type = REACTOR,
      method = {ON_NEXT, TRY_ON_NEXT},
      optional = true)
  static @Nullable Resumption beginElement(
      @This Object subscriber,
      @Getter(GET_CONTEXT) @Nullable AsyncContext context,
      @Getter(GET_ROLE) @Nullable SubscriberRole role) {
    return beginSignal(subscriber, context, role, false);
  }

  @Before(
      type = REACTOR,
      method = {ON_ERROR, ON_COMPLETE},
      optional = true)
  static @Nullable Resumption beginTermination(
      @This Object subscriber,
      @Getter(GET_CONTEXT) @Nullable AsyncContext context,
      @Getter(GET_ROLE) @Nullable SubscriberRole role) {
    return beginSignal(subscriber, context, role, true);
  }

  @Before(
      type = REACTOR,
      method = {ON_SUBSCRIBE, REQUEST, RUN},
      optional = true)
  static @Nullable Resumption beginCallback(
      @This Object subscriber, @Getter(GET_CONTEXT) @Nullable AsyncContext ownContext) {
    AsyncContext context = ownContext != null ? ownContext : findContext(subscriber);
    return context == null || context.isCurrent() ? null : context.enter();
  }

  @Before(
      type = REACTOR,
      method = {CANCEL, DISPOSE},
      optional = true)
  static @Nullable Resumption beginCancellation(@This Object subscriber) {
    AsyncContext context = findContext(subscriber);
    if (context == null) {
      return null;
    }
    SubscriberRole role = ((TracedSubscriber) subscriber).getRaceproofRole();
    if (role != SubscriberRole.OPERATOR) {
      context.terminate();
    }
    return context.resume();
  }

  @After(
      type = REACTOR,
      method = {
        ON_NEXT,
        TRY_ON_NEXT,
        ON_ERROR,
        ON_COMPLETE,
        CANCEL,
        DISPOSE,
        ON_SUBSCRIBE,
        REQUEST,
        RUN
      },
      optional = true)
  static void endSignal(
      @State @Nullable Resumption resumption, @Thrown @Nullable Throwable failure) {
    if (resumption != null) {
      resumption.close();
    }
  }

  @Before(type = LETTUCE, method = "dispatchCommand(")
  static @Nullable Resumption beginCommand(@This Object subscription) {
    AsyncContext context = findContext(subscription);
    return context == null ? null : context.activateInLibrary();
  }

  @After(type = LETTUCE, method = "dispatchCommand(")
  static void endCommand(
      @State @Nullable Resumption resumption, @Thrown @Nullable Throwable failure) {
    endSignal(resumption, failure);
  }

  /** A subscriber that polls a synchronous source gets no terminal signal from it. */
  @After(
      type = {REACTOR, "reactor.core.Fuseable$SynchronousSubscription"},
      method = "requestFusion(I)I",
      optional = true)
  static void observeFusion(@This Object subscription, @Return int mode) {
    AsyncContext context = mode == SYNCHRONOUS_FUSION ? findContext(subscription) : null;
    if (context != null) {
      context.markShortLived();
    }
  }

  /** Before Reactor 3.5, the future's callback is a stage that joins it. */
  @Before(
      type = SubscriptionAdvice.PACKAGE + "MonoCompletionStage$MonoCompletionStageSubscription",
      method = "apply(Ljava/lang/Object;Ljava/lang/Throwable;)")
  static void joinFuture(
      @This Object subscription,
      @Field("future") Object future,
      @Field("cancelled") boolean cancelled) {
    AsyncContext context = cancelled ? null : findContext(subscription);
    if (context != null) {
      context.joinHandle(future);
    }
  }

  static @Nullable AsyncContext findContext(Object subscriber) {
    return subscriber instanceof TracedSubscriber traced ? traced.getRaceproofContext() : null;
  }

  /** {@code ownRole} is null in a class that inherits its context, or has none. */
  private static @Nullable Resumption beginSignal(
      Object subscriber,
      @Nullable AsyncContext ownContext,
      @Nullable SubscriberRole ownRole,
      boolean terminal) {
    AsyncContext context = ownRole != null ? ownContext : findContext(subscriber);
    if (context == null) {
      return null;
    }
    SubscriberRole role =
        ownRole != null ? ownRole : ((TracedSubscriber) subscriber).getRaceproofRole();
    return role == SubscriberRole.OPERATOR
        ? context.resumeWithSignal()
        : deliverSignal(context, role, terminal);
  }

  private static @Nullable Resumption deliverSignal(
      AsyncContext context, SubscriberRole role, boolean terminal) {
    context.receiveSignal();
    boolean awaited = role == SubscriberRole.BRANCH || role == SubscriberRole.BLOCKING;
    AsyncContext receiver = awaited ? context.deliverResult() : context;
    if (terminal) {
      context.terminate();
    }
    return receiver.resume();
  }
}
