package io.raceproof.agent.hook.lettuce;

import io.lettuce.core.protocol.CommandType;
import io.lettuce.core.protocol.DefaultEndpoint;
import io.lettuce.core.protocol.RedisCommand;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.hook.redis.Issuer;
import io.raceproof.agent.hook.redis.Probe;
import io.raceproof.agent.hook.redis.RedisCall;
import io.raceproof.agent.hook.redis.RedisSession;
import io.raceproof.agent.util.WeakIdentityMap;
import io.raceproof.stores.redis.model.RedisValue;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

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
    if (command.getType() == CommandType.SELECT || command.getType().toString().equals("HELLO")) {
      getSession(endpoint).allowKeylessCommands();
    }
    if (command.getType() == CommandType.SELECT) {
      getSession(endpoint)
          .selectDatabase(
              (int) Objects.requireNonNull(LettuceCommands.convertCommand(command)).getLong(0));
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
          PendingReplies.isPending(command) ? null : beginCall(session, command, batch);
      CompletableFuture<Void> gate = CompletableFuture.allOf();
      if (call != null) {
        PendingReplies.expectReply(
            command,
            reply -> completeCall(command, call, reply),
            call::failCall,
            call::completeOversized);
        gate = call.passGate();
        addProbe(call.getProbe(), batch);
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

  private static @Nullable RedisCall beginCall(
      RedisSession session, RedisCommand<?, ?, ?> command, InterceptedBatch batch) {
    var converted = LettuceCommands.convertCommand(command);
    if (converted == null) {
      session.skipOversizedCommand();
      return null;
    }
    if (command.getClass().getName().equals("io.lettuce.core.cluster.ClusterCommand")) {
      session.allowKeylessCommands();
    }
    addProbe(session.createIdentityProbe(converted), batch);
    Issuer issuer = RoutingAdvice.takeIssuer(command);
    return issuer == null
        ? session.beginCommand(converted)
        : issuer.beginCommand(session, converted);
  }

  private static void completeCall(
      RedisCommand<?, ?, ?> command, RedisCall call, RedisValue reply) {
    if (RedisSession.isRedirection(reply)) {
      RoutingAdvice.saveIssuer(command, call.getIssuer());
    }
    call.completeCall(reply);
  }

  private static void addProbe(@Nullable Probe probe, InterceptedBatch batch) {
    if (probe != null) {
      RedisCommand<Object, Object, ?> command = LettuceCommands.createCommand(probe.command());
      PendingReplies.expectReply(command, probe.onReply(), completion -> {}, () -> {});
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
