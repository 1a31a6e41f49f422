package io.raceproof.agent.hook.redis;

import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.RedisValue;
import java.util.function.Consumer;

/** A read-only command that a client hook pipelines ahead of the application's. */
public record Probe(RedisCommand command, Consumer<RedisValue> onReply) {}
