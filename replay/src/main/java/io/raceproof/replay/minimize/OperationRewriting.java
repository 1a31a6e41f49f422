package io.raceproof.replay.minimize;

import io.raceproof.payload.format.Compression;
import io.raceproof.payload.protobuf.GrpcMapping;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.HttpHeader;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.http.RecordedResponse;
import io.raceproof.stores.api.StoreDrivers;
import io.raceproof.stores.api.ValueRewriter;
import java.util.List;
import java.util.Set;

/** Decodes an operation of any protocol, and passes every part of it to a rewriter. */
public final class OperationRewriting {
  private static final Set<String> PROTOCOL_HEADERS =
      Set.of(
          "host",
          "accept",
          "accept-encoding",
          "content-type",
          "content-encoding",
          "cache-control",
          "vary",
          GrpcMapping.SCHEMA_HEADER);

  private OperationRewriting() {}

  public static Operation rewriteOperation(
      Event event, ValueRewriter requests, ValueRewriter responses) {
    Operation operation = event.operation();
    if (operation.protocol() != Protocol.HTTP && operation.protocol() != Protocol.GRPC) {
      return StoreDrivers.findDriver(operation.protocol())
          .map(driver -> driver.rewriteOperation(event, requests, responses))
          .orElse(operation);
    }
    return operation.withContent(
        rewriteRequest(RecordedRequest.decode(operation.request()), requests),
        operation.response().isEmpty()
            ? Bytes.EMPTY
            : rewriteResponse(RecordedResponse.decode(operation.response()), responses),
        operation.seedHints());
  }

  private static Bytes rewriteRequest(RecordedRequest request, ValueRewriter rewriter) {
    rewriter.visitSyntax(request.method());
    return new RecordedRequest(
            request.method(),
            rewriteUri(request, rewriter),
            request.headers().stream().map(header -> rewriteHeader(header, rewriter)).toList(),
            rewriteBody(request.headers(), request.body(), rewriter))
        .encode();
  }

  private static String rewriteUri(RecordedRequest request, ValueRewriter rewriter) {
    String path = rewriter.rewriteText("path", request.getPath());
    int queryIndex = request.uri().indexOf('?') + 1;
    return queryIndex == 0
        ? path
        : path + "?" + rewriter.rewriteText("query", request.uri().substring(queryIndex));
  }

  private static Bytes rewriteResponse(RecordedResponse response, ValueRewriter rewriter) {
    rewriter.visitSyntax(Integer.toString(response.status()));
    return new RecordedResponse(
            response.status(),
            response.headers().stream().map(header -> rewriteHeader(header, rewriter)).toList(),
            rewriteBody(response.headers(), response.body(), rewriter))
        .encode();
  }

  private static HttpHeader rewriteHeader(HttpHeader header, ValueRewriter rewriter) {
    if (PROTOCOL_HEADERS.contains(header.name())) {
      rewriter.visitSyntax(header.name() + ": " + header.value());
      return header;
    }
    return new HttpHeader(header.name(), rewriter.rewriteText(header.name(), header.value()));
  }

  /** Unlike gzip, deflate is not recognizable without its header. */
  private static HttpBody rewriteBody(
      List<HttpHeader> headers, HttpBody body, ValueRewriter rewriter) {
    Bytes content = body.content();
    byte[] inflated =
        HttpHeader.findValue(headers, "content-encoding").orElse("").equalsIgnoreCase("deflate")
            ? Compression.DEFLATE.decompressBytes(content.unwrap(), 0, content.length())
            : null;
    Bytes rewritten =
        rewriter.rewriteValue("body", inflated == null ? content : Bytes.wrap(inflated));
    return new HttpBody(
        body.capture(),
        inflated == null
            ? rewritten
            : Bytes.wrap(Compression.DEFLATE.compressBytes(rewritten.unwrap())));
  }
}
