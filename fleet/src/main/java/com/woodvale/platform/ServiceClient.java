package com.woodvale.platform;

import com.woodvale.util.Address;
import com.woodvale.util.Document;
import com.woodvale.util.Http;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Calls the endpoints of one flow. Thread-safe. The request body's hash selects the instance. */
public final class ServiceClient {
  private final String namespace;
  private final Discovery discovery;

  ServiceClient(String namespace, Discovery discovery) {
    this.namespace = namespace;
    this.discovery = discovery;
  }

  public Document call(Role role, String operation, Document request) {
    return Http.send(buildRequest(discovery.getServiceIndex(role), operation, request)).body();
  }

  /** Returns empty after {@code timeout}. The callee may still be running then. */
  public Optional<Document> callWithTimeout(
      Role role, String operation, Document request, Duration timeout) {
    try {
      return Optional.of(
          Http.send(
                  buildRequest(discovery.getServiceIndex(role), operation, request)
                      .timeout(timeout))
              .body());
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof HttpTimeoutException) {
        return Optional.empty();
      }
      throw e;
    }
  }

  public CompletableFuture<Http.Response> callAsync(Role role, String operation, Document request) {
    return Http.sendAsync(buildRequest(discovery.getServiceIndex(role), operation, request));
  }

  /** Calls the peer whose index is the request's {@code peer} field. */
  public Document callPeer(String operation, Document request) {
    return Http.send(buildRequest(getPeerServiceIndex(request), operation, request)).body();
  }

  /** As {@link #call}, for high request rates. */
  public Document callWithUrlConnection(Role role, String operation, Document request) {
    String body = request.toString();
    return Http.postWithUrlConnection(
            buildUri(discovery.getServiceIndex(role), operation, body.hashCode()), body)
        .body();
  }

  /**
   * As {@link #callPeer}, for high request rates. The request's id selects the instance, so an
   * instance connects to about one instance of each peer.
   */
  public Document callPeerWithUrlConnection(String operation, Document request) {
    URI uri = buildUri(getPeerServiceIndex(request), operation, Long.hashCode(request.getId()));
    return Http.postWithUrlConnection(uri, request.toString()).body();
  }

  public String getPeerName(Document request) {
    return discovery.getServiceName(getPeerServiceIndex(request));
  }

  public int getServiceCount() {
    return discovery.getServiceCount();
  }

  int getPeerServiceIndex(Document request) {
    return Math.floorMod(
        discovery.getServiceIndex(Role.PEER) + request.getLong("peer"),
        discovery.getServiceCount());
  }

  private HttpRequest.Builder buildRequest(int serviceIndex, String operation, Document request) {
    return Http.buildPost(
        buildUri(serviceIndex, operation, request.toString().hashCode()), request);
  }

  private URI buildUri(int serviceIndex, String operation, int requestHash) {
    Address instance = discovery.selectInstance(serviceIndex, requestHash);
    return instance.toUri(formatPath(discovery.getServiceName(serviceIndex), namespace, operation));
  }

  public static String formatPath(String serviceName, String namespace, String operation) {
    return "/" + serviceName + "/" + namespace + "/" + operation;
  }
}
