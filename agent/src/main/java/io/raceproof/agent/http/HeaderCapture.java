package io.raceproof.agent.http;

import io.raceproof.payload.protobuf.SchemaResolver;
import io.raceproof.protocol.clock.Baggage;
import io.raceproof.protocol.clock.CausalContext;
import io.raceproof.protocol.http.HttpHeader;
import io.raceproof.redaction.EntryCredentials;
import io.raceproof.redaction.HeaderName;
import io.raceproof.redaction.Redactor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects the headers of one message. Not thread-safe. */
public final class HeaderCapture {
  private static final int BYTES_PER_HEADER = 96;
  private static final int TYPICAL_HEADER_COUNT = 8;
  private static final String[] NO_FIELDS = {};

  /** Names alternate with their values. */
  private String[] fields = NO_FIELDS;

  private int fieldCount;
  private int sizeBytes;
  private int wireBytes;
  private @Nullable String context;
  private @Nullable String relayedContext;

  private long contentLength = -1;
  private boolean chunked;
  private boolean bodiesAtCaller;
  private SchemaResolver detailResolver = SchemaResolver.NONE;

  /** {@code resolver} finds the types of a gRPC status's details. */
  public void setDetailResolver(SchemaResolver resolver) {
    detailResolver = resolver;
  }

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
    } else if (hasName(name, Baggage.HEADER_NAME)) {
      addBaggage(name, value);
    } else {
      addField(name, value);
    }
  }

  private void addBaggage(String name, String value) {
    String carried = Baggage.findContext(value);
    relayedContext = carried == null ? relayedContext : carried;
    String others = Baggage.removeContext(value);
    if (others != null) {
      addField(name, others);
    }
  }

  private void addField(String name, String value) {
    if (fieldCount == fields.length) {
      fields = Arrays.copyOf(fields, 2 * Math.max(TYPICAL_HEADER_COUNT, fieldCount));
    }
    fields[fieldCount++] = name;
    fields[fieldCount++] = value;
    wireBytes += name.length() + value.length() + ": \r\n".length();
    sizeBytes += BYTES_PER_HEADER + value.length();
  }

  /** Adds a header unless one of the same name, given as {@code lowerName}, is present. */
  public void addIfAbsent(String lowerName, String value) {
    if (findValue(lowerName) == null) {
      add(lowerName, value);
    }
  }

  @Nullable String findValue(String lowerName) {
    for (int index = 0; index < fieldCount; index += 2) {
      if (hasName(fields[index], lowerName)) {
        return fields[index + 1];
      }
    }
    return null;
  }

  /** Whether a signature, such as that of AWS or RFC 9421, lists the header {@code lowerName}. */
  boolean isSigned(String lowerName) {
    return Stream.of("authorization", "signature", "signature-input")
        .map(this::findValue)
        .anyMatch(value -> value != null && value.contains(lowerName));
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
    headers.forEach(capture::addValues);
    return capture;
  }

  /** HttpURLConnection lists the status line under a null name. */
  private void addValues(@Nullable String name, List<String> values) {
    for (int index = 0, count = values.size(); name != null && index < count; index++) {
      add(name, Objects.requireNonNullElse(values.get(index), ""));
    }
  }

  /**
   * Returns the headers to record.
   *
   * @param source if not null, {@code redactor} then replaces their credentials everywhere
   */
  List<HttpHeader> redactHeaders(Redactor redactor, EntryCredentials.@Nullable Source source) {
    List<HttpHeader> recorded = listRecordedHeaders();
    for (int index = 0; index < recorded.size(); index++) {
      HttpHeader header = recorded.get(index);
      String redacted = redactor.redactHeader(header.name(), header.value(), detailResolver);
      if (!redacted.equals(header.value())) {
        recorded.set(index, new HttpHeader(header.name(), redacted));
        if (source != null) {
          redactor.getCredentials().addHeader(header.value(), redacted, source);
        }
      }
    }
    return recorded;
  }

  private List<HttpHeader> listRecordedHeaders() {
    List<HttpHeader> recorded = new ArrayList<>();
    for (int index = 0; index < fieldCount; index += 2) {
      String name = HeaderName.of(fields[index]).lowerCase();
      if (isRecorded(name)) {
        recorded.add(new HttpHeader(name, fields[index + 1]));
      }
    }
    return recorded;
  }

  private static boolean isRecorded(String lowerName) {
    return switch (lowerName) {
      case CausalContext.HEADER_NAME,
          ServerExchange.BODIES_HEADER_NAME,
          "content-length",
          "transfer-encoding",
          "connection",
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

  /** Returns the size in HTTP/1.1, without the headers of the body's framing and of the agent. */
  int getWireBytes() {
    return wireBytes;
  }

  @Nullable String getContext() {
    return context;
  }

  /** Returns the context in the baggage, which any number of unwatched hops may have forwarded. */
  @Nullable String getRelayedContext() {
    return relayedContext;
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
