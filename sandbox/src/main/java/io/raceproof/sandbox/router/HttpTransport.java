package io.raceproof.sandbox.router;

import io.raceproof.payload.protobuf.GrpcMapping;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.gate.ReplayEnvironment;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.HttpHeader;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.http.RecordedResponse;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import org.apache.hc.core5.http.ContentLengthStrategy;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpHeaders;
import org.apache.hc.core5.http.HttpMessage;
import org.apache.hc.core5.http.HttpRequest;
import org.apache.hc.core5.http.HttpResponse;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.http.impl.DefaultContentLengthStrategy;
import org.apache.hc.core5.http.impl.io.ChunkedInputStream;
import org.apache.hc.core5.http.impl.io.ContentLengthInputStream;
import org.apache.hc.core5.http.impl.io.DefaultHttpRequestParser;
import org.apache.hc.core5.http.impl.io.DefaultHttpResponseParser;
import org.apache.hc.core5.http.impl.io.IdentityInputStream;
import org.apache.hc.core5.http.impl.io.SessionInputBufferImpl;
import org.apache.hc.core5.http.io.SessionInputBuffer;
import org.jspecify.annotations.Nullable;

/** Blocking HTTP/1.1 with whole messages, on both sides of the router. Not thread-safe. */
public final class HttpTransport {
  /** Headers that describe one connection or its framing, which this class sets itself. */
  private static final Set<String> HOP_HEADERS =
      Set.of(
          "connection",
          "content-length",
          "expect",
          "http2-settings",
          "keep-alive",
          "te",
          "transfer-encoding",
          "upgrade");

  private final SessionInputBuffer buffer = new SessionInputBufferImpl(8192);
  private final InputStream input;
  private final OutputStream output;

  HttpTransport(InputStream input, OutputStream output) {
    this.input = input;
    this.output = output;
  }

  /** Sends {@code request} on a new connection and waits, without a timeout, for the response. */
  public static RecordedResponse sendRequest(InetSocketAddress server, RecordedRequest request)
      throws IOException {
    try (Socket socket = new Socket(server.getAddress(), server.getPort())) {
      socket.setTcpNoDelay(true);
      if (GrpcMapping.isGrpc(request.headers())) {
        return GrpcTransport.sendRequest(socket, request);
      }
      HttpTransport transport =
          new HttpTransport(socket.getInputStream(), socket.getOutputStream());
      transport.writeRequest(server, request);
      return transport.readResponse(request.method());
    }
  }

  /** Answers the requests of one connection until the client closes it. */
  static void serveRequests(
      InputStream input, OutputStream output, Destination destination, CallHandler handler)
      throws IOException {
    HttpTransport transport = new HttpTransport(input, output);
    for (RecordedRequest request; (request = transport.readRequest()) != null; ) {
      if (!transport.writeResponse(request, handler.handleCall(destination, request).join())) {
        return;
      }
    }
  }

  boolean hasBufferedInput() {
    return buffer.length() > 0;
  }

  /** Returns null if the client has closed the connection. */
  @Nullable RecordedRequest readRequest() throws IOException {
    try {
      HttpRequest head = new DefaultHttpRequestParser().parse(buffer, input);
      if (head == null) {
        return null;
      }
      if (head.containsHeader(HttpHeaders.EXPECT)) {
        output.write("HTTP/1.1 100 Continue\r\n\r\n".getBytes(StandardCharsets.ISO_8859_1));
      }
      return new RecordedRequest(
          head.getMethod(), head.getRequestUri(), listHeaders(head), readBody(head));
    } catch (HttpException e) {
      throw new IOException("malformed HTTP request", e);
    }
  }

  /** Writes {@code outcome}, if present, and returns whether the connection may stay open. */
  boolean writeResponse(RecordedRequest request, Optional<RecordedResponse> outcome)
      throws IOException {
    if (outcome.isEmpty()) {
      return false;
    }
    RecordedResponse response = outcome.get();
    writeMessage(
        "HTTP/1.1 " + response.status() + " ",
        response.headers(),
        hasBody(request.method(), response.status()) ? response.body().content() : Bytes.EMPTY);
    // After a timeout, the JDK's client abandons the connection without closing it.
    return response.status() != ReplayEnvironment.TIMEOUT_STATUS;
  }

  void writeRequest(InetSocketAddress server, RecordedRequest request) throws IOException {
    List<HttpHeader> headers = new ArrayList<>(request.headers());
    if (HttpHeader.findValue(headers, "host").isEmpty()) {
      headers.add(new HttpHeader("host", "localhost:" + server.getPort()));
    }
    writeMessage(
        request.method() + " " + request.uri() + " HTTP/1.1", headers, request.body().content());
  }

  RecordedResponse readResponse(String method) throws IOException {
    try {
      HttpResponse head;
      do {
        head = new DefaultHttpResponseParser().parse(buffer, input);
        if (head == null) {
          throw new EOFException("the service closed the connection without a response");
        }
      } while (head.getCode() < HttpStatus.SC_OK);
      return new RecordedResponse(
          head.getCode(),
          listHeaders(head),
          hasBody(method, head.getCode()) ? readBody(head) : HttpBody.of(Bytes.EMPTY));
    } catch (HttpException e) {
      throw new IOException("malformed HTTP response", e);
    }
  }

  private HttpBody readBody(HttpMessage head) throws IOException, HttpException {
    long length = DefaultContentLengthStrategy.INSTANCE.determineLength(head);
    InputStream body;
    if (length == ContentLengthStrategy.CHUNKED) {
      body = new ChunkedInputStream(buffer, input);
    } else if (length == ContentLengthStrategy.UNDEFINED && head instanceof HttpResponse) {
      body = new IdentityInputStream(buffer, input);
    } else {
      body = new ContentLengthInputStream(buffer, input, Math.max(length, 0));
    }
    return HttpBody.of(Bytes.wrap(body.readAllBytes()));
  }

  private void writeMessage(String startLine, List<HttpHeader> headers, Bytes body)
      throws IOException {
    StringBuilder head = new StringBuilder(startLine).append("\r\n");
    for (HttpHeader header : headers) {
      if (!HOP_HEADERS.contains(header.name()) && !header.name().startsWith(":")) {
        head.append(header.name()).append(": ").append(header.value()).append("\r\n");
      }
    }
    head.append("content-length: ").append(body.length()).append("\r\n\r\n");
    ByteArrayOutputStream message = new ByteArrayOutputStream(head.length() + body.length());
    message.writeBytes(head.toString().getBytes(StandardCharsets.ISO_8859_1));
    message.writeBytes(body.unwrap());
    message.writeTo(output);
  }

  private static boolean hasBody(String method, int status) {
    return !method.equals("HEAD")
        && status != HttpStatus.SC_NO_CONTENT
        && status != HttpStatus.SC_NOT_MODIFIED;
  }

  private static List<HttpHeader> listHeaders(HttpMessage head) {
    return Arrays.stream(head.getHeaders())
        .map(header -> new HttpHeader(header.getName().toLowerCase(Locale.ROOT), header.getValue()))
        .toList();
  }
}
