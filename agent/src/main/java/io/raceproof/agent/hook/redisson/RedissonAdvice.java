package io.raceproof.agent.hook.redisson;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.hook.redis.Issuer;
import io.raceproof.agent.hook.redis.ProbeConnector;
import io.raceproof.agent.hook.redis.RedisSession;
import io.raceproof.agent.util.Reflection;
import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.Argument;
import io.raceproof.agent.weave.Advice.Before;
import io.raceproof.agent.weave.Advice.Field;
import io.raceproof.agent.weave.Advice.Return;
import io.raceproof.agent.weave.Advice.State;
import io.raceproof.agent.weave.Advice.This;
import io.raceproof.agent.weave.Advice.Thrown;
import java.util.Collection;
import java.util.Objects;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;
import org.redisson.client.RedisClient;
import org.redisson.client.RedisConnection;
import org.redisson.client.protocol.CommandData;
import org.redisson.client.protocol.RedisCommand;
import org.redisson.command.RedisExecutor;
import org.redisson.connection.ConnectionManager;
import org.redisson.connection.MasterSlaveEntry;
import org.redisson.connection.NodeSource;
import org.redisson.connection.SingleConnectionManager;

/**
 * Observes commands on the caller's thread, before they take a pooled connection, and replies where
 * they are decoded.
 */
final class RedissonAdvice {
  private static final String EXECUTOR = "org.redisson.command.RedisExecutor";
  private static final String CONNECTION = "org.redisson.client.RedisConnection";

  private RedissonAdvice() {}

  /** Turns the hook off for a version that has no class for the advice below to fail on. */
  @Before(type = "org.redisson.Redisson", method = "<init>")
  static Class<?> requireExecutorClass() {
    return RedisExecutor.class;
  }

  /** The declared type of the commands' collection differs between versions. */
  @After(type = "org.redisson.command.RedisCommonBatchExecutor", method = "<init>")
  @SuppressWarnings("unchecked")
  static void setBatch(@This Object executor, @Field("entry") Object entry) {
    Execution.getOrCreate(executor)
        .setBatch((Collection<CommandData<?, ?>>) Reflection.requireProperty(entry, "getCommands"));
  }

  @Before(type = "org.redisson.command.RedisQueuedBatchExecutor", method = "execute()")
  static void joinTransaction(@This Object executor, @Field("connections") Object connections) {
    Execution.getOrCreate(executor).joinTransaction(connections);
  }

  @Before(type = EXECUTOR, method = "execute()", skipBody = true)
  static @Nullable Object beginExecution(
      @This RedisExecutor<?, ?> executor,
      @Field("connectionManager") ConnectionManager manager,
      @Field("source") NodeSource source,
      @Field("command") @Nullable RedisCommand<?> command,
      @Field("params") Object[] parameters,
      @Field("mainPromise") CompletionStage<?> result)
      throws Throwable {
    Execution execution = Execution.getOrCreate(executor);
    RedisClient server = findPrimary(manager, source);
    if (server == null || !execution.tryBegin()) {
      return null;
    }
    if (!(manager instanceof SingleConnectionManager)) {
      Execution.getSession(server).allowKeylessCommands();
    }
    PendingCall pending;
    if (command == null) {
      pending = execution.beginBatch(server);
    } else {
      var converted = CommandConverter.convertCommand(command, parameters);
      pending = converted == null ? null : execution.beginCommand(server, converted, parameters);
    }
    return pending != null && pending.deferToGate(result, executor::execute) ? executor : null;
  }

  @Before(type = EXECUTOR, method = "checkAttemptPromise(")
  static Issuer.@Nullable Continuation enterCompletion(@This Object executor) {
    Issuer issuer = Execution.getOrCreate(executor).getIssuer();
    return issuer == null ? null : issuer.enterContinuation();
  }

  @After(type = EXECUTOR, method = "checkAttemptPromise(")
  static void exitCompletion(
      @State Issuer.@Nullable Continuation continuation, @Thrown @Nullable Throwable failure) {
    if (continuation != null) {
      continuation.exit();
    }
  }

  @After(type = CONNECTION, method = "updateChannel(")
  static void setConnector(
      @This RedisConnection connection, @Argument(0) @Nullable Channel channel) {
    if (channel != null && connection.getRedisClient() != null) {
      SslHandler tls = channel.pipeline().get(SslHandler.class);
      Execution.getSession(connection.getRedisClient())
          .setConnector(
              tls == null ? ProbeConnector.PLAINTEXT : ProbeConnector.forEngine(tls.engine()));
    }
  }

  @Before(type = CONNECTION, method = "send(Lorg/redisson/client/protocol/CommandData;)")
  static void observeSend(@This RedisConnection connection, @Argument(0) CommandData<?, ?> data) {
    AgentRuntime.getBackend().blockIfExiting();
    if (data.isBlockingCommand()) {
      // Bypasses the channel's event loop, which the exit may have blocked.
      AgentRuntime.getBackend()
          .closeAtExit(connection.getChannel(), channel -> channel.unsafe().closeForcibly());
    }
    String name = data.getCommand().getName();
    if (name.equals("AUTH") || name.equals("HELLO")) {
      Execution.getSession(connection.getRedisClient())
          .observeLogin(
              Objects.requireNonNull(
                  CommandConverter.convertCommand(data.getCommand(), data.getParams())));
    } else if (name.equals("CLUSTER")) {
      RedisSession.observeClusterDiscovery();
    }
  }

  @Before(
      type = "org.redisson.client.handler.CommandDecoder",
      method =
          "decode(Lio/netty/buffer/ByteBuf;Lorg/redisson/client/protocol/CommandData;Ljava/util/List;")
  static void readReply(
      @Argument(0) ByteBuf input,
      @Argument(1) @Nullable CommandData<?, ?> command,
      @Argument(2) @Nullable Object enclosingArray) {
    if (command != null && enclosingArray == null) {
      PendingCall.readReply(command.getParams(), input);
    }
  }

  @After(
      type = {"org.redisson.command.CommandAsyncService", "org.redisson.connection.ServiceManager"},
      method = "calcSHA(Ljava/lang/String;)",
      optional = true)
  static void addScript(@Argument(0) String script, @Return String digest) {
    CommandConverter.addScript(digest, script);
  }

  /** Older versions do not wait on a {@code CompletableFuture}. */
  @After(
      type = "org.redisson.command.CommandAsyncService",
      method = {"get(", "getInterrupted("})
  static void startDelivery() {
    RedisSession.startPendingDelivery();
  }

  /** A cache miss would add a step to the first run that uses a script. */
  @Before(type = "org.redisson.config.Config", method = "isUseScriptCache()", skipBody = true)
  static @Nullable Boolean disableScriptCacheInReplay() {
    return AgentRuntime.getBackend().isReplay() ? false : null;
  }

  /** A read from a replica counts as a read from its primary. */
  private static @Nullable RedisClient findPrimary(ConnectionManager manager, NodeSource source)
      throws Throwable {
    MasterSlaveEntry entry = source.getEntry();
    if (entry == null && source.getRedisClient() != null) {
      entry = manager.getEntry(source.getRedisClient());
    }
    if (entry == null && source.getSlot() != null) {
      entry =
          (MasterSlaveEntry) SlotLookup.GET_ENTRY.invokeExact(manager, source.getSlot().intValue());
    }
    return entry == null ? null : entry.getClient();
  }
}
