package io.raceproof.agent.hook.okhttp;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.http.ClientExchange;
import io.raceproof.agent.util.WeakIdentityMap;
import io.raceproof.protocol.clock.Baggage;
import io.raceproof.protocol.clock.CausalContext;
import java.io.IOException;
import okhttp3.FormBody;
import okhttp3.Interceptor;
import okhttp3.MediaType;
import okhttp3.Request;
import okhttp3.RequestBody;
import okhttp3.Response;
import okio.BufferedSink;
import okio.ForwardingSink;
import okio.Okio;
import okio.Timeout;
import org.jspecify.annotations.Nullable;

/**
 * Captures request bodies and writes the baggage as the last network interceptor, so that the
 * application's interceptors see its own objects and cannot replace the header. Thread-safe.
 */
final class RequestBodyInterceptor implements Interceptor {
  private static final String CONTENT_ENCODING = "content-encoding";

  private final WeakIdentityMap<Object, ClientExchange> exchanges = new WeakIdentityMap<>();

  void addExchange(Object clientCall, ClientExchange exchange) {
    exchanges.put(clientCall, exchange);
  }

  void removeExchange(Object clientCall) {
    exchanges.remove(clientCall);
  }

  @Override
  public Response intercept(Chain chain) throws IOException {
    Request request = chain.request();
    Request captured = null;
    try {
      ClientExchange exchange = exchanges.get(chain.call());
      if (exchange != null) {
        captured = traceRequest(request, exchange);
      }
    } catch (RuntimeException | Error failure) {
      AgentRuntime.getBackend().reportFailure("okhttp", failure);
    }
    return captured == null
        ? chain.proceed(request)
        : chain.proceed(captured).newBuilder().request(request).build();
  }

  private static Request traceRequest(Request request, ClientExchange exchange) {
    Request.Builder builder = request.newBuilder();
    RequestBody body = request.body();
    if (body != null && !(body instanceof FormBody)) {
      exchange.noteRequestEncoding(request.header(CONTENT_ENCODING));
      builder.method(request.method(), new CapturingBody(body, exchange));
    }
    if (exchange.admitContext(RecordingInterceptor.captureHeaders(request.headers())) == null) {
      builder.removeHeader(CausalContext.HEADER_NAME);
    }
    exchange.writeBaggage(
        request.headers(Baggage.HEADER_NAME),
        value -> {
          builder.removeHeader(Baggage.HEADER_NAME);
          if (value != null) {
            builder.headers(
                builder
                    .build()
                    .headers()
                    .newBuilder()
                    .addUnsafeNonAscii(Baggage.HEADER_NAME, value)
                    .build());
          }
        });
    return builder.build();
  }

  private static final class CapturingBody extends RequestBody {
    private final RequestBody body;
    private final ClientExchange exchange;

    CapturingBody(RequestBody body, ClientExchange exchange) {
      this.body = body;
      this.exchange = exchange;
    }

    @Override
    public @Nullable MediaType contentType() {
      return body.contentType();
    }

    @Override
    public long contentLength() throws IOException {
      return body.contentLength();
    }

    @Override
    public boolean isOneShot() {
      return body.isOneShot();
    }

    @Override
    public boolean isDuplex() {
      return body.isDuplex();
    }

    @Override
    public void writeTo(BufferedSink sink) throws IOException {
      exchange.writeRequestBody(
          sink.outputStream(),
          output -> {
            BufferedSink capturing =
                Okio.buffer(
                    new ForwardingSink(Okio.sink(output)) {
                      @Override
                      public Timeout timeout() {
                        return sink.timeout();
                      }
                    });
            body.writeTo(capturing);
            if (capturing.isOpen()) {
              capturing.emit();
            }
          });
    }
  }
}
