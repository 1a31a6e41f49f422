package io.raceproof.agent.hook.jdkserver;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import io.raceproof.agent.context.Activation;
import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.http.BodyCapture;
import io.raceproof.agent.http.CapturingInputStream;
import io.raceproof.agent.http.CapturingOutputStream;
import io.raceproof.agent.http.HeaderCapture;
import io.raceproof.agent.http.RequestHead;
import io.raceproof.agent.http.ServerExchange;
import io.raceproof.agent.util.WeakIdentityMap;
import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.Argument;
import io.raceproof.agent.weave.Advice.Before;
import io.raceproof.agent.weave.Advice.Field;
import io.raceproof.agent.weave.Advice.State;
import io.raceproof.agent.weave.Advice.Thrown;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/** Records the exchanges of {@code com.sun.net.httpserver}. */
final class HttpServerAdvice {
  private static final String CHAIN = "com.sun.net.httpserver.Filter$Chain";
  private static final String EXCHANGE = "sun.net.httpserver.ExchangeImpl";

  /**
   * An exchange is found through its response stream. If a filter has replaced that, it is here
   * under its response headers, which it shares with its implementation.
   */
  private static final WeakIdentityMap<Headers, ServerExchange> FILTERED_EXCHANGES =
      new WeakIdentityMap<>();

  record Handling(ServerExchange exchange, Activation activation, ResponseStream response) {}

  private HttpServerAdvice() {}

  @Before(type = CHAIN, method = "doFilter")
  static @Nullable Handling startExchange(@Argument(0) HttpExchange http) {
    // The chain calls itself once for each filter, possibly on another thread.
    if (Tracer.isInsideEntry()
        || findExchange(http.getResponseBody(), http.getResponseHeaders()) != null
        || !AgentRuntime.getBackend().isEnabled()) {
      return null;
    }
    URI uri = http.getRequestURI();
    ServerExchange exchange =
        new ServerExchange(
            new RequestHead(
                ":" + http.getLocalAddress().getPort(),
                http.getRequestMethod(),
                RequestHead.formatUri(uri.getRawPath(), uri.getRawQuery()),
                HeaderCapture.wrap(http.getRequestHeaders())));

    InputStream request = http.getRequestBody();
    ResponseStream response = new ResponseStream(http.getResponseBody(), exchange, request);
    http.setStreams(
        new CapturingInputStream(
            request, exchange.getRequestBody(), () -> drainRequest(request, exchange)),
        response);
    return new Handling(exchange, Tracer.activate(exchange.getTask()), response);
  }

  @After(type = CHAIN, method = "doFilter")
  static void endHandler(
      @Argument(0) HttpExchange http,
      @State @Nullable Handling handling,
      @Thrown @Nullable Throwable failure) {
    if (handling == null) {
      return;
    }
    handling.activation.close();
    handling.exchange.getTask().end();
    if (failure != null || handling.response.closed) {
      handling.exchange.finish();
      FILTERED_EXCHANGES.remove(http.getResponseHeaders());
    }
  }

  @Before(type = EXCHANGE, method = "setStreams")
  static void registerFiltered(
      @Field("uos") @Nullable OutputStream output, @Field("rspHdrs") Headers headers) {
    if (output instanceof ResponseStream response) {
      FILTERED_EXCHANGES.put(headers, response.exchange);
    }
  }

  @Before(type = EXCHANGE, method = "sendResponseHeaders")
  static void respond(
      @Field("uos") @Nullable OutputStream output,
      @Field("rspHdrs") Headers headers,
      @Argument(0) int status,
      @Argument(1) long length) {
    ServerExchange exchange = findExchange(output, headers);
    if (exchange != null) {
      // A length of 0 selects chunked encoding, and -1 no body.
      exchange.getResponseBody().expectLength(length == 0 ? -1 : Math.max(0, length));
      exchange.respond(
          status, // A value of the weak map must not reference its key.
          output instanceof ResponseStream
              ? HeaderCapture.wrap(headers)
              : HeaderCapture.of(headers),
          headers::set);
    }
  }

  @Before(type = EXCHANGE, method = "close")
  static void captureUnreadBody(
      @Field("uos") @Nullable OutputStream output,
      @Field("rspHdrs") Headers headers,
      @Field("uis_orig") InputStream request,
      @Field("sentHeaders") boolean responded) {
    ServerExchange exchange = findExchange(output, headers);
    if (exchange != null && responded) {
      drainRequest(request, exchange);
    }
  }

  @After(type = EXCHANGE, method = "close")
  static void finishExchange(
      @Field("uos") @Nullable OutputStream output, @Field("rspHdrs") Headers headers) {
    ServerExchange exchange = findExchange(output, headers);
    if (exchange != null) {
      exchange.finish();
    }
  }

  private static @Nullable ServerExchange findExchange(
      @Nullable OutputStream output, Headers responseHeaders) {
    return output instanceof ResponseStream response
        ? response.exchange
        : FILTERED_EXCHANGES.get(responseHeaders);
  }

  private static void drainRequest(InputStream request, ServerExchange exchange) {
    CapturingInputStream.captureRemainder(
        request, exchange.getRequestBody(), BodyCapture.MAX_UNREAD_BYTES);
  }

  /** Finishes the exchange with its last byte, since a handler need not close a full response. */
  static final class ResponseStream extends CapturingOutputStream {
    private final ServerExchange exchange;
    private final InputStream request;
    private volatile boolean closed;

    ResponseStream(OutputStream destination, ServerExchange exchange, InputStream request) {
      super(destination, exchange.getResponseBody());
      this.exchange = exchange;
      this.request = request;
    }

    @Override
    public void write(byte[] buffer, int offset, int length) throws IOException {
      super.write(buffer, offset, length);
      if (exchange.getResponseBody().isComplete() && exchange.getRequestBody().isComplete()) {
        exchange.finish();
      }
    }

    @Override
    public void close() throws IOException {
      try {
        if (!closed && !exchange.getRequestBody().isComplete()) {
          flush();
          drainRequest(request, exchange);
        }
      } finally {
        closed = true;
        exchange.finish();
        super.close();
      }
    }
  }
}
