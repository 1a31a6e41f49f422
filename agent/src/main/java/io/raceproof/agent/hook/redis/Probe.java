package io.raceproof.agent.hook.redis;

import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.RedisValue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A read-only command that the agent sends on a {@link ProbeConnection}. Thread-safe. */
final class Probe {
  private static final long SLICE_MILLIS = 20;

  private final RedisCommand command;
  private final Consumer<@Nullable RedisValue> onEnd;
  private final Semaphore ended = new Semaphore(0);
  private volatile boolean done;
  private volatile @Nullable RedisValue reply;

  /** {@code onEnd} receives the reply, or null if the probe failed. */
  Probe(RedisCommand command, Consumer<@Nullable RedisValue> onEnd) {
    this.command = command;
    this.onEnd = onEnd;
  }

  RedisCommand getCommand() {
    return command;
  }

  boolean isDone() {
    return done;
  }

  @Nullable RedisValue getReply() {
    return reply;
  }

  /** Only the first call has an effect. One thread makes all calls. */
  void endProbe(@Nullable RedisValue received) {
    if (!done) {
      try {
        reply = received;
        onEnd.accept(received);
      } finally {
        done = true;
        ended.release(Integer.MAX_VALUE);
      }
    }
  }

  /**
   * Returns false if the probe has not ended within {@code timeoutMillis}. A pause of this process,
   * as for a garbage collection, counts as one slice of that time.
   */
  boolean awaitEnd(long timeoutMillis) throws InterruptedException {
    for (long waited = 0; !done && waited < timeoutMillis; waited += SLICE_MILLIS) {
      var unused = ended.tryAcquire(SLICE_MILLIS, TimeUnit.MILLISECONDS);
    }
    return done;
  }
}
