package io.raceproof.agent.hook.redisson;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.hook.redis.RedisCall;
import io.raceproof.agent.hook.redis.RedisSizes;
import io.raceproof.agent.util.WeakIdentityMap;
import io.raceproof.protocol.event.Completion;
import io.raceproof.stores.redis.model.RedisScripts;
import io.raceproof.stores.redis.model.RedisValue;
import io.raceproof.stores.redis.model.Resp;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;
import org.redisson.client.RedisTimeoutException;

/**
 * Collects the replies of one call and ends it exactly once. A command is identified by its
 * parameter array, the only object that all its attempts share with the decoder. Thread-safe.
 */
final class PendingCall {

  private static final WeakIdentityMap<Object[], ReplySlot> SLOTS = new WeakIdentityMap<>();

  private final RedisCall call;

  private final @Nullable RedisValue[] replies;
  private boolean ended;

  private record ReplySlot(PendingCall pending, int index) {}

  private PendingCall(RedisCall call, int replyCount) {
    this.call = call;
    replies = new RedisValue[replyCount];
  }

  /** The replies to several {@code replyKeys} form an array, like that of a transaction. */
  static @Nullable PendingCall register(@Nullable RedisCall call, List<Object[]> replyKeys) {
    if (call == null) {
      return null;
    }
    PendingCall pending = new PendingCall(call, replyKeys.size());
    for (int index = 0; index < replyKeys.size(); index++) {
      SLOTS.put(replyKeys.get(index), new ReplySlot(pending, index));
    }
    return pending;
  }

  /** Reads the reply at the reader index of {@code input}, without consuming it. */
  static void readReply(Object[] parameters, ByteBuf input) {
    ReplySlot slot = SLOTS.get(parameters);
    if (slot == null) {
      return;
    }
    // A ReplayingDecoder's buffer reports unlimited readable bytes.
    int length = Math.min(input.writerIndex() - input.readerIndex(), RedisSizes.MAX_BYTES);
    ByteBuf received = input.slice(input.readerIndex(), length);
    RedisValue reply;
    try {
      reply = Resp.readValue(new ByteBufInputStream(received));
    } catch (IOException incomplete) {
      if (length == RedisSizes.MAX_BYTES) {
        SLOTS.remove(parameters);
        slot.pending.endOversized();
      }
      return; // The decoder starts again when more bytes arrive.
    }
    slot.pending.addReply(slot.index, reply);
    if (!(reply instanceof RedisValue.ErrorReply) && slot.pending.replies.length == 1) {
      SLOTS.remove(parameters);
    }
  }

  /**
   * Passes the gate, and ends the call no later than {@code result}.
   *
   * @return true if {@code send} will run later, in which case the caller must not send
   */
  boolean deferToGate(CompletionStage<?> result, Runnable send) {
    CompletableFuture<Void> gate = call.passGate();
    result.whenComplete((value, failure) -> endCall(failure));
    // Blocking the caller keeps its commands in order, but an event loop must never block.
    if (gate.isDone()
        || !(call.isPoll() || Thread.currentThread() instanceof FastThreadLocalThread)) {
      gate.join();
      return false;
    }
    var unused = gate.thenRun(send);
    return true;
  }

  /** An error reply may be followed by a retry, as after MOVED or LOADING. */
  private synchronized void addReply(int index, RedisValue reply) {
    replies[index] = reply;
    for (int position = replies.length - 1; position >= 0; position--) {
      if (replies[position] == null || replies[position] instanceof RedisValue.ErrorReply) {
        return;
      }
    }
    endCall(null);
  }

  private synchronized void endOversized() {
    if (!ended) {
      ended = true;
      call.completeOversized();
    }
  }

  private synchronized void endCall(@Nullable Throwable failure) {
    if (ended) {
      return;
    }
    ended = true;
    List<RedisValue> received = Arrays.asList(replies);
    if (replies.length == 1
        && RedisScripts.isMissingScript(replies[0])
        && !AgentRuntime.getBackend().isReplay()) {
      call.discardCall();
    } else if (!received.contains(null)) {
      call.completeCall(replies.length == 1 ? received.get(0) : new RedisValue.Array(received));
    } else if (failure == null) {
      call.failCall(Completion.PENDING); // A batch that skips its results.
    } else {
      call.failCall(
          failure instanceof RedisTimeoutException ? Completion.TIMED_OUT : Completion.FAILED);
    }
  }
}
