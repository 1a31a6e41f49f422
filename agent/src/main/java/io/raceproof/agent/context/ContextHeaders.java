package io.raceproof.agent.context;

import io.raceproof.protocol.batch.Gap;
import io.raceproof.protocol.clock.CausalContext;

/** Bounds the context header, because servers and proxies limit the size of all headers. */
public final class ContextHeaders {
  private static final int MAX_LENGTH = 1024;

  /** No context parses from it, so its receiver takes the sender's work for unordered. */
  private static final String OVERSIZED = "0";

  private ContextHeaders() {}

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
