package io.raceproof.agent.hook.tomcat;

import io.raceproof.agent.context.Activation;
import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.http.BodyCapture;
import io.raceproof.agent.http.HeaderCapture;
import io.raceproof.agent.http.RequestHead;
import io.raceproof.agent.http.ServerExchange;
import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.Argument;
import io.raceproof.agent.weave.Advice.Before;
import io.raceproof.agent.weave.Advice.Return;
import io.raceproof.agent.weave.Advice.State;
import io.raceproof.agent.weave.Advice.This;
import io.raceproof.agent.weave.Advice.Thrown;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.coyote.AbstractProcessor;
import org.apache.coyote.ActionCode;
import org.apache.coyote.Request;
import org.apache.coyote.Response;
import org.apache.coyote.http11.Http11InputBuffer;
import org.apache.tomcat.util.buf.MessageBytes;
import org.apache.tomcat.util.http.MimeHeaders;
import org.apache.tomcat.util.net.ApplicationBufferHandler;
import org.jspecify.annotations.Nullable;

/** Records Tomcat's exchanges in its connector, which is the same under javax and jakarta. */
final class TomcatAdvice {
  private static final String ADAPTER = "org.apache.catalina.connector.CoyoteAdapter";
  private static final String REQUEST = "org.apache.coyote.Request";

  /** One of a request's 32 note slots. Tomcat reserves 0 to 16. */
  private static final int EXCHANGE_NOTE = 29;

  /** After these statuses Tomcat closes the connection without reading the rest of the request. */
  private static final Set<Integer> CLOSING_STATUSES =
      Set.of(400, 408, 411, 413, 414, 500, 501, 503);

  private TomcatAdvice() {}

  @Before(type = ADAPTER, method = "service")
  @SuppressWarnings("deprecation") // Request.getMethod() exists only in recent versions.
  static void startExchange(@Argument(0) Request request) {
    if (AgentRuntime.getBackend().isEnabled()) {
      request.action(ActionCode.REQ_LOCALPORT_ATTRIBUTE, request);
      String query = request.queryString().isNull() ? null : readText(request.queryString());
      String uri = RequestHead.formatUri(readText(request.requestURI()), query);
      RequestHead head =
          new RequestHead(
              ":" + request.getLocalPort(),
              readText(request.method()),
              uri,
              captureHeaders(request.getMimeHeaders()));
      request.setNote(EXCHANGE_NOTE, new ServerExchange(head));
    }
  }

  @Before(
      type = ADAPTER,
      method = {"service", "asyncDispatch"})
  static @Nullable Activation enterDispatch(@Argument(0) Request request) {
    return request.getNote(EXCHANGE_NOTE) instanceof ServerExchange exchange
        ? Tracer.activate(exchange.getTask())
        : null;
  }

  @After(
      type = ADAPTER,
      method = {"service", "asyncDispatch"})
  static void exitDispatch(
      @Argument(0) Request request,
      @State @Nullable Activation activation,
      @Thrown @Nullable Throwable failure) {
    if (activation == null) {
      return;
    }
    activation.close();
    AtomicBoolean suspended = new AtomicBoolean();
    request.action(ActionCode.ASYNC_IS_ASYNC, suspended);
    if (!suspended.get()) {
      captureUnreadBody(
          request,
          failure == null
              && !CLOSING_STATUSES.contains(request.getResponse().getStatus())
              && !request.hasExpectation());
      finishExchange(request);
    }
  }

  @After(type = REQUEST, method = "doRead(Lorg/apache/tomcat/util/net/")
  static void captureRead(
      @This Request request, @Argument(0) ApplicationBufferHandler handler, @Return int count) {
    if (request.getNote(EXCHANGE_NOTE) instanceof ServerExchange exchange) {
      if (count < 0) {
        exchange.getRequestBody().markEnd();
      } else if (count > 0) {
        exchange.getRequestBody().append(handler.getByteBuffer());
      }
    }
  }

  @Before(type = "org.apache.coyote.Response", method = "doWrite(Ljava/nio/")
  static void captureWrite(@This Response response, @Argument(0) ByteBuffer content) {
    if (response.getRequest().getNote(EXCHANGE_NOTE) instanceof ServerExchange exchange) {
      exchange.getResponseBody().append(content);
    }
  }

  @Before(
      type = {
        "org.apache.coyote.http11.Http11Processor",
        "org.apache.coyote.http2.StreamProcessor",
        "org.apache.coyote.ajp.AjpProcessor"
      },
      method = "prepareResponse")
  static void respond(@This AbstractProcessor processor) {
    if (processor.getRequest().getNote(EXCHANGE_NOTE) instanceof ServerExchange exchange) {
      Response response = processor.getRequest().getResponse();
      HeaderCapture headers = captureHeaders(response.getMimeHeaders());
      if (response.getContentType() != null) {
        headers.add("content-type", response.getContentType());
      }
      exchange.respond(
          response.getStatus(), headers, (name, value) -> setHeader(response, name, value));
    }
  }

  private static void setHeader(Response response, String name, @Nullable String value) {
    if (value == null) {
      response.getMimeHeaders().removeHeader(name);
    } else {
      response.setHeader(name, value);
    }
  }

  @After(type = "org.apache.coyote.Response", method = "doWrite(Ljava/nio/")
  static void endResponseAtItsLength(@This Response response) {
    if (response.getContentWritten() == response.getContentLengthLong()) {
      endResponse(response.getRequest());
    }
  }

  @After(
      type = {
        "org.apache.coyote.http11.Http11Processor",
        "org.apache.coyote.http2.StreamProcessor",
        "org.apache.coyote.ajp.AjpProcessor"
      },
      method = "finishResponse")
  static void endClosedResponse(@This AbstractProcessor processor) {
    endResponse(processor.getRequest());
  }

  private static void endResponse(Request request) {
    if (request.getNote(EXCHANGE_NOTE) instanceof ServerExchange exchange) {
      exchange.endResponse();
    }
  }

  @Before(type = REQUEST, method = "recycle")
  static void finishExchange(@This Request request) {
    if (request.getNote(EXCHANGE_NOTE) instanceof ServerExchange exchange) {
      request.setNote(EXCHANGE_NOTE, null);
      exchange.getTask().end();
      exchange.finish();
    }
  }

  /**
   * Reads the part of a small body that the servlet ignored and Tomcat is about to discard. Unless
   * Tomcat itself would wait for the rest ({@code mayBlock}), it reads only what has arrived. AJP
   * and HTTP/2 ask the peer for more of a body, so with them it reads only what is buffered.
   */
  private static void captureUnreadBody(Request request, boolean mayBlock) {
    if (request.getNote(EXCHANGE_NOTE) instanceof ServerExchange exchange
        && !exchange.getRequestBody().isComplete()) {
      boolean http1 = request.getInputBuffer() instanceof Http11InputBuffer;
      try {
        int count = 1;
        while (count > 0
            && request.getBytesRead() < BodyCapture.MAX_UNREAD_BYTES
            && !exchange.getRequestBody().isComplete()
            && ((mayBlock && http1) || hasAvailableBytes(request, http1))) {
          count = request.doRead(new BufferHolder());
        }
      } catch (IOException expected) {
        // The client has gone, so the body stays truncated.
      }
    }
  }

  /** A chunked body has none, because decoding a partial chunk header would block. */
  private static boolean hasAvailableBytes(Request request, boolean readsSocket) {
    request.action(ActionCode.AVAILABLE, readsSocket);
    return request.getAvailable() > 0 && request.getContentLengthLong() > 0;
  }

  private static HeaderCapture captureHeaders(MimeHeaders headers) {
    HeaderCapture capture = new HeaderCapture();
    for (int index = 0; index < headers.size(); index++) {
      capture.add(readText(headers.getName(index)), readText(headers.getValue(index)));
    }
    return capture;
  }

  /** {@code toString()} would convert the value in place, which breaks cookie and URI parsing. */
  private static String readText(MessageBytes text) {
    return text.getType() == MessageBytes.T_BYTES
        ? text.getByteChunk().toString()
        : String.valueOf(text.toString());
  }

  private static final class BufferHolder implements ApplicationBufferHandler {
    private ByteBuffer buffer = ByteBuffer.allocate(0);

    @Override
    public void setByteBuffer(ByteBuffer content) {
      buffer = content;
    }

    @Override
    public ByteBuffer getByteBuffer() {
      return buffer;
    }

    @Override
    public void expand(int size) {}
  }
}
