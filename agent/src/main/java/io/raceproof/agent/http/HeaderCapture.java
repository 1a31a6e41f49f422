package io.raceproof.agent.http;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.redact.EntryCredentials;
import io.raceproof.agent.redact.Redactor;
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
  private List<RedactedValue> credentialValues = List.of();
  private @Nullable String context;
  private @Nullable String contentEncoding;
  private long contentLength = -1;
  private boolean chunked;
  private boolean bodiesAtCaller;

  private record RedactedValue(String original, String redacted) {}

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
          credentialValues = credentialValues.isEmpty() ? new ArrayList<>(2) : credentialValues;
          credentialValues.add(new RedactedValue(value, redacted));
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

  /** Makes {@code redactor} replace these headers' credentials throughout its entry. */
  void addCredentialsTo(Redactor redactor, EntryCredentials.Source source) {
    for (RedactedValue value : credentialValues) {
      redactor.getCredentials().addHeader(value.original, value.redacted, source);
    }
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
