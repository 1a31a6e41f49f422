package io.raceproof.agent.http;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.redact.Redactor;
import io.raceproof.agent.redact.RequestCredentials;
import io.raceproof.protocol.clock.CausalContext;
import io.raceproof.protocol.http.HttpHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Collects the redacted headers of one message. Not thread-safe. */
public final class HeaderCapture {
  private final List<HttpHeader> recorded = new ArrayList<>(4);
  private @Nullable RequestCredentials credentials;
  private @Nullable String context;
  private @Nullable String contentEncoding;
  private long contentLength = -1;
  private boolean chunked;
  private boolean bodiesAtCaller;

  /** Adds a header. Those of the transport and of tracing are interpreted, but not recorded. */
  public void add(String name, String value) {
    String lowerName = name.toLowerCase(Locale.ROOT);
    switch (lowerName) {
      case CausalContext.HEADER_NAME -> context = value;
      case ServerExchange.BODIES_HEADER_NAME -> bodiesAtCaller = true;
      case "content-length" -> contentLength = parseLength(value);
      case "transfer-encoding" -> chunked = true;
      case "connection",
          "keep-alive",
          "upgrade",
          "http2-settings",
          "te",
          "expect",
          "date",
          "traceparent",
          "tracestate" -> {}
      default -> {
        if (lowerName.equals("content-encoding")) {
          contentEncoding = value;
        }
        String redacted = AgentRuntime.getRedactor().redactHeader(lowerName, value);
        recorded.add(new HttpHeader(lowerName, redacted));
        if (!redacted.equals(value)) {
          credentials = credentials == null ? new RequestCredentials() : credentials;
          credentials.addHeader(value, redacted);
        }
      }
    }
  }

  public static HeaderCapture of(Map<String, List<String>> headers) {
    HeaderCapture capture = new HeaderCapture();
    headers.forEach(
        (name, values) -> {
          // HttpURLConnection lists the status line under a null name.
          for (int index = 0; name != null && index < values.size(); index++) {
            capture.add(name, Objects.requireNonNullElse(values.get(index), ""));
          }
        });
    return capture;
  }

  /** Returns the redactor for the work of the request to {@code uri} that has these headers. */
  Redactor createRedactor(String uri) {
    if (credentials == null) {
      return AgentRuntime.getProcessRedactor();
    }
    credentials.removePathValues(uri.split("\\?", 2)[0]);
    return AgentRuntime.getProcessRedactor().withCredentials(credentials);
  }

  List<HttpHeader> getRecorded() {
    return recorded;
  }

  @Nullable String getContext() {
    return context;
  }

  @Nullable String getContentEncoding() {
    return contentEncoding;
  }

  /** Returns -1 if no length is declared. */
  long getContentLength() {
    return contentLength;
  }

  boolean isChunked() {
    return chunked;
  }

  boolean areBodiesAtCaller() {
    return bodiesAtCaller;
  }

  private static long parseLength(String value) {
    try {
      return Long.parseLong(value.strip());
    } catch (NumberFormatException malformed) {
      return -1;
    }
  }
}
