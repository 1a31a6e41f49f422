package io.raceproof.agent.hook.okhttp;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.Call;
import io.raceproof.agent.http.ClientExchange;
import io.raceproof.agent.http.HeaderCapture;
import io.raceproof.agent.http.RequestHead;
import io.raceproof.agent.util.WeakIdentityMap;
import io.raceproof.protocol.clock.CausalContext;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Objects;
import okhttp3.FormBody;
import okhttp3.Headers;
import okhttp3.Interceptor;
import okhttp3.Request;
import okhttp3.RequestBody;
import okhttp3.Response;
import okhttp3.ResponseBody;
import okhttp3.internal.http.RealResponseBody;
import okio.Buffer;
import okio.BufferedSource;
import okio.ForwardingSource;
import okio.Okio;
import okio.Timeout;

/** Records each call that passes through an OkHttp client. Thread-safe. */
final class RecordingInterceptor implements Interceptor {
  private final WeakIdentityMap<Object, Call> enqueuedCalls = new WeakIdentityMap<>();
  private final RequestBodyInterceptor bodyInterceptor;

  RecordingInterceptor(RequestBodyInterceptor bodyInterceptor) {
    this.bodyInterceptor = bodyInterceptor;
  }

  void addEnqueuedCall(Object clientCall, Call call) {
    enqueuedCalls.put(clientCall, call);
  }

  @Override
  public Response intercept(Chain chain) throws IOException {
    Request request = chain.request();
    ClientExchange exchange = null;
    try {
      Call enqueued = enqueuedCalls.remove(chain.call());
      Call call = enqueued == null ? Call.begin() : enqueued;
      if (call != null) {
        exchange = new ClientExchange(call, describeRequest(request));
        request = traceRequest(chain, call, exchange);
      }
    } catch (RuntimeException | Error failure) {
      AgentRuntime.getBackend().reportFailure("okhttp", failure);
      exchange = null;
    }
    if (exchange == null) {
      return chain.proceed(request);
    }
    Response response;
    try {
      response = chain.proceed(request);
    } catch (IOException | RuntimeException failure) {
      exchange.fail(failure);
      throw failure;
    } finally {
      bodyInterceptor.removeExchange(chain.call());
    }
    try {
      return captureResponse(response, exchange);
    } catch (RuntimeException | Error failure) {
      AgentRuntime.getBackend().reportFailure("okhttp", failure);
      return response;
    }
  }

  private static RequestHead describeRequest(Request request) {
    HeaderCapture headers = captureHeaders(request.headers());
    RequestBody body = request.body();
    if (body != null && body.contentType() != null && request.header("content-type") == null) {
      headers.add("content-type", body.contentType().toString());
    }
    return RequestHead.forCall(request.method(), request.url().uri(), headers);
  }

  private Request traceRequest(Chain chain, Call call, ClientExchange exchange) throws IOException {
    Request request = chain.request();
    if (request.body() == null) {
      exchange.getRequestBody().markEnd();
    } else if (request.body() instanceof FormBody form) {
      // Writing it twice has no effect.
      Buffer content = new Buffer();
      form.writeTo(content);
      exchange.writeRequestBody(OutputStream.nullOutputStream(), content::writeTo);
    }
    bodyInterceptor.addExchange(chain.call(), exchange);
    return request
        .newBuilder()
        .header(CausalContext.HEADER_NAME, call.formatContextHeader())
        .build();
  }

  private static Response captureResponse(Response response, ClientExchange exchange) {
    ResponseBody body = response.body();
    if (!exchange.consumeResponse(response.code(), captureHeaders(response.headers()))
        || body == null
        || response.code() < 200) {
      return response;
    }
    BufferedSource original = body.source();
    BufferedSource source =
        Okio.buffer(
            new ForwardingSource(
                Okio.source(exchange.captureResponseBody(original.inputStream()))) {
              @Override
              public Timeout timeout() {
                return original.timeout();
              }
            });
    return response.newBuilder().body(copyBody(body, source)).build();
  }

  /** Keeps the body's class, unless OkHttp's module does not export it. */
  @SuppressWarnings("deprecation") // OkHttp 3 has no other order of parameters.
  private static ResponseBody copyBody(ResponseBody body, BufferedSource source) {
    return ResponseBody.class
            .getModule()
            .isExported("okhttp3.internal.http", RecordingInterceptor.class.getModule())
        ? new RealResponseBody(
            Objects.toString(body.contentType(), null), body.contentLength(), source)
        : ResponseBody.create(body.contentType(), body.contentLength(), source);
  }

  static HeaderCapture captureHeaders(Headers headers) {
    HeaderCapture capture = new HeaderCapture();
    for (int index = 0; index < headers.size(); index++) {
      capture.add(headers.name(index), headers.value(index));
    }
    return capture;
  }
}
