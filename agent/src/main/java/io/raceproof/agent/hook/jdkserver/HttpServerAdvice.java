package io.raceproof.agent.hook.jdkserver;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import io.raceproof.agent.context.Activation;
import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.http.HeaderCapture;
import io.raceproof.agent.http.RequestHead;
import io.raceproof.agent.http.ServerExchange;
import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.Argument;
import io.raceproof.agent.weave.Advice.Before;
import io.raceproof.agent.weave.Advice.Field;
import io.raceproof.agent.weave.Advice.Return;
import io.raceproof.agent.weave.Advice.State;
import io.raceproof.agent.weave.Advice.This;
import io.raceproof.agent.weave.Advice.Thrown;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/** Records the exchanges of {@code com.sun.net.httpserver}. */
final class HttpServerAdvice {
  private static final String CHAIN = "com.sun.net.httpserver.Filter$Chain";
  private static final String EXCHANGE = "sun.net.httpserver.ExchangeImpl";
  private static final String RESPONSE = "sun.net.httpserver.PlaceholderOutputStream";

  record Handling(ObservedExchange observed, Activation activation) {}

  private HttpServerAdvice() {}

  @Before(type = CHAIN, method = "doFilter")
  static @Nullable Handling startExchange(@Argument(0) HttpExchange http) {
    // The chain calls itself once for each filter, possibly on another thread or with other
    // streams.
    if (Tracer.isInsideEntry()
        || !AgentRuntime.getBackend().isEnabled()
        || !http.getResponseBody().getClass().getName().equals(RESPONSE)
        || ObservedExchange.findByStream(http.getResponseBody()) != null) {
      return null;
    }
    URI uri = http.getRequestURI();
    ServerExchange exchange =
        new ServerExchange(
            new RequestHead(
                ":" + http.getLocalAddress().getPort(),
                http.getRequestMethod(),
                RequestHead.formatUri(uri.getRawPath(), uri.getRawQuery()),
                HeaderCapture.of(http.getRequestHeaders())),
            http.getHttpContext().getPath());
    return new Handling(
        ObservedExchange.observeStreams(exchange, http.getRequestBody(), http.getResponseBody()),
        Tracer.activate(exchange.getTask()));
  }

  @After(type = CHAIN, method = "doFilter")
  static void endHandler(@State @Nullable Handling handling, @Thrown @Nullable Throwable failure) {
    if (handling == null) {
      return;
    }
    handling.activation.close();
    handling.observed.exchange.getTask().end();
    if (failure != null) {
      handling.observed.finishExchange();
    }
  }

  @After(
      type = {"sun.net.httpserver.FixedLengthInputStream", "sun.net.httpserver.ChunkedInputStream"},
      method = "readImpl([BII)")
  static void captureRead(
      @This Object request,
      @Argument(0) byte[] buffer,
      @Argument(1) int offset,
      @Return int count) {
    ObservedExchange observed = ObservedExchange.findByStream(request);
    if (observed != null) {
      observed.exchange.getRequestBody().appendRead(buffer, offset, count);
    }
  }

  @Before(type = EXCHANGE, method = "sendResponseHeaders")
  static void respond(
      @Field("uos_orig") @Nullable Object response,
      @Field("rspHdrs") Headers headers,
      @Argument(0) int status,
      @Argument(1) long length) {
    ObservedExchange observed = ObservedExchange.findByStream(response);
    if (observed != null) {
      // A length of 0 selects chunked encoding, and -1 no body.
      observed.exchange.getResponseBody().expectLength(length == 0 ? -1 : Math.max(0, length));
      observed.exchange.respond(
          status, HeaderCapture.of(headers), (name, value) -> setHeader(headers, name, value));
    }
  }

  private static void setHeader(Headers headers, String name, @Nullable String value) {
    if (value == null) {
      headers.remove(name);
    } else {
      headers.set(name, value);
    }
  }

  /** Finishes the exchange with its last byte, since a handler need not close a full response. */
  @After(type = RESPONSE, method = "write([BII)")
  static void captureRange(
      @This Object response,
      @Argument(0) byte[] buffer,
      @Argument(1) int offset,
      @Argument(2) int count,
      @Thrown @Nullable Throwable failure) {
    ObservedExchange observed = ObservedExchange.findByStream(response);
    // A response that a departed client did not receive is still the handler's answer.
    if (observed == null || failure instanceof RuntimeException) {
      return;
    }
    observed.exchange.getResponseBody().append(buffer, offset, count);
    if (observed.exchange.getResponseBody().isComplete()
        && observed.exchange.getRequestBody().isComplete()) {
      observed.finishExchange();
    }
  }

  @After(type = RESPONSE, method = "write([B)")
  static void captureArray(
      @This Object response,
      @Argument(0) byte @Nullable [] buffer,
      @Thrown @Nullable Throwable failure) {
    if (buffer != null) {
      captureRange(response, buffer, 0, buffer.length, failure);
    }
  }

  @After(type = RESPONSE, method = "write(I)")
  static void captureByte(
      @This Object response, @Argument(0) int value, @Thrown @Nullable Throwable failure) {
    captureRange(response, new byte[] {(byte) value}, 0, 1, failure);
  }

  /** On closing, the server reads and discards the part of the request that the handler ignored. */
  @After(type = RESPONSE, method = "close()")
  static void closeResponse(@This @Nullable Object response, @Thrown @Nullable Throwable failure) {
    ObservedExchange observed = ObservedExchange.findByStream(response);
    if (observed != null) {
      observed.finishExchange();
    }
  }

  @After(type = EXCHANGE, method = "close")
  static void finishExchange(@Field("uos_orig") @Nullable Object response) {
    closeResponse(response, null);
  }
}
