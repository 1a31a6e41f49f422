package io.raceproof.agent.hook.jdkclient;

import io.raceproof.agent.context.Call;
import io.raceproof.agent.context.Joins;
import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.http.ClientExchange;
import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.Argument;
import io.raceproof.agent.weave.Advice.Before;
import io.raceproof.agent.weave.Advice.MethodName;
import io.raceproof.agent.weave.Advice.Return;
import io.raceproof.agent.weave.Advice.Thrown;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Records the calls of {@code java.net.http}. */
final class HttpClientAdvice {
  private static final String CLIENT = "jdk.internal.net.http.HttpClientImpl";
  private static final String FACADE = "jdk.internal.net.http.HttpClientFacade";
  private static final String SEND =
      "sendAsync(Ljava/net/http/HttpRequest;Ljava/net/http/HttpResponse$BodyHandler;"
          + "Ljava/net/http/HttpResponse$PushPromiseHandler;Ljava/util/concurrent/Executor;)";

  private HttpClientAdvice() {}

  @Before(
      type = FACADE,
      method = {"send", "sendAsync"},
      replaceArgument = 0)
  static HttpRequest startCall(@Argument(0) HttpRequest request, @MethodName String method) {
    Call call = Call.begin();
    return call == null ? request : new TracedRequest(request, call, method.equals("send"));
  }

  @Before(type = CLIENT, method = SEND, replaceArgument = 1)
  static HttpResponse.BodyHandler<?> wrapHandler(
      @Argument(0) HttpRequest request, @Argument(1) HttpResponse.BodyHandler<?> handler) {
    return request instanceof TracedRequest traced
        ? new CapturingHandler<>(handler, traced.getExchange())
        : handler;
  }

  /** The client declares dozens of stages for each call, and classifying each misses the cache. */
  @Before(type = CLIENT, method = SEND)
  static void suppressForks() {
    Tracer.setForksSuppressed(true);
  }

  /** The facade returns the application's future, even if another agent replaced the client's. */
  @After(type = FACADE, method = "sendAsync")
  static void attachCall(@Argument(0) HttpRequest request, @Return Object response) {
    if (request instanceof TracedRequest traced) {
      Joins.attach(response, traced.getExchange().getCall());
    }
  }

  @After(type = FACADE, method = "send")
  static void endCall(@Argument(0) HttpRequest request, @Thrown @Nullable Throwable failure) {
    if (request instanceof TracedRequest traced) {
      if (failure == null) {
        Tracer.join(traced.getExchange());
        traced.getExchange().finishAtTaskEnd();
      } else {
        traced.getExchange().fail(failure);
      }
    }
  }

  @After(type = CLIENT, method = SEND)
  @SuppressWarnings("FutureReturnValueIgnored")
  static void observeResult(
      @Argument(0) HttpRequest request,
      @Return @Nullable CompletableFuture<?> response,
      @Thrown @Nullable Throwable thrown) {
    Tracer.setForksSuppressed(false);
    if (!(request instanceof TracedRequest traced) || traced.isBlocking()) {
      return;
    }
    ClientExchange exchange = traced.getExchange();
    if (response == null) {
      exchange.fail(Objects.requireNonNull(thrown));
      return;
    }

    response.whenComplete(
        (result, failure) -> {
          if (failure != null) {
            exchange.fail(failure);
          }
        });
  }

  /** The client reads the field, and the application this getter of a response's request. */
  @After(type = "jdk.internal.net.http.HttpRequestImpl", method = "bodyPublisher()")
  static Optional<?> restorePublisher(@Return Optional<?> publisher) {
    return publisher.orElse(null) instanceof CapturingPublisher capturing
        ? Optional.of(capturing.source())
        : publisher;
  }

  /**
   * The client moves to another thread for a subscriber that it does not know to be non-blocking.
   */
  @Before(
      type = "jdk.internal.net.http.ResponseSubscribers$TrustedSubscriber",
      method = "needsExecutor(L",
      replaceArgument = 0,
      optional = true)
  static HttpResponse.BodySubscriber<?> unwrapSubscriber(
      @Argument(0) HttpResponse.BodySubscriber<?> subscriber) {
    return subscriber instanceof CapturingHandler.CapturingSubscriber<?> capturing
        ? capturing.subscriber()
        : subscriber;
  }
}
