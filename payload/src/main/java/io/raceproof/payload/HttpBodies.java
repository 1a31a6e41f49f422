package io.raceproof.payload;

import io.raceproof.payload.protobuf.GrpcMapping;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.http.RecordedResponse;

/** The content of HTTP bodies to compare and display, which for a gRPC message is JSON. */
public final class HttpBodies {
  private HttpBodies() {}

  public static Bytes decodeBody(RecordedRequest request) {
    return GrpcMapping.decodeBody(request.headers(), request.body());
  }

  public static Bytes decodeBody(RecordedResponse response) {
    return GrpcMapping.decodeBody(response.headers(), response.body());
  }
}
