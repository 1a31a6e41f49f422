package io.raceproof.agent.hook.reactornetty;

import io.raceproof.agent.context.Activation;
import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.AsyncContext;
import io.raceproof.agent.context.Call;
import io.raceproof.agent.context.Task;
import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.http.ClientExchange;
import io.raceproof.agent.http.HeaderCapture;
import io.raceproof.agent.http.RequestHead;
import java.net.URI;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** One subscription to a request, with the context of its subscriber. Thread-safe. */
final class ReactorCall {
  static final String LIBRARY = "reactor-netty";

  private final Call call;
  private final @Nullable Task caller = Tracer.getCurrentTask();
  private final @Nullable AsyncContext context = AsyncContext.getCurrent();
  private String method = "";
  private volatile @Nullable URI url;
  private @Nullable ClientExchange exchange;
  private boolean responded;

  ReactorCall(Call call) {
    this.call = call;
  }

  synchronized void setDestination(String requestMethod, URI requestUrl) {
    method = requestMethod;
    url = requestUrl;
  }

  /** Returns false for a redirect, as opposed to a retry after a stale pooled connection. */
  synchronized boolean beginAttempt() {
    if (responded) {
      AgentRuntime.getBackend().reportHookFailure(LIBRARY, "followed redirect");
    }
    return !responded;
  }

  /** Only the first call's {@code headers} count. */
  ClientExchange obtainExchange(Iterable<Map.Entry<String, String>> headers) {
    return obtainExchange(captureHeaders(headers));
  }

  private synchronized ClientExchange obtainExchange(HeaderCapture headers) {
    if (exchange == null) {
      try (Activation ignored = Tracer.activateWorker(caller)) {
        RequestHead head = RequestHead.forCall(method, Objects.requireNonNull(url), headers);
        exchange = new ClientExchange(call, head);
      }
    }
    return exchange;
  }

  synchronized ClientExchange getExchange() {
    return exchange != null ? exchange : obtainExchange(new HeaderCapture());
  }

  /** Must run in the subscriber's context, which it orders after the callee. */
  ClientExchange.NextAction receiveResponse(
      int status, Iterable<Map.Entry<String, String>> headers) {
    HeaderCapture captured = captureHeaders(headers);
    ClientExchange.NextAction action;
    synchronized (this) {
      responded = true;
      action = getExchange().receiveResponse(status, captured);
    }
    Tracer.join(call);
    return action;
  }

  /** Operators also cancel a subscription that has delivered its response. */
  synchronized void cancelCall() {
    if (!responded) {
      failCall(new TimeoutException());
    }
  }

  void failCall(Throwable failure) {
    if (url != null) {
      getExchange().fail(failure);
    }
  }

  Activation resumeContext() {
    return context == null ? Tracer.activateWorker(null) : context.activate();
  }

  private static HeaderCapture captureHeaders(Iterable<Map.Entry<String, String>> headers) {
    HeaderCapture capture = new HeaderCapture();
    headers.forEach(header -> capture.add(header.getKey(), header.getValue()));
    return capture;
  }
}
