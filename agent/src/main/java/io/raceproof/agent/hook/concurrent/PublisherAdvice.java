package io.raceproof.agent.hook.concurrent;

import io.raceproof.agent.context.Activation;
import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.HandOffs;
import io.raceproof.agent.context.Joins;
import io.raceproof.agent.context.Task;
import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.Argument;
import io.raceproof.agent.weave.Advice.Before;
import io.raceproof.agent.weave.Advice.Field;
import io.raceproof.agent.weave.Advice.Return;
import io.raceproof.agent.weave.Advice.State;
import io.raceproof.agent.weave.Advice.This;
import io.raceproof.agent.weave.Advice.Thrown;
import org.jspecify.annotations.Nullable;

/** Runs each signal of a {@code SubmissionPublisher} as a task forked where it was published. */
final class PublisherAdvice {
  private static final String PUBLISHER = "java.util.concurrent.SubmissionPublisher";
  private static final String SUBSCRIPTION = PUBLISHER + "$BufferedSubscription";
  private static final String CONSUMER = PUBLISHER + "$ConsumerSubscriber";
  private static final Object COMPLETION = new Object();

  record Delivery(@Nullable Task task, Activation activation) {}

  private PublisherAdvice() {}

  @Before(type = SUBSCRIPTION, method = "offer")
  static void forkItem(
      @This Object subscription, @Field("subscriber") Object subscriber, @Argument(0) Object item) {
    forkSignal(subscription, subscriber, item);
  }

  /** A full buffer gives 0. Its item keeps the task for the retry that always follows. */
  @After(type = SUBSCRIPTION, method = "offer")
  static void endOffer(
      @This Object subscription, @Return int lag, @Thrown @Nullable Throwable failure) {
    if (lag < 0 || failure != null) {
      SubscriberSignals.discardSignals(subscription);
    }
  }

  @Before(type = SUBSCRIPTION, method = "retryOffer")
  static void forkRetriedItem(@This Object subscription, @Argument(0) Object item) {
    HandOffs signals = SubscriberSignals.findSignals(subscription);
    if (signals != null && signals.isLatestCancelled()) {
      SubscriberSignals.forkSignal(subscription, item);
    }
  }

  @After(type = SUBSCRIPTION, method = "retryOffer")
  static void endRetry(
      @This Object subscription,
      @Argument(0) Object item,
      @Return int lag,
      @Thrown @Nullable Throwable failure) {
    endOffer(subscription, lag, failure);
    HandOffs signals = SubscriberSignals.findSignals(subscription);
    if (lag == 0 && signals != null && Tracer.mayFork()) {
      signals.cancel(item);
    }
  }

  @Before(type = SUBSCRIPTION, method = "onComplete")
  static void forkCompletion(@This Object subscription, @Field("subscriber") Object subscriber) {
    forkSignal(subscription, subscriber, COMPLETION);
  }

  /** A cancellation has no {@code error}, and the subscriber gets no signal for it. */
  @Before(type = SUBSCRIPTION, method = "onError")
  static void forkError(
      @This Object subscription,
      @Field("subscriber") Object subscriber,
      @Argument(0) @Nullable Object error) {
    if (error != null) {
      forkSignal(subscription, subscriber, error);
    }
  }

  /** A subscription that has failed or is cancelled has no {@code executor}. */
  @After(
      type = SUBSCRIPTION,
      method = {"onComplete", "onError"})
  static void endTerminalSignal(
      @This Object subscription,
      @Field("executor") @Nullable Object executor,
      @Thrown @Nullable Throwable failure) {
    if (executor == null || failure != null) {
      SubscriberSignals.discardSignals(subscription);
    }
  }

  @Before(
      type = SUBSCRIPTION,
      method = {"consumeNext", "consumeError"})
  static @Nullable Delivery enterSignal(
      @This Object subscription, @Argument(1) @Nullable Object signal) {
    HandOffs signals = SubscriberSignals.findSignals(subscription);
    if (signals == null || signal == null) {
      return null;
    }
    Task task = signals.take(signal);
    if (task == null && signal instanceof Throwable) {
      return null; // The subscriber's own exception stays in the task of its item.
    }
    Delivery delivery = new Delivery(task, Tracer.activateWorker(task));
    try {
      if (task != null) {
        SubscriberSignals.joinPreviousSignal(subscription, task);
      }
    } catch (RuntimeException | Error failure) {
      AgentRuntime.getBackend().reportFailure("jdk-concurrent", failure);
    }
    return delivery;
  }

  @Before(type = SUBSCRIPTION, method = "consumeComplete")
  static @Nullable Delivery enterCompletion(@This Object subscription) {
    return enterSignal(subscription, COMPLETION);
  }

  @After(type = SUBSCRIPTION, method = "consumeNext")
  static void exitSignal(@State @Nullable Delivery delivery, @Thrown @Nullable Throwable failure) {
    if (delivery != null) {
      delivery.activation.close();
      if (delivery.task != null) {
        delivery.task.end();
      }
    }
  }

  @After(
      type = SUBSCRIPTION,
      method = {"consumeComplete", "consumeError"})
  static void exitTerminalSignal(
      @This Object subscription,
      @State @Nullable Delivery delivery,
      @Thrown @Nullable Throwable failure) {
    exitSignal(delivery, failure);
    SubscriberSignals.discardSignals(subscription);
  }

  /** Makes a wait on the future of {@code consume} join the subscriber's work. */
  @Before(
      type = CONSUMER,
      method = {"onComplete", "onError"})
  static void releaseConsumer(@Field("status") Object future) {
    Task task = Tracer.getCurrentTask();
    if (task != null) {
      Joins.attachRelease(future, task);
    }
  }

  private static void forkSignal(Object subscription, Object subscriber, Object signal) {
    Class<?> type = subscriber.getClass();
    if (type.getName().equals(CONSUMER) || Forked.isPropagated(type)) {
      SubscriberSignals.forkSignal(subscription, signal);
    }
  }
}
