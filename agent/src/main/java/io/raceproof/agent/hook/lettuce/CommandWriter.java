package io.raceproof.agent.hook.lettuce;

import io.lettuce.core.protocol.CommandType;
import io.lettuce.core.protocol.DefaultEndpoint;
import io.lettuce.core.protocol.RedisCommand;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.hook.redis.RedisCall;
import io.raceproof.agent.hook.redis.RedisSession;
import io.raceproof.agent.util.WeakIdentityMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;

/**
 * Begins each command's call, adds its probe, and in replay mode defers it to its gate.
 * Thread-safe.
 */
final class CommandWriter {
  private static final WeakIdentityMap<Object, RedisSession> SESSIONS = new WeakIdentityMap<>();

  private CommandWriter() {}

  static RedisSession getSession(Object endpoint) {
    return SESSIONS.computeIfAbsent(endpoint, unused -> new RedisSession());
  }

  /** The handshake selects the URI's database without passing through the endpoint. */
  static void observeHandshake(Object endpoint, RedisCommand<?, ?, ?> command) {
    if (command.getType() == CommandType.SELECT) {
      getSession(endpoint).selectDatabase((int) LettuceCommands.convertCommand(command).getLong(0));
    }
  }

  /** Returns true if this method has taken over writing {@code commands}. */
  static boolean interceptCommands(
      DefaultEndpoint endpoint, Collection<RedisCommand<Object, Object, ?>> commands) {
    if (commands instanceof InterceptedBatch) {
      return false;
    }
    RedisSession session = getSession(endpoint);
    boolean replay = AgentRuntime.getBackend().isReplay();
    InterceptedBatch batch = new InterceptedBatch();
    for (RedisCommand<Object, Object, ?> command : commands) {
      // Lettuce writes a command again after a failed write.
      RedisCall call =
          PendingReplies.isPending(command)
              ? null
              : session.beginCommand(LettuceCommands.convertCommand(command));
      CompletableFuture<Void> gate = CompletableFuture.allOf();
      if (call != null) {
        PendingReplies.expectReply(command, call::completeCall, call::failCall);
        gate = call.passGate();
        addProbe(call, batch);
      }
      batch.add(command);
      if (replay) {
        writeAfterGate(endpoint, command, gate, call != null && !call.isPoll());
      }
    }
    if (!replay && batch.size() > commands.size()) {
      endpoint.write(batch);
      return true;
    }
    return replay;
  }

  private static void addProbe(RedisCall call, InterceptedBatch batch) {
    var probe = call.getProbe();
    if (probe != null) {
      RedisCommand<Object, Object, ?> command = LettuceCommands.createCommand(probe);
      PendingReplies.expectReply(command, call::completeProbe, completion -> {});
      batch.add(command);
    }
  }

  /** Blocking the caller keeps its commands in order, but an event loop must never block. */
  private static void writeAfterGate(
      DefaultEndpoint endpoint,
      RedisCommand<Object, Object, ?> command,
      CompletableFuture<Void> gate,
      boolean mayBlock) {
    if (mayBlock && !(Thread.currentThread() instanceof FastThreadLocalThread)) {
      gate.join();
    }
    InterceptedBatch batch = new InterceptedBatch();
    batch.add(command);
    var unused =
        gate.thenRun(
            () -> {
              endpoint.write(batch);
              endpoint.flushCommands();
            });
  }

  /** Marks commands that this class has already seen. */
  private static final class InterceptedBatch extends ArrayList<RedisCommand<Object, Object, ?>> {
    private static final long serialVersionUID = 1;
  }
}
