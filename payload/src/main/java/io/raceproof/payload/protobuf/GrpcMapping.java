package io.raceproof.payload.protobuf;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.HttpHeader;
import java.util.List;
import java.util.Set;

/**
 * How a unary gRPC call is stored as an HTTP exchange: {@code POST /package.Service/Method}, with
 * each unframed, uncompressed message as a body, and the HTTP equivalent of its status.
 */
public final class GrpcMapping {
  /** Marks a request or response as gRPC. Its value is the body's {@link MessageSchema}. */
  public static final String SCHEMA_HEADER = "raceproof-grpc";

  public static final String STATUS_HEADER = "grpc-status";

  /** The status's percent-encoded description. */
  public static final String MESSAGE_HEADER = "grpc-message";

  /** Precedes the name of each other trailer. */
  public static final String TRAILER_PREFIX = "trailer:";

  public static final int UNKNOWN = 2;
  public static final int DEADLINE_EXCEEDED = 4;
  public static final int UNAVAILABLE = 14;

  /** Indexed by status code, as {@code google.rpc.Code} defines them. */
  private static final int[] HTTP_STATUSES = {
    200, 499, 500, 400, 504, 404, 409, 403, 429, 400, 409, 400, 501, 500, 503, 500, 401
  };

  /** The headers that describe one hop's framing and compression. */
  private static final Set<String> TRANSPORT_HEADERS =
      Set.of(
          "content-type",
          "content-length",
          "content-encoding",
          "accept-encoding",
          "te",
          "grpc-encoding",
          "grpc-accept-encoding",
          SCHEMA_HEADER);

  private GrpcMapping() {}

  public static int toHttpStatus(int code) {
    return HTTP_STATUSES[code >= 0 && code < HTTP_STATUSES.length ? code : UNKNOWN];
  }

  public static boolean isTransportHeader(String name) {
    return name.startsWith(":") || TRANSPORT_HEADERS.contains(name);
  }

  public static boolean isGrpc(List<HttpHeader> headers) {
    return HttpHeader.findValue(headers, SCHEMA_HEADER).isPresent();
  }

  /** Returns the content of {@code body}, as JSON if {@code headers} mark it as a gRPC message. */
  public static Bytes decodeBody(List<HttpHeader> headers, HttpBody body) {
    return HttpHeader.findValue(headers, SCHEMA_HEADER)
        .filter(
            schema ->
                body.capture() == HttpBody.Capture.COMPLETE
                    && !(schema.isEmpty() && body.content().isEmpty()))
        .map(schema -> ProtobufJson.convertToJson(body.content(), MessageSchema.parse(schema)))
        .orElse(body.content());
  }
}
