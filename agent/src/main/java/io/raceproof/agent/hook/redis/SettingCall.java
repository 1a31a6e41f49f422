package io.raceproof.agent.hook.redis;

import io.raceproof.protocol.event.Completion;
import io.raceproof.stores.redis.model.RedisValue;
import java.util.concurrent.CompletableFuture;

/**
 * A command that changes its connection's database or user. It has no event.
 *
 * @param undoAction runs if the server refuses the command
 */
record SettingCall(Runnable undoAction) implements RedisCall {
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
    if (reply instanceof RedisValue.ErrorReply) {
      undoAction.run();
    }
  }

  @Override
  public void failCall(Completion completion) {}
}
