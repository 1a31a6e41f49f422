package io.raceproof.agent.http;

import io.raceproof.payload.protobuf.SchemaResolver;
import io.raceproof.protocol.clock.Baggage;
import io.raceproof.protocol.clock.CausalContext;
import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.gate.ReplayEnvironment;
import io.raceproof.protocol.http.EncodedHeaders;
import io.raceproof.protocol.http.W3cTraceIds;
import io.raceproof.redaction.EntryCredentials;
import io.raceproof.redaction.Redactor;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects the headers of one message. Not thread-safe. */
public final class HeaderCapture {
  private static final int OVERHEAD_BYTES = 128;
  private static final int BYTES_PER_HEADER = 48;
  private static final int TYPICAL_HEADER_COUNT = 6;

  /** The recorded headers, before redaction. */
  private final EncodedHeaders fields;

  private int wireBytes;
  private int fieldCount;
  private @Nullable String context;
  private @Nullable String relayedContext;
  private @Nullable String recordedEndpoint;

  private @Nullable String traceParent;
  private @Nullable String contentEncoding;
  private long contentLength = -1;
  private boolean chunked;
  private boolean bodiesAtCaller;
  private SchemaResolver detailResolver = SchemaResolver.NONE;

  public HeaderCapture() {
    this(TYPICAL_HEADER_COUNT);
  }

  private HeaderCapture(int headerCount) {
    fields = new EncodedHeaders(BYTES_PER_HEADER * headerCount);
  }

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
    } else if (hasName(name, ReplayEnvironment.ENDPOINT_HEADER_NAME)) {
      recordedEndpoint = value;
    } else if (hasName(name, Baggage.HEADER_NAME)) {
      addBaggage(name, value);
    } else {
      addField(name, value);
    }
  }

  /** See {@link ReplayEnvironment#ENDPOINT_HEADER_NAME}. */
  @Nullable String getRecordedEndpoint() {
    return recordedEndpoint;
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
    fieldCount++;
    wireBytes += name.length() + value.length() + ": \r\n".length();
    if (hasName(name, W3cTraceIds.HEADER_NAME)) {
      traceParent = traceParent == null ? value : traceParent;
    } else if (!isOmitted(name)) {
      if (contentEncoding == null && hasName(name, "content-encoding")) {
        contentEncoding = value;
      }
      fields.addField(name, value);
    }
  }

  private static boolean isOmitted(String name) {
    return switch (name.length()) {
      case 2 -> hasName(name, "te");
      case 4 -> hasName(name, "date");
      case 6 -> hasName(name, "expect");
      case 7 -> hasName(name, "upgrade");
      case 10 ->
          hasName(name, "connection") || hasName(name, "keep-alive") || hasName(name, "tracestate");
      case 14 -> hasName(name, "http2-settings");
      default -> false;
    };
  }

  /** Adds a recorded header unless one of the same name, given as {@code lowerName}, is present. */
  public void addIfAbsent(String lowerName, String value) {
    if (findValue(lowerName) == null) {
      add(lowerName, value);
    }
  }

  private @Nullable String findValue(String lowerName) {
    for (ByteReader reader = fields.readFields(); reader.remaining() > 0; ) {
      if (reader.readString().equals(lowerName)) {
        return reader.readString();
      }
      reader.skipBytes(reader.readVarInt());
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
    HeaderCapture capture = new HeaderCapture(Math.min(headers.size(), 2 * TYPICAL_HEADER_COUNT));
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
  EncodedHeaders redactHeaders(Redactor redactor, EntryCredentials.@Nullable Source source) {
    return redactor.redactHeaders(fields, detailResolver, source);
  }

  int estimateBytes() {
    return OVERHEAD_BYTES
        + fields.getCapacityBytes()
        + measureText(context)
        + measureText(relayedContext)
        + measureText(traceParent)
        + measureText(contentEncoding);
  }

  private static int measureText(@Nullable String text) {
    return text == null ? 0 : BYTES_PER_HEADER + text.length();
  }

  @Nullable String getTraceParent() {
    return traceParent;
  }

  @Nullable String getContentEncoding() {
    return contentEncoding;
  }

  /** Returns the size in HTTP/1.1, without the headers of the body's framing and of the agent. */
  int getWireBytes() {
    return wireBytes;
  }

  /** Counts the same headers as {@link #getWireBytes}. */
  int getFieldCount() {
    return fieldCount;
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
