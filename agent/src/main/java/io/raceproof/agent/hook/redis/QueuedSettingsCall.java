package io.raceproof.agent.hook.redis;

import io.raceproof.protocol.event.Completion;
import io.raceproof.stores.redis.model.RedisValue;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;

/**
 * An EXEC that passes each of its {@code settings} the reply at that setting's index. An aborted
 * transaction refuses them all. It has no event.
 */
record QueuedSettingsCall(SortedMap<Integer, SettingCall> settings) implements RedisCall {
  @Override
  public CompletableFuture<Void> passGate() {
    return CompletableFuture.allOf();
  }

  @Override
  public boolean isPoll() {
    return false;
  }

  @Override
  public void completeCall(RedisValue reply) {
    List<RedisValue> replies =
        reply instanceof RedisValue.Array array ? array.elements() : List.of();
    settings.forEach(
        (index, setting) ->
            setting.completeCall(
                index < replies.size()
                    ? replies.get(index)
                    : new RedisValue.ErrorReply("EXECABORT")));
  }

  @Override
  public void failCall(Completion completion) {}
}
