package io.raceproof.agent.context;

import io.raceproof.emitter.EventBuffer;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.redaction.Redactor;
import io.raceproof.redaction.UnreadContent;
import java.nio.ByteBuffer;

/** Copies the bodies of brokers' messages. */
public final class MessageBodies {
  private MessageBodies() {}

  /**
   * Returns a copy of the remaining bytes. A body that no event can hold is replaced by zeros of a
   * length that none can hold either, so that its event becomes a gap at a bounded cost.
   */
  public static Bytes copyBody(ByteBuffer body) {
    if (isOversized(body.remaining())) {
      return Bytes.wrap(new byte[EventBuffer.MAX_EVENT_BYTES + 1]);
    }
    byte[] copy = new byte[body.remaining()];
    body.duplicate().get(copy);
    return Bytes.wrap(copy);
  }

  /** {@code copy} is a result of {@link #copyBody}. */
  public static Bytes redactBody(Bytes copy, Redactor redactor) {
    if (isOversized(copy.length())) {
      redactor.getCredentials().markUnread(UnreadContent.REQUEST);
      return copy;
    }
    return Bytes.wrap(redactor.redactValue(copy.unwrap()));
  }

  private static boolean isOversized(int length) {
    return length > EventBuffer.MAX_EVENT_BYTES && !AgentRuntime.getBackend().isReplay();
  }
}
