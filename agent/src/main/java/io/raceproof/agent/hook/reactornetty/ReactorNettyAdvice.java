package io.raceproof.agent.hook.reactornetty;

import io.raceproof.agent.context.Activation;
import io.raceproof.agent.context.AsyncContext;
import io.raceproof.agent.context.Call;
import io.raceproof.agent.util.WeakIdentityMap;
import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.Argument;
import io.raceproof.agent.weave.Advice.Before;
import io.raceproof.agent.weave.Advice.Field;
import io.raceproof.agent.weave.Advice.State;
import io.raceproof.agent.weave.Advice.This;
import io.raceproof.agent.weave.Advice.Thrown;
import java.net.URI;
import org.jspecify.annotations.Nullable;
import reactor.core.CoreSubscriber;
import reactor.netty.Connection;

/** Begins a call where a Reactor Netty request is subscribed to, and taps its connection. */
final class ReactorNettyAdvice {
  private static final String CONNECT =
      "reactor.netty.http.client.HttpClientConnect$MonoHttpConnect";
  private static final String HANDLER =
      "reactor.netty.http.client.HttpClientConnect$HttpClientHandler";

  private static final String OBSERVER =
      "reactor.netty.http.client.HttpClientConnect$HttpIOHandlerObserver";

  /** Passes a call from {@code subscribe} to the handler that it constructs. */
  private static final ThreadLocal<@Nullable ReactorCall> SUBSCRIBING = new ThreadLocal<>();

  private static final WeakIdentityMap<Object, ReactorCall> CALLS = new WeakIdentityMap<>();

  private ReactorNettyAdvice() {}

  @Before(type = CONNECT, method = "subscribe(Lreactor/core/CoreSubscriber;)", replaceArgument = 0)
  static CoreSubscriber<Object> beginCall(@Argument(0) CoreSubscriber<Object> subscriber) {
    AsyncContext context = AsyncContext.getCurrent();
    Call call;
    // Only Reactor's operators subscribe to this publisher, so a stack walk would find no frame.
    try (Activation ignored =
        context == null || context.getTraceId() == 0 ? null : context.activateInLibrary()) {
      call = Call.begin();
    }
    if (call == null) {
      SUBSCRIBING.remove();
      return subscriber;
    }
    ReactorCall started = new ReactorCall(call);
    SUBSCRIBING.set(started);
    return new ConnectionSubscriber(subscriber, started);
  }

  @After(type = HANDLER, method = "<init>")
  static void attachCall(
      @This Object handler, @Field("method") Object method, @Field("toURI") Object url) {
    ReactorCall call = SUBSCRIBING.get();
    SUBSCRIBING.remove();
    if (call != null) {
      call.setDestination(method.toString(), URI.create(url.toString()));
      CALLS.put(handler, call);
    }
  }

  /** A pool hands over a connection in the context of the request that has released it. */
  @Before(type = OBSERVER, method = "onStateChange(")
  static @Nullable Activation resumeCall(@Field("handler") Object handler) {
    ReactorCall call = CALLS.get(handler);
    return call == null ? null : call.resumeContext();
  }

  @After(type = OBSERVER, method = "onStateChange(")
  static void suspendCall(
      @State @Nullable Activation activation, @Thrown @Nullable Throwable failure) {
    if (activation != null) {
      activation.close();
    }
  }

  @Before(type = HANDLER, method = "requestWithBody(")
  static void addRecorder(@This Object handler, @Argument(0) Connection connection) {
    ReactorCall call = CALLS.get(handler);
    if (call != null && call.beginAttempt()) {
      // The pool removes the handler when the connection is released.
      connection.addHandlerLast("raceproof", new RecordingHandler(call));
    }
  }
}
