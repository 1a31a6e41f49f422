package io.raceproof.agent.http;

import io.raceproof.agent.redact.EntryCredentials;
import io.raceproof.agent.redact.Redactor;
import io.raceproof.protocol.clock.CausalContext;
import io.raceproof.protocol.http.HttpHeader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Collects the headers of one message. Not thread-safe. */
public final class HeaderCapture {
  private static final int BYTES_PER_HEADER = 96;

  /** Names alternate with their values. */
  private String[] fields = new String[16];

  private int fieldCount;
  private int sizeBytes;
  private @Nullable String context;

  private long contentLength = -1;
  private boolean chunked;
  private boolean bodiesAtCaller;

  /** Adds a header. Those of the transport and of tracing are interpreted, but not recorded. */
  public void add(String name, String value) {
    if (hasName(name, CausalContext.HEADER_NAME)) {
      context = value;
    } else if (hasName(name, "content-length")) {
      contentLength = parseLength(value);
    } else if (hasName(name, "transfer-encoding")) {
      chunked = true;
    } else if (hasName(name, ServerExchange.BODIES_HEADER_NAME)) {
      bodiesAtCaller = true;
    } else {
      if (fieldCount == fields.length) {
        fields = Arrays.copyOf(fields, 2 * fieldCount);
      }
      fields[fieldCount++] = name;
      fields[fieldCount++] = value;
      sizeBytes += BYTES_PER_HEADER + value.length();
    }
  }

  /** Setting bit 5 lowers the case of a letter, and keeps a dash. */
  private static boolean hasName(String name, String lowerName) {
    if (name.length() != lowerName.length()) {
      return false;
    }
    for (int index = 0; index < name.length(); index++) {
      if ((name.charAt(index) | 0x20) != lowerName.charAt(index)) {
        return false;
      }
    }
    return true;
  }

  public static HeaderCapture of(Map<String, List<String>> headers) {
    HeaderCapture capture = new HeaderCapture();
    for (Map.Entry<String, List<String>> header : headers.entrySet()) {
      String name = header.getKey();
      List<String> values = header.getValue();
      // HttpURLConnection lists the status line under a null name.
      for (int index = 0; name != null && index < values.size(); index++) {
        capture.add(name, Objects.requireNonNullElse(values.get(index), ""));
      }
    }
    return capture;
  }

  /**
   * Returns the headers to record.
   *
   * @param source if not null, {@code redactor} then replaces their credentials everywhere
   */
  List<HttpHeader> redactHeaders(Redactor redactor, EntryCredentials.@Nullable Source source) {
    List<HttpHeader> recorded = new ArrayList<>(fieldCount / 2);
    for (int index = 0; index < fieldCount; index += 2) {
      String name = fields[index].toLowerCase(Locale.ROOT);
      if (isRecorded(name)) {
        String value = fields[index + 1];
        String redacted = redactor.redactHeader(name, value);
        recorded.add(new HttpHeader(name, redacted));
        if (source != null && !redacted.equals(value)) {
          redactor.getCredentials().addHeader(value, redacted, source);
        }
      }
    }
    return recorded;
  }

  private static boolean isRecorded(String lowerName) {
    return switch (lowerName) {
      case "connection",
          "keep-alive",
          "upgrade",
          "http2-settings",
          "te",
          "expect",
          "date",
          "traceparent",
          "tracestate" ->
          false;
      default -> true;
    };
  }

  int estimateBytes() {
    return sizeBytes;
  }

  @Nullable String getContext() {
    return context;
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
