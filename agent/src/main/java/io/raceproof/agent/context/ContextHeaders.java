package io.raceproof.agent.context;

import io.raceproof.protocol.batch.Gap;
import io.raceproof.protocol.clock.CausalContext;

/** Bounds the context header, because servers and proxies limit the size of all headers. */
public final class ContextHeaders {
  private static final int MAX_LENGTH = 1024;

  /** No context parses from it, so its receiver takes the sender's work for unordered. */
  private static final String OVERSIZED = "0";

  /** The default limit of Jetty and Tomcat. Operators raise it in powers of two. */
  private static final int MIN_HEAD_LIMIT_BYTES = 8192;

  /** Covers the status line, the agent's header names, and the headers that a server adds last. */
  private static final int HEAD_MARGIN_BYTES = 320;

  /** Tomcat, Apache's server and Python accept 100 fields, and other servers a multiple of that. */
  private static final int FIELD_LIMIT_STEP = 100;

  /** Covers the agent's fields, and those that a client or server adds last. */
  private static final int FIELD_MARGIN_COUNT = 10;

  private ContextHeaders() {}

  /**
   * Returns whether a header of {@code addedBytes} can join {@code fieldCount} other headers of
   * {@code headBytes} without crossing a likely limit of their size or number. Declares a gap if it
   * cannot.
   */
  public static boolean admitHeader(int addedBytes, int headBytes, int fieldCount) {
    Backend backend = AgentRuntime.getBackend();
    if (fitsHead(addedBytes, headBytes, fieldCount) || backend.isReplay()) {
      return true;
    }
    backend.reportLoss(Gap.Cause.OVERSIZED_EVENT);
    backend.countUnwatched(
        "agent",
        fitsFields(fieldCount)
            ? "context beside headers of almost " + estimateLimitBytes(headBytes) + " bytes"
            : "context beside almost a multiple of " + FIELD_LIMIT_STEP + " headers");
    return false;
  }

  /**
   * Whether {@code addedBytes} keep {@code fieldCount} headers of {@code headBytes} below likely
   * limits.
   */
  public static boolean fitsHead(int addedBytes, int headBytes, int fieldCount) {
    return headBytes + addedBytes + HEAD_MARGIN_BYTES <= estimateLimitBytes(headBytes)
        && fitsFields(fieldCount);
  }

  private static boolean fitsFields(int fieldCount) {
    return (fieldCount - 1) % FIELD_LIMIT_STEP < FIELD_LIMIT_STEP - FIELD_MARGIN_COUNT;
  }

  /** A server may count a little less, as without the request line. */
  private static long estimateLimitBytes(int headBytes) {
    return Math.max(
        MIN_HEAD_LIMIT_BYTES, Long.highestOneBit(Math.max(0, headBytes - HEAD_MARGIN_BYTES)) * 2);
  }

  /** Declares a gap in place of a {@code context} that is too long. */
  public static String formatHeader(CausalContext context) {
    String header = context.formatHeader();
    Backend backend = AgentRuntime.getBackend();
    if (header.length() <= MAX_LENGTH || backend.isReplay()) {
      return header;
    }
    backend.reportLoss(Gap.Cause.OVERSIZED_EVENT);
    backend.countUnwatched("agent", "context of over " + MAX_LENGTH + " characters");
    return OVERSIZED;
  }
}
