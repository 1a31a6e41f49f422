package io.raceproof.agent.hook.redis;

import io.raceproof.emitter.EventBuffer;
import io.raceproof.protocol.codec.Bytes;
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
    for (RedisCommand command : request.commands()) {
      total += estimateBytes(command);
    }
    return total;
  }

  static long estimateBytes(RedisCommand command) {
    long total = 0;
    for (Bytes argument : command.arguments()) {
      total += BYTES_PER_ELEMENT + argument.length();
    }
    return total;
  }
}
