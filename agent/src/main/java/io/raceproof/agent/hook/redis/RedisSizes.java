package io.raceproof.agent.hook.redis;

import io.raceproof.emitter.EventBuffer;
import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.RedisRequest;

/** Estimates the memory of commands and replies. */
public final class RedisSizes {
  public static final long BYTES_PER_ELEMENT = 48;

  /** A larger command or reply is neither copied nor recorded, and leaves a gap. */
  public static final int MAX_BYTES = EventBuffer.MAX_EVENT_BYTES;

  private RedisSizes() {}

  static long estimateBytes(RedisRequest request) {
    long total = 0;
    for (int index = 0; index < request.commands().size(); index++) {
      total += estimateBytes(request.commands().get(index));
    }
    return total;
  }

  static long estimateBytes(RedisCommand command) {
    long total = 0;
    for (int index = 0; index < command.arguments().size(); index++) {
      total += BYTES_PER_ELEMENT + command.arguments().get(index).length();
    }
    return total;
  }
}
