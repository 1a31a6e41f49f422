package io.raceproof.agent.http;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.http.EncodedHeaders;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.RecordedRequest;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP request without its body.
 *
 * @param target the {@code host:port} of a call, or the {@code :port} of an entry
 * @param uri the raw path and query, before redaction
 */
public record RequestHead(String target, String method, String uri, HeaderCapture headers) {
  private static final long EXCHANGE_OVERHEAD_BYTES = 512;
  private static final EndpointTree ENDPOINTS = new EndpointTree();

  /** Describes a call to the absolute URI {@code url}. */
  public static RequestHead forCall(String method, URI url, HeaderCapture headers) {
    int defaultPort = "https".equalsIgnoreCase(url.getScheme()) ? 443 : 80;
    return new RequestHead(
        formatTarget(url.getRawAuthority(), defaultPort),
        method,
        formatUri(url.getRawPath(), url.getRawQuery()),
        headers);
  }

  /** Returns the {@code host:port} of a URI's {@code authority}. */
  public static String formatTarget(String authority, int defaultPort) {
    String address = authority.substring(authority.indexOf('@') + 1);
    boolean hasPort = address.lastIndexOf(':') > address.lastIndexOf(']');
    return hasPort ? address : address + ":" + defaultPort;
  }

  public static String formatUri(String path, @Nullable String query) {
    String absolutePath = path.isEmpty() ? "/" : path;
    return query == null ? absolutePath : absolutePath + "?" + query;
  }

  /** Returns the method and the path with its ids generalized. */
  String inferEndpoint(String routePrefix) {
    String recorded = headers.getRecordedEndpoint();
    return recorded != null && AgentRuntime.getBackend().isReplay()
        ? recorded
        : method + " " + ENDPOINTS.generalizePath(getPath(), routePrefix);
  }

  String getPath() {
    int queryIndex = uri.indexOf('?');
    return queryIndex < 0 ? uri : uri.substring(0, queryIndex);
  }

  Bytes encodeRequest(String redactedUri, EncodedHeaders redactedHeaders, HttpBody body) {
    return RecordedRequest.encodeParts(method, redactedUri, redactedHeaders, body);
  }

  /** Estimates the memory of an exchange with this request, without its bodies. */
  long estimateExchangeBytes(@Nullable HeaderCapture responseHeaders) {
    return EXCHANGE_OVERHEAD_BYTES
        + uri.length()
        + headers.estimateBytes()
        + (responseHeaders == null ? 0 : responseHeaders.estimateBytes());
  }

  boolean allowsResponseBody(int status) {
    return status != 204 && status != 304 && !method.equals("HEAD");
  }
}
