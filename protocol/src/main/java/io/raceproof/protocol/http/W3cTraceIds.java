package io.raceproof.protocol.http;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.RedactionKeyIds;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the trace id of a request's {@code traceparent} header in the hints of its entry, so that
 * two requests which differ only in that header still compare as equal.
 */
public final class W3cTraceIds {
  public static final String HEADER_NAME = "traceparent";

  private static final int ID_BYTES = 16;
  private static final int ID_OFFSET = "00-".length();

  /** A later version may append fields. An id of zeros is invalid. */
  private static final Pattern TRACEPARENT =
      Pattern.compile("(?!ff)[0-9a-f]{2}-(?!0{32})[0-9a-f]{32}-[0-9a-f]{16}-[0-9a-f]{2}(-.*)?");

  private W3cTraceIds() {}

  /** Returns no bytes if {@code traceparent} is absent or malformed. */
  public static Bytes encodeHint(@Nullable String traceparent) {
    return traceparent == null || !TRACEPARENT.matcher(traceparent).matches()
        ? Bytes.EMPTY
        : Bytes.wrap(HexFormat.of().parseHex(traceparent, ID_OFFSET, ID_OFFSET + 2 * ID_BYTES));
  }

  /** Returns the 32 hexadecimal digits of the id with which the HTTP {@code entry} arrived. */
  public static Optional<String> findId(Event entry) {
    Operation operation = entry.operation();
    Bytes hints = RedactionKeyIds.removeId(operation.seedHints());
    return operation.protocol() == Protocol.HTTP && hints.length() == ID_BYTES
        ? Optional.of(HexFormat.of().formatHex(hints.unwrap()))
        : Optional.empty();
  }
}
