package io.raceproof.agent.hook.jdkclient;

import io.raceproof.agent.context.Call;
import io.raceproof.agent.context.Joins;
import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.http.ClientExchange;
import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.Argument;
import io.raceproof.agent.weave.Advice.Before;
import io.raceproof.agent.weave.Advice.Return;
import io.raceproof.agent.weave.Advice.Thrown;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Records the calls of {@code java.net.http}, at the method behind both send and sendAsync. */
final class HttpClientAdvice {
  private static final String CLIENT = "jdk.internal.net.http.HttpClientImpl";
  private static final String SEND =
      "sendAsync(Ljava/net/http/HttpRequest;Ljava/net/http/HttpResponse$BodyHandler;"
          + "Ljava/net/http/HttpResponse$PushPromiseHandler;Ljava/util/concurrent/Executor;)";

  private HttpClientAdvice() {}

  @Before(
      type = CLIENT,
      method = {"send", SEND},
      replaceArgument = 0)
  static HttpRequest startCall(@Argument(0) HttpRequest request) {
    Call call = request instanceof TracedRequest ? null : Call.begin();
    return call == null ? request : new TracedRequest(request, call);
  }

  @Before(type = CLIENT, method = SEND, replaceArgument = 1)
  static HttpResponse.BodyHandler<?> wrapHandler(
      @Argument(0) HttpRequest request, @Argument(1) HttpResponse.BodyHandler<?> handler) {
    return request instanceof TracedRequest traced
        ? new CapturingHandler<>(handler, traced.getExchange())
        : handler;
  }

  @After(type = CLIENT, method = "send")
  static void endCall(@Argument(0) HttpRequest request, @Thrown @Nullable Throwable failure) {
    if (request instanceof TracedRequest traced) {
      if (failure == null) {
        Tracer.join(traced.getExchange());
      } else {
        traced.getExchange().fail(failure);
      }
    }
  }

  @After(type = CLIENT, method = SEND)
  @SuppressWarnings("FutureReturnValueIgnored")
  static void observeResult(
      @Argument(0) HttpRequest request,
      @Argument(3) @Nullable Executor asyncExecutor,
      @Return @Nullable CompletableFuture<?> response,
      @Thrown @Nullable Throwable thrown) {
    if (!(request instanceof TracedRequest traced)) {
      return;
    }
    ClientExchange exchange = traced.getExchange();
    if (response == null) {
      exchange.fail(Objects.requireNonNull(thrown));
      return;
    }
    if (asyncExecutor != null) {
      Joins.attach(response, exchange);
    }
    response.whenComplete(
        (result, failure) -> {
          if (failure != null) {
            exchange.fail(failure);
          }
        });
  }
}
