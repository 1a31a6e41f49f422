package io.raceproof.agent.hook.redis;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.protocol.batch.Gap;
import io.raceproof.protocol.event.Completion;
import io.raceproof.stores.redis.model.RedisValue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A recorded command in flight. A client hook passes its gate, sends the command, and ends it
 * exactly once, on any thread.
 */
public interface RedisCall {
  /** Returns a future that completes when the command may be sent: at once in record mode. */
  CompletableFuture<Void> passGate();

  /** Whether this is a consumer's poll, whose gate may stay closed indefinitely. */
  boolean isPoll();

  /** Returns null for a poll. */
  default @Nullable Issuer getIssuer() {
    return null;
  }

  void completeCall(RedisValue reply);

  void failCall(Completion completion);

  /** Ends a call whose reply exceeds {@link RedisSizes#MAX_BYTES}. */
  default void completeOversized() {
    AgentRuntime.getBackend().reportLoss(Gap.Cause.OVERSIZED_EVENT);
  }

  /** Ends a call that had no effect and that the client repeats, without an event. */
  default void discardCall() {}
}
