package io.raceproof.agent.hook.reactor;

import io.raceproof.agent.context.AsyncContext;
import io.raceproof.agent.context.Resumption;
import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.Argument;
import io.raceproof.agent.weave.Advice.Before;
import io.raceproof.agent.weave.Advice.State;
import io.raceproof.agent.weave.Advice.This;
import io.raceproof.agent.weave.Advice.Thrown;
import org.jspecify.annotations.Nullable;

/** Runs each subscription in its subscriber's context, which upstream subscribers inherit. */
final class SubscriptionAdvice {
  static final String PACKAGE = "reactor.core.publisher.";
  static final String SUBSCRIBE = "subscribe(Lreactor/core/CoreSubscriber;)V";
  private static final String SUBSCRIBE_ANY = "subscribe(Lorg/reactivestreams/Subscriber;)V";

  private SubscriptionAdvice() {}

  @Before(
      type = PACKAGE + "*",
      method = {SUBSCRIBE, SUBSCRIBE_ANY},
      optional = true)
  static Resumption beginSubscription(@This Object publisher, @Argument(0) Object subscriber) {
    AsyncContext current = AsyncContext.getCurrent();
    Assembly assembly = Assembly.findAssembly(publisher);
    if (current != null && assembly != null && current.isDeclaredBy(assembly)) {
      // One subscribe method of this publisher calls another.
      return current.enter();
    }
    AsyncContext context = selectContext(current, subscriber, assembly != null);
    if (assembly == null) {
      return context.enter();
    }
    AsyncContext upstream = assembly.enterPublisher(context);
    Resumption resumption = context.enter();
    upstream.replaceCurrent();
    return resumption;
  }

  @After(
      type = PACKAGE + "*",
      method = {SUBSCRIBE, SUBSCRIBE_ANY},
      optional = true)
  static void endSubscription(
      @State @Nullable Resumption resumption, @Thrown @Nullable Throwable failure) {
    if (resumption != null) {
      resumption.close();
    }
  }

  /** One call of {@code subscribe} loops over a chain of operators. */
  @Before(type = PACKAGE + "*", method = "subscribeOrReturn(", optional = true)
  static void enterOperator(@This Object publisher) {
    Assembly assembly = Assembly.findAssembly(publisher);
    AsyncContext current = assembly == null ? null : AsyncContext.getCurrent();
    if (assembly != null && current != null && !current.isDeclaredBy(assembly)) {
      assembly.enterPublisher(current).replaceCurrent();
    }
  }

  /**
   * @param assembled whether application code has assembled the publisher. A library's internal
   *     subscription takes no step unless it needs one
   */
  private static AsyncContext selectContext(
      @Nullable AsyncContext current, Object subscriber, boolean assembled) {
    TracedSubscriber traced = subscriber instanceof TracedSubscriber known ? known : null;
    AsyncContext context = traced == null ? null : traced.getRaceproofContext();
    if (traced == null || context == null) {
      context = current == null ? AsyncContext.createDetached() : current;
      if (current == null && assembled) {
        context.forkNow();
      }
      if (traced != null) {
        traced.setRaceproofContext(context);
      }
      return context;
    }
    if (current != null && current.hasSameBranch(context)) {
      return current;
    }
    SubscriberRole role = traced.getRaceproofRole();
    if (assembled && role.isConcurrentWithCaller()) {
      context.forkNow();
    }
    if (role == SubscriberRole.FUTURE) {
      context.attachToHandle(subscriber);
    }
    return context;
  }
}
