package com.woodvale.platform;

import com.woodvale.util.Address;
import com.woodvale.util.Document;
import com.woodvale.util.Http;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Calls the endpoints of one flow. Thread-safe. The request body's hash selects the instance. */
public final class ServiceClient {
  /** Starts the names of an item's fields in a checkout's requests and responses. */
  public static final String ITEM_PREFIX = "item_";

  public static final String OPTIONAL_ITEM_FIELD = "optional";

  private final String namespace;
  private final Traits traits;
  private final Discovery discovery;

  public ServiceClient(String namespace, Traits traits, Discovery discovery) {
    this.namespace = namespace;
    this.traits = traits;
    this.discovery = discovery;
  }

  public Document call(Role role, String operation, Document request) {
    return sendRequest(buildRequest(discovery.getServiceIndex(role), operation, request));
  }

  /** Returns empty after {@code timeout}. The callee may still be running then. */
  public Optional<Document> callWithTimeout(
      Role role, String operation, Document request, Duration timeout) {
    try {
      return Optional.of(
          sendRequest(
              buildRequest(discovery.getServiceIndex(role), operation, request).timeout(timeout)));
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof HttpTimeoutException) {
        return Optional.empty();
      }
      throw e;
    }
  }

  public CompletableFuture<Http.Response> callAsync(Role role, String operation, Document request) {
    return Http.sendAsync(buildRequest(discovery.getServiceIndex(role), operation, request))
        .thenApply(
            response ->
                new Http.Response(response.status(), traits.decodeMessage(response.body())));
  }

  /** Calls the peer whose index is the request's {@code peer} field. */
  public Document callPeer(String operation, Document request) {
    return sendRequest(
        Http.buildPost(
            buildPeerUri(operation, request, request.toString().hashCode()),
            traits.encodeMessage(request)));
  }

  /** As {@link #call}, for high request rates. */
  public Document callWithUrlConnection(Role role, String operation, Document request) {
    String body = traits.encodeMessage(request).toString();
    return postBody(buildUri(discovery.getServiceIndex(role), operation, body.hashCode()), body);
  }

  /**
   * As {@link #callPeer}, for high request rates. The request's id selects the instance, so an
   * instance connects to about one instance of each peer.
   */
  public Document callPeerWithUrlConnection(String operation, Document request) {
    URI uri = buildPeerUri(operation, request, Long.hashCode(request.getId()));
    return postBody(uri, traits.encodeMessage(request).toString());
  }

  /** Adds an item to {@code checkout}, for which one of its steps makes this flow's call. */
  public Document addItem(Document checkout, Role role, String operation, Document request) {
    return checkout
        .with("department", namespace)
        .with("tier", role.name())
        .with("action", operation)
        .withPrefixed(ITEM_PREFIX, traits.encodeMessage(request));
  }

  /**
   * Makes the call of the item in {@code checkout}. The result is refused if a required item is.
   */
  public Document callItem(Document checkout) {
    ServiceClient client = discovery.getClient(checkout.getText("department"));
    Document reply =
        client.call(
            Role.valueOf(checkout.getText("tier")),
            checkout.getText("action"),
            client.getItem(checkout));
    return (reply.isAccepted() || checkout.getLong(OPTIONAL_ITEM_FIELD) == 1
            ? Document.EMPTY
            : Document.refuse("item refused"))
        .withPrefixed(ITEM_PREFIX, client.traits.encodeMessage(reply));
  }

  /** Returns this flow's request or reply in a checkout's request or response. */
  public Document getItem(Document checkout) {
    return traits.decodeMessage(checkout.selectPrefixed(ITEM_PREFIX));
  }

  public String getPeerName(Document request) {
    return discovery.getServiceName(getPeerServiceIndex(request));
  }

  public int getServiceCount() {
    return discovery.getServiceCount();
  }

  public Optional<CellLayout> findCells() {
    return discovery.findCells();
  }

  /** Returns the value of {@code peer} that addresses a service. */
  public int getPeerIndex(int serviceIndex) {
    return Math.floorMod(serviceIndex - discovery.getServiceIndex(Role.PEER), getServiceCount());
  }

  /** Returns the host of the request's peer, if the request is bound to a cell. */
  Optional<Integer> findPeerHostIndex(Document request) {
    return findCells()
        .filter(cells -> request.hasNumber(CellLayout.HOME_FIELD))
        .map(
            cells ->
                cells.getHostIndex(
                    cells.getCellIndex(request.getLong(CellLayout.HOME_FIELD)),
                    getPeerServiceIndex(request)));
  }

  int getPeerServiceIndex(Document request) {
    return Math.floorMod(
        discovery.getServiceIndex(Role.PEER) + request.getLong("peer"),
        discovery.getServiceCount());
  }

  private Document sendRequest(HttpRequest.Builder request) {
    return traits.decodeMessage(Http.send(request).body());
  }

  private Document postBody(URI uri, String body) {
    return traits.decodeMessage(Http.postWithUrlConnection(uri, body, Map.of()).body());
  }

  private HttpRequest.Builder buildRequest(int serviceIndex, String operation, Document request) {
    return Http.buildPost(
        buildUri(serviceIndex, operation, request.toString().hashCode()),
        traits.encodeMessage(request));
  }

  private URI buildPeerUri(String operation, Document request, int requestHash) {
    int serviceIndex = getPeerServiceIndex(request);
    return findPeerHostIndex(request)
        .map(
            hostIndex ->
                formatUri(
                    discovery.selectInstanceOnHost(serviceIndex, hostIndex, requestHash),
                    serviceIndex,
                    operation))
        .orElseGet(() -> buildUri(serviceIndex, operation, requestHash));
  }

  private URI buildUri(int serviceIndex, String operation, int requestHash) {
    return formatUri(discovery.selectInstance(serviceIndex, requestHash), serviceIndex, operation);
  }

  private URI formatUri(Address instance, int serviceIndex, String operation) {
    return instance.toUri(
        formatPath(
            discovery.getServiceName(serviceIndex), namespace, traits.naming().rename(operation)));
  }

  public static String formatPath(String serviceName, String namespace, String operation) {
    return "/" + serviceName + "/" + namespace + "/" + operation;
  }
}
