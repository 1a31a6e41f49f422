package io.raceproof.agent.hook.apachehttp5;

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
import java.net.URISyntaxException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.http.HttpMessage;
import org.apache.hc.core5.http.io.entity.HttpEntityWrapper;
import org.jspecify.annotations.Nullable;

/** Records the calls of Apache HttpClient 5's classic API. It only reads the caller's request. */
final class ApacheHttp5Advice {
  private static final String CLIENT = "org.apache.hc.client5.http.impl.classic.InternalHttpClient";
  private static final String MINIMAL_CLIENT =
      "org.apache.hc.client5.http.impl.classic.MinimalHttpClient";

  private static final String EXECUTOR = "org.apache.hc.core5.http.impl.io.HttpRequestExecutor";
  private static final String EXECUTE =
      "execute(Lorg/apache/hc/core5/http/ClassicHttpRequest;"
          + "Lorg/apache/hc/core5/http/io/HttpClientConnection;Lorg/apache/hc/core5/http/io/";

  private ApacheHttp5Advice() {}

  @Before(
      type = {CLIENT, MINIMAL_CLIENT},
      method = "doExecute")
  static BlockingCall startCall(
      @Argument(0) @Nullable HttpHost host, @Argument(1) ClassicHttpRequest request)
      throws URISyntaxException {
    Call call = Call.begin();
    if (call == null) {
      return BlockingCall.enterCall(null);
    }
    HttpEntity entity = request.getEntity();
    HeaderCapture headers = captureHeaders(request);
    if (entity != null
        && entity.getContentType() != null
        && !request.containsHeader("content-type")) {
      headers.add("content-type", entity.getContentType());
    }
    if (entity != null && entity.getContentEncoding() != null) {
      headers.add("content-encoding", entity.getContentEncoding());
    }
    URI url =
        host == null ? request.getUri() : URI.create(host.toURI() + "/").resolve(request.getUri());
    RequestHead head = RequestHead.forCall(request.getMethod(), url, headers);
    ClientExchange exchange = new ClientExchange(call, head);
    if (entity == null) {
      exchange.getRequestBody().markEnd();
    }
    return BlockingCall.enterCall(new BlockingCall.Recording(exchange, headers));
  }

  /** The executor sends each attempt's own request, after the interceptors have run. */
  @Before(type = EXECUTOR, method = EXECUTE)
  static BlockingCall.@Nullable Recording traceAttempt(@Argument(0) ClassicHttpRequest request) {
    BlockingCall.Recording recording = BlockingCall.findRecording();
    if (recording == null || request.getMethod().equals("CONNECT")) {
      return null;
    }
    String context = recording.exchange().admitContext(captureHeaders(request));
    request.removeHeaders(CausalContext.HEADER_NAME);
    if (context != null) {
      request.addHeader(CausalContext.HEADER_NAME, context);
    }
    recording.exchange().writeBaggage(listBaggage(request), value -> setBaggage(request, value));
    if (request.getEntity() != null) {
      Header encoding = request.getFirstHeader("content-encoding");
      if (encoding != null) {
        recording.headers().addIfAbsent("content-encoding", encoding.getValue());
      }
      request.setEntity(new RequestEntity(request.getEntity(), recording.exchange()));
    }
    return recording;
  }

  @After(type = EXECUTOR, method = EXECUTE)
  static void restoreAttempt(
      @State BlockingCall.@Nullable Recording recording,
      @Argument(0) ClassicHttpRequest request,
      @Thrown @Nullable Throwable failure) {
    if (recording != null) {
      request.removeHeaders(CausalContext.HEADER_NAME);
      String baggage = String.join(",", listBaggage(request));
      if (Baggage.findContext(baggage) != null) {
        setBaggage(request, Baggage.removeContext(baggage));
      }
      if (request.getEntity() instanceof RequestEntity entity) {
        request.setEntity(entity.original);
      }
    }
  }

  @After(
      type = {CLIENT, MINIMAL_CLIENT},
      method = "doExecute")
  static void endCall(
      @State @Nullable BlockingCall blockingCall,
      @Return ClassicHttpResponse response,
      @Thrown @Nullable Throwable failure) {
    ClientExchange exchange = blockingCall == null ? null : blockingCall.exitCall();
    if (exchange == null) {
      return;
    }
    if (failure != null) {
      exchange.fail(failure);
    } else if (exchange.consumeResponse(response.getCode(), captureHeaders(response))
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
    for (Header header : message.getHeaders()) {
      capture.add(header.getName(), Objects.requireNonNullElse(header.getValue(), ""));
    }
    return capture;
  }

  private static final class RequestEntity extends HttpEntityWrapper {
    private final HttpEntity original;
    private final ClientExchange exchange;

    RequestEntity(HttpEntity original, ClientExchange exchange) {
      super(original);
      this.original = original;
      this.exchange = exchange;
    }

    @Override
    public void writeTo(OutputStream output) throws IOException {
      exchange.writeRequestBody(output, original::writeTo);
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
