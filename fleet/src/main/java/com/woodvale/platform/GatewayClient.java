package com.woodvale.platform;

import com.woodvale.util.Document;
import com.woodvale.util.Http;
import java.net.http.HttpRequest;

/** Calls the third-party gateway about the entity of a request. Thread-safe. */
public final class GatewayClient {
  private final String namespace;
  private final IdFormat idFormat;
  private final Discovery discovery;

  GatewayClient(String namespace, IdFormat idFormat, Discovery discovery) {
    this.namespace = namespace;
    this.idFormat = idFormat;
    this.discovery = discovery;
  }

  public Document post(String path, Document request) {
    return Http.send(buildRequest(path, request)).body();
  }

  public Document postIdempotent(String path, Document request, String idempotencyKey) {
    return Http.send(buildRequest(path, request).header("Idempotency-Key", idempotencyKey)).body();
  }

  private HttpRequest.Builder buildRequest(String path, Document request) {
    Document body =
        Document.of("reference", namespace + "-" + idFormat.formatId(request.getId()))
            .with("amount", request.getLong("amount"));
    return Http.buildPost(discovery.getGateway(request.getId()).toUri(path), body);
  }
}
