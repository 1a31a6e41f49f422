package io.raceproof.agent.hook.jdkclient;

import io.raceproof.agent.http.BodyCapture;
import java.net.http.HttpRequest;
import java.nio.ByteBuffer;
import java.util.concurrent.Flow;

/** Copies a request body as the client pulls it. */
record CapturingPublisher(HttpRequest.BodyPublisher source, BodyCapture capture)
    implements HttpRequest.BodyPublisher {
  @Override
  public long contentLength() {
    return source.contentLength();
  }

  @Override
  public void subscribe(Flow.Subscriber<? super ByteBuffer> subscriber) {
    capture.reset();
    source.subscribe(
        new Flow.Subscriber<>() {
          @Override
          public void onSubscribe(Flow.Subscription subscription) {
            subscriber.onSubscribe(subscription);
          }

          @Override
          public void onNext(ByteBuffer buffer) {
            capture.append(buffer);
            subscriber.onNext(buffer);
          }

          @Override
          public void onError(Throwable failure) {
            subscriber.onError(failure);
          }

          @Override
          public void onComplete() {
            capture.markEnd();
            subscriber.onComplete();
          }
        });
  }
}
