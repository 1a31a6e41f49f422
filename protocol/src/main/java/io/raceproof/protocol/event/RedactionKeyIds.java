package io.raceproof.protocol.event;

import io.raceproof.protocol.codec.Bytes;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Names, at the end of an entry's hints, the redaction key of its process. One value has different
 * tokens under two keys, so their events cannot be compared.
 *
 * <pre>other hints | key id (int32) | marker (int64)</pre>
 */
public final class RedactionKeyIds {
  /** The entry has no token, or its agent is of an earlier release. */
  public static final int NONE = 0;

  private static final long MARKER = 0xff7ed4c7fe6b3e1dL;
  private static final int FOOTER_BYTES = Integer.BYTES + Long.BYTES;

  private RedactionKeyIds() {}

  /** Returns {@code event} itself unless it is an entry. */
  public static Event addId(Event event, int keyId) {
    if (keyId == NONE || event.kind() != EventKind.ENTRY) {
      return event;
    }
    byte[] hints = event.operation().seedHints().unwrap();
    ByteBuffer extended =
        ByteBuffer.allocate(hints.length + FOOTER_BYTES).put(hints).putInt(keyId).putLong(MARKER);
    return replaceHints(event, Bytes.wrap(extended.array()));
  }

  public static int getId(Event event) {
    Bytes hints = event.operation().seedHints();
    return event.kind() == EventKind.ENTRY && hasFooter(hints)
        ? ByteBuffer.wrap(hints.unwrap()).getInt(hints.length() - FOOTER_BYTES)
        : NONE;
  }

  public static Trace removeIds(Trace trace) {
    return new Trace(
        trace.traceId(),
        trace.events().stream()
            .map(
                event ->
                    getId(event) == NONE
                        ? event
                        : replaceHints(event, removeId(event.operation().seedHints())))
            .toList());
  }

  /** Returns the other hints. */
  public static Bytes removeId(Bytes hints) {
    return hasFooter(hints)
        ? Bytes.wrap(Arrays.copyOf(hints.unwrap(), hints.length() - FOOTER_BYTES))
        : hints;
  }

  private static boolean hasFooter(Bytes hints) {
    return hints.length() >= FOOTER_BYTES
        && ByteBuffer.wrap(hints.unwrap()).getLong(hints.length() - Long.BYTES) == MARKER;
  }

  private static Event replaceHints(Event event, Bytes hints) {
    Operation operation = event.operation();
    return event.withOperation(
        operation.withContent(operation.request(), operation.response(), hints));
  }
}
