package io.raceproof.agent.hook.apachehttp4;

import io.raceproof.agent.context.Call;
import io.raceproof.agent.hook.stream.EntityAdvice;
import io.raceproof.agent.http.BlockingCall;
import io.raceproof.agent.http.CapturingOutputStream;
import io.raceproof.agent.http.ClientExchange;
import io.raceproof.agent.http.HeaderCapture;
import io.raceproof.agent.http.RequestHead;
import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.Argument;
import io.raceproof.agent.weave.Advice.Before;
import io.raceproof.agent.weave.Advice.Return;
import io.raceproof.agent.weave.Advice.State;
import io.raceproof.agent.weave.Advice.Thrown;
import io.raceproof.protocol.clock.Baggage;
import io.raceproof.protocol.clock.CausalContext;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.apache.http.Header;
import org.apache.http.HttpEntity;
import org.apache.http.HttpEntityEnclosingRequest;
import org.apache.http.HttpHost;
import org.apache.http.HttpMessage;
import org.apache.http.HttpRequest;
import org.apache.http.HttpResponse;
import org.apache.http.entity.HttpEntityWrapper;
import org.jspecify.annotations.Nullable;

/** Records the calls of Apache HttpClient 4.3 to 4.5. It only reads the caller's request. */
final class ApacheHttp4Advice {
  private static final String CLIENT = "org.apache.http.impl.client.InternalHttpClient";
  private static final String MINIMAL_CLIENT = "org.apache.http.impl.client.MinimalHttpClient";

  private static final String EXECUTOR = "org.apache.http.protocol.HttpRequestExecutor";
  private static final String EXECUTE = "execute";

  private ApacheHttp4Advice() {}

  @Before(
      type = {CLIENT, MINIMAL_CLIENT},
      method = "doExecute")
  static BlockingCall startCall(
      @Argument(0) @Nullable HttpHost host, @Argument(1) HttpRequest request) {
    Call call = host == null ? null : Call.begin();
    if (host == null || call == null) {
      return BlockingCall.enterCall(null);
    }
    HttpEntity entity =
        request instanceof HttpEntityEnclosingRequest enclosing ? enclosing.getEntity() : null;
    HeaderCapture headers = captureHeaders(request);
    if (entity != null
        && entity.getContentType() != null
        && !request.containsHeader("content-type")) {
      headers.add("content-type", entity.getContentType().getValue());
    }
    if (entity != null && entity.getContentEncoding() != null) {
      headers.add("content-encoding", entity.getContentEncoding().getValue());
    }
    URI url = URI.create(host.toURI() + "/").resolve(request.getRequestLine().getUri());
    RequestHead head = RequestHead.forCall(request.getRequestLine().getMethod(), url, headers);
    ClientExchange exchange = new ClientExchange(call, head);
    if (entity == null) {
      exchange.getRequestBody().markEnd();
    }
    return BlockingCall.enterCall(new BlockingCall.Recording(exchange, headers));
  }

  /** The executor sends each attempt's own request, after the interceptors have run. */
  @Before(type = EXECUTOR, method = EXECUTE)
  static BlockingCall.@Nullable Recording traceAttempt(@Argument(0) HttpRequest request) {
    BlockingCall.Recording recording = BlockingCall.findRecording();
    if (recording == null || request.getRequestLine().getMethod().equals("CONNECT")) {
      return null;
    }
    String context = recording.exchange().admitContext(captureHeaders(request));
    request.removeHeaders(CausalContext.HEADER_NAME);
    if (context != null) {
      request.addHeader(CausalContext.HEADER_NAME, context);
    }
    recording.exchange().writeBaggage(listBaggage(request), value -> setBaggage(request, value));
    if (request instanceof HttpEntityEnclosingRequest enclosing && enclosing.getEntity() != null) {
      Header encoding = request.getFirstHeader("content-encoding");
      if (encoding != null) {
        recording.headers().addIfAbsent("content-encoding", encoding.getValue());
      }
      enclosing.setEntity(new RequestEntity(enclosing.getEntity(), recording.exchange()));
    }
    return recording;
  }

  @After(type = EXECUTOR, method = EXECUTE)
  static void restoreAttempt(
      @State BlockingCall.@Nullable Recording recording,
      @Argument(0) HttpRequest request,
      @Thrown @Nullable Throwable failure) {
    if (recording != null) {
      request.removeHeaders(CausalContext.HEADER_NAME);
      String baggage = String.join(",", listBaggage(request));
      if (Baggage.findContext(baggage) != null) {
        setBaggage(request, Baggage.removeContext(baggage));
      }
      if (request instanceof HttpEntityEnclosingRequest enclosing
          && enclosing.getEntity() instanceof RequestEntity entity) {
        enclosing.setEntity(entity.getOriginal());
      }
    }
  }

  @After(
      type = {CLIENT, MINIMAL_CLIENT},
      method = "doExecute")
  static void endCall(
      @State @Nullable BlockingCall blockingCall,
      @Return HttpResponse response,
      @Thrown @Nullable Throwable failure) {
    ClientExchange exchange = blockingCall == null ? null : blockingCall.exitCall();
    if (exchange == null) {
      return;
    }
    if (failure != null) {
      exchange.fail(failure);
    } else if (exchange.consumeResponse(
            response.getStatusLine().getStatusCode(), captureHeaders(response))
        && response.getEntity() != null
        && !EntityAdvice.tryObserveEntity(response.getEntity(), exchange)) {
      response.setEntity(new ResponseEntity(response.getEntity(), exchange));
    }
  }

  private static List<String> listBaggage(HttpMessage request) {
    return Arrays.stream(request.getHeaders(Baggage.HEADER_NAME)).map(Header::getValue).toList();
  }

  private static void setBaggage(HttpMessage request, @Nullable String value) {
    request.removeHeaders(Baggage.HEADER_NAME);
    if (value != null) {
      request.addHeader(Baggage.HEADER_NAME, value);
    }
  }

  private static HeaderCapture captureHeaders(HttpMessage message) {
    HeaderCapture capture = new HeaderCapture();
    for (Header header : message.getAllHeaders()) {
      capture.add(header.getName(), Objects.requireNonNullElse(header.getValue(), ""));
    }
    return capture;
  }

  private static final class RequestEntity extends HttpEntityWrapper {
    private final ClientExchange exchange;

    RequestEntity(HttpEntity entity, ClientExchange exchange) {
      super(entity);
      this.exchange = exchange;
    }

    HttpEntity getOriginal() {
      return wrappedEntity;
    }

    @Override
    public void writeTo(OutputStream output) throws IOException {
      exchange.writeRequestBody(output, wrappedEntity::writeTo);
    }
  }

  private static final class ResponseEntity extends HttpEntityWrapper {
    private final ClientExchange exchange;

    ResponseEntity(HttpEntity entity, ClientExchange exchange) {
      super(entity);
      this.exchange = exchange;
    }

    @Override
    public InputStream getContent() throws IOException {
      return exchange.captureResponseBody(super.getContent());
    }

    @Override
    public void writeTo(OutputStream output) throws IOException {
      super.writeTo(new CapturingOutputStream(output, exchange.getResponseBody()));
      exchange.finish();
    }
  }
}
