package io.raceproof.agent.hook.jdkclient;

import io.raceproof.agent.http.ClientExchange;
import io.raceproof.agent.http.HeaderCapture;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpTimeoutException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;

/** Reports a response's head, and copies its body. */
record CapturingHandler<T>(BodyHandler<T> handler, ClientExchange exchange)
    implements BodyHandler<T> {
  @Override
  public BodySubscriber<T> apply(HttpResponse.ResponseInfo response) {
    return switch (exchange.receiveResponse(
        response.statusCode(), HeaderCapture.of(response.headers().map()))) {
      case NONE -> handler.apply(response);
      case CAPTURE_BODY -> new CapturingSubscriber<>(handler.apply(response), exchange);
      case THROW_TIMEOUT -> new TimeoutSubscriber<>();
    };
  }

  record CapturingSubscriber<T>(BodySubscriber<T> subscriber, ClientExchange exchange)
      implements BodySubscriber<T> {
    @Override
    public CompletionStage<T> getBody() {
      return subscriber.getBody();
    }

    @Override
    public void onSubscribe(Flow.Subscription subscription) {
      subscriber.onSubscribe(
          new Flow.Subscription() {
            @Override
            public void request(long count) {
              subscription.request(count);
            }

            @Override
            public void cancel() {
              exchange.finish();
              subscription.cancel();
            }
          });
    }

    @Override
    public void onNext(List<ByteBuffer> buffers) {
      buffers.forEach(exchange.getResponseBody()::append);
      subscriber.onNext(buffers);
    }

    @Override
    public void onError(Throwable failure) {
      exchange.fail(failure);
      subscriber.onError(failure);
    }

    @Override
    public void onComplete() {
      exchange.finish();
      subscriber.onComplete();
    }
  }

  private static final class TimeoutSubscriber<T> implements BodySubscriber<T> {
    @Override
    public CompletionStage<T> getBody() {
      return CompletableFuture.failedFuture(new HttpTimeoutException("request timed out"));
    }

    @Override
    public void onSubscribe(Flow.Subscription subscription) {
      subscription.request(Long.MAX_VALUE);
    }

    @Override
    public void onNext(List<ByteBuffer> buffers) {}

    @Override
    public void onError(Throwable failure) {}

    @Override
    public void onComplete() {}
  }
}
