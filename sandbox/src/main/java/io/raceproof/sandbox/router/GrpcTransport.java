package io.raceproof.sandbox.router;

import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.raceproof.payload.format.Compression;
import io.raceproof.payload.protobuf.GrpcMapping;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.gate.ReplayEnvironment;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.HttpHeader;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.http.RecordedResponse;
import io.raceproof.sandbox.router.Http2Connection.Message;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Converts between unary gRPC calls on the wire and their {@link GrpcMapping}. Stateless. */
final class GrpcTransport {
  private static final Logger LOGGER = LoggerFactory.getLogger(GrpcTransport.class);

  /** A compression flag and a 32-bit length precede each message. */
  private static final int FRAME_HEADER_BYTES = 5;

  private static final HttpHeader CONTENT_TYPE = new HttpHeader("content-type", "application/grpc");
  private static final HttpHeader MARKER = new HttpHeader(GrpcMapping.SCHEMA_HEADER, "");

  private GrpcTransport() {}

  /** Sends {@code request} over {@code socket} and waits, without a timeout, for the response. */
  static RecordedResponse sendRequest(Socket socket, RecordedRequest request) throws IOException {
    Http2Connection connection =
        new Http2Connection(
            socket.getInputStream(), socket.getOutputStream(), Http2FrameCodecBuilder.forClient());
    Message message = new Message(connection.openStream());
    Collections.addAll(
        message.headers(),
        new HttpHeader(":method", "POST"),
        new HttpHeader(":scheme", "http"),
        new HttpHeader(":authority", "localhost:" + socket.getPort()),
        new HttpHeader(":path", request.uri()),
        new HttpHeader("te", "trailers"),
        CONTENT_TYPE);
    message.headers().addAll(selectMetadata(request.headers()));
    writeFrame(request.body().content(), message);
    connection.writeMessage(message);
    return decodeResponse(connection.readMessage());
  }

  /** Answers the calls of one connection, each on its own thread, until the client closes it. */
  static void serveRequests(
      InputStream input,
      OutputStream output,
      Destination destination,
      CallHandler handler,
      Executor threads)
      throws IOException {
    Http2Connection connection =
        new Http2Connection(input, output, Http2FrameCodecBuilder.forServer());
    while (true) {
      Message request = connection.readMessage();
      threads.execute(
          () -> {
            try {
              connection.writeMessage(answerCall(request, destination, handler));
            } catch (IOException e) {
              LOGGER.debug("a gRPC connection ended", e);
            }
          });
    }
  }

  /** A failed call keeps its connection, since the channel would reconnect on a real timer. */
  private static Message answerCall(Message request, Destination destination, CallHandler handler) {
    Message reply = new Message(request.stream());
    Collections.addAll(reply.headers(), new HttpHeader(":status", "200"), CONTENT_TYPE);
    int failureCode = GrpcMapping.UNAVAILABLE;
    try {
      RecordedResponse response =
          handler
              .handleCall(destination, decodeRequest(request))
              .join()
              .orElseThrow(() -> new IOException("the replay failed the call"));
      if (GrpcMapping.isGrpc(response.headers())) {
        encodeResponse(response, reply);
        return reply;
      } else if (response.status() == ReplayEnvironment.TIMEOUT_STATUS) {
        failureCode = GrpcMapping.DEADLINE_EXCEEDED;
      }
    } catch (IOException e) {
      LOGGER.debug("a gRPC call failed", e);
    }
    reply.headers().add(new HttpHeader(GrpcMapping.STATUS_HEADER, Integer.toString(failureCode)));
    return reply;
  }

  private static RecordedRequest decodeRequest(Message message) throws IOException {
    List<HttpHeader> headers = new ArrayList<>(selectMetadata(message.headers()));
    headers.add(MARKER);
    String path = HttpHeader.findValue(message.headers(), ":path").orElse("/");
    return new RecordedRequest("POST", path, headers, readFrame(message));
  }

  private static RecordedResponse decodeResponse(Message message) throws IOException {
    boolean trailersOnly = message.trailers().isEmpty();
    List<HttpHeader> headers =
        new ArrayList<>(trailersOnly ? List.of() : selectMetadata(message.headers()));
    for (HttpHeader trailer :
        selectMetadata(trailersOnly ? message.headers() : message.trailers())) {
      String prefix = isStatusHeader(trailer) ? "" : GrpcMapping.TRAILER_PREFIX;
      headers.add(new HttpHeader(prefix + trailer.name(), trailer.value()));
    }
    headers.add(MARKER);
    int code =
        HttpHeader.findValue(headers, GrpcMapping.STATUS_HEADER)
            .filter(text -> text.matches("\\d{1,9}"))
            .map(Integer::parseInt)
            .orElse(GrpcMapping.UNKNOWN);
    return new RecordedResponse(GrpcMapping.toHttpStatus(code), headers, readFrame(message));
  }

  private static void encodeResponse(RecordedResponse response, Message message) {
    for (HttpHeader header : selectMetadata(response.headers())) {
      if (header.name().startsWith(GrpcMapping.TRAILER_PREFIX)) {
        String name = header.name().substring(GrpcMapping.TRAILER_PREFIX.length());
        message.trailers().add(new HttpHeader(name, header.value()));
      } else {
        (isStatusHeader(header) ? message.trailers() : message.headers()).add(header);
      }
    }
    if (response.status() == 200 || !response.body().content().isEmpty()) {
      writeFrame(response.body().content(), message);
    }
  }

  private static boolean isStatusHeader(HttpHeader header) {
    return header.name().equals(GrpcMapping.STATUS_HEADER)
        || header.name().equals(GrpcMapping.MESSAGE_HEADER);
  }

  private static List<HttpHeader> selectMetadata(List<HttpHeader> headers) {
    return headers.stream()
        .filter(header -> !GrpcMapping.isTransportHeader(header.name()))
        .toList();
  }

  private static HttpBody readFrame(Message message) throws IOException {
    byte[] frame = message.body().toByteArray();
    if (frame.length <= FRAME_HEADER_BYTES) {
      return HttpBody.of(Bytes.EMPTY);
    }
    byte[] content =
        frame[0] == 0
            ? Arrays.copyOfRange(frame, FRAME_HEADER_BYTES, frame.length)
            : Compression.GZIP.decompressBytes(frame, FRAME_HEADER_BYTES, frame.length);
    if (content == null) {
      throw new IOException(
          "a gRPC message is not gzip of at most " + Compression.MAX_DECOMPRESSED_BYTES + " bytes");
    }
    return HttpBody.of(Bytes.wrap(content));
  }

  private static void writeFrame(Bytes content, Message message) {
    message
        .body()
        .writeBytes(ByteBuffer.allocate(FRAME_HEADER_BYTES).putInt(1, content.length()).array());
    message.body().writeBytes(content.unwrap());
  }
}
