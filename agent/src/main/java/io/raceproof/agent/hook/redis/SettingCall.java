package io.raceproof.agent.hook.redis;

import io.raceproof.protocol.event.Completion;
import io.raceproof.stores.redis.model.RedisValue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * A command that changes its connection's database or user. It has no event.
 *
 * @param undoAction receives the error message if the server refuses the command
 */
record SettingCall(Consumer<String> undoAction) implements RedisCall {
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
    if (reply instanceof RedisValue.ErrorReply error) {
      undoAction.accept(error.message());
    }
  }

  @Override
  public void failCall(Completion completion) {}
}
