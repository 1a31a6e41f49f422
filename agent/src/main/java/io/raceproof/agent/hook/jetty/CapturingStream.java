package io.raceproof.agent.hook.jetty;

import io.raceproof.agent.http.HeaderCapture;
import io.raceproof.agent.http.ServerExchange;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.MetaData;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.HttpStream;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.jspecify.annotations.Nullable;

/** Observes one exchange's bytes and its end. */
final class CapturingStream extends HttpStream.Wrapper {
  private final ServerExchange exchange;
  private final Response response;

  CapturingStream(HttpStream stream, ServerExchange exchange, Response response) {
    super(stream);
    this.exchange = exchange;
    this.response = response;
  }

  static HeaderCapture captureHeaders(HttpFields fields) {
    HeaderCapture capture = new HeaderCapture();
    for (HttpField field : fields) {
      capture.add(field.getLowerCaseName(), Objects.requireNonNullElse(field.getValue(), ""));
    }
    return capture;
  }

  @Override
  public Content.@Nullable Chunk read() {
    Content.Chunk chunk = super.read();
    if (chunk != null && chunk.getFailure() == null) {
      exchange.getRequestBody().append(chunk.getByteBuffer());
      if (chunk.isLast()) {
        exchange.getRequestBody().markEnd();
      }
    }
    return chunk;
  }

  /** Returns a stream that captures the reads from {@code inner} for the same exchange. */
  CapturingStream wrapInner(HttpStream inner) {
    return new CapturingStream(inner, exchange, response);
  }

  @Override
  public void prepareResponse(HttpFields.Mutable headers) {
    exchange.respond(response.getStatus(), captureHeaders(headers), headers::put);
    super.prepareResponse(headers);
  }

  @Override
  public void send(
      MetaData.Request request,
      MetaData.Response head,
      boolean last,
      @Nullable ByteBuffer content,
      Callback callback) {
    if (content != null) {
      exchange.getResponseBody().append(content);
    }
    if (last) {
      exchange.endResponse();
    }
    super.send(request, head, last, content, callback);
  }

  @Override
  public void succeeded() {
    exchange.complete();
    super.succeeded();
  }

  @Override
  public void failed(Throwable failure) {
    exchange.complete();
    super.failed(failure);
  }
}
