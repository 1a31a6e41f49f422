package io.raceproof.agent.hook.lettuce;

import io.lettuce.core.ReadFrom;
import io.lettuce.core.protocol.CommandWrapper;
import io.lettuce.core.protocol.RedisCommand;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.Task;
import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.hook.redis.Issuer;
import io.raceproof.agent.util.WeakIdentityMap;
import io.raceproof.agent.weave.Advice;
import io.raceproof.stores.redis.model.CommandTable;
import io.raceproof.stores.redis.model.RedisPoll;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the task of a command that a cluster or primary-replica connection routes. Lettuce writes
 * it from an event loop if it must first connect to the node, and after a redirection.
 */
final class RoutingAdvice {
  private static final String CLUSTER_WRITER =
      "io.lettuce.core.cluster.ClusterDistributionChannelWriter";
  private static final String REPLICA_WRITER =
      "io.lettuce.core.masterreplica.MasterReplicaChannelWriter";
  private static final String REPLICA_WRITER_5 =
      "io.lettuce.core.masterslave.MasterSlaveChannelWriter";
  private static final String CLUSTER_PROVIDER =
      "io.lettuce.core.cluster.PooledClusterConnectionProvider";
  private static final String REPLICA_PROVIDER =
      "io.lettuce.core.masterreplica.MasterReplicaConnectionProvider";
  private static final String REPLICA_PROVIDER_5 =
      "io.lettuce.core.masterslave.MasterSlaveConnectionProvider";
  private static final String WRITE = "write(Lio/lettuce/core/protocol/RedisCommand;)";
  private static final ThreadLocal<@Nullable RedisCommand<?, ?, ?>> ROUTED = new ThreadLocal<>();
  private static final WeakIdentityMap<Object, Issuer> ISSUERS = new WeakIdentityMap<>();

  private RoutingAdvice() {}

  static void saveIssuer(RedisCommand<?, ?, ?> command, @Nullable Issuer issuer) {
    if (issuer != null) {
      ISSUERS.put(CommandWrapper.unwrap(command), issuer);
    }
  }

  static @Nullable Issuer takeIssuer(RedisCommand<?, ?, ?> command) {
    return ISSUERS.isEmpty() ? null : ISSUERS.remove(CommandWrapper.unwrap(command));
  }

  @Advice.Before(
      type = {CLUSTER_WRITER, REPLICA_WRITER, REPLICA_WRITER_5},
      method = WRITE,
      optional = true)
  static void beginRouting(@Advice.Argument(0) RedisCommand<?, ?, ?> command) {
    ROUTED.set(command);
  }

  @Advice.After(
      type = {CLUSTER_WRITER, REPLICA_WRITER, REPLICA_WRITER_5},
      method = WRITE,
      optional = true)
  static void endRouting(@Advice.Thrown @Nullable Throwable failure) {
    ROUTED.set(null);
  }

  @Advice.After(
      type = {CLUSTER_PROVIDER, REPLICA_PROVIDER, REPLICA_PROVIDER_5},
      method = "getConnectionAsync(",
      optional = true)
  static void observeConnect(@Advice.Return CompletableFuture<?> connection) {
    RedisCommand<?, ?, ?> command = connection.isDone() ? null : ROUTED.get();
    if (command == null) {
      return;
    }
    if (AgentRuntime.getBackend().isReplay()
        && !(Thread.currentThread() instanceof FastThreadLocalThread)) {
      // The first run of a process then issues its commands as all later runs do.
      connection.handle((value, failure) -> true).join();
      return;
    }
    var converted = LettuceCommands.convertCommand(command);
    if (converted == null) {
      return;
    }
    boolean startsJob =
        CommandTable.isInterpreted(converted.name()) && RedisPoll.parseCommand(converted) == null;
    Task task = startsJob || Tracer.isInsideEntry() ? Tracer.getOrStartTask() : null;
    if (task != null) {
      saveIssuer(command, new Issuer(task, Tracer.captureSite(task, converted.name()), 0));
    }
  }

  /** A private server has no replicas. */
  @Advice.Before(
      type = {CLUSTER_PROVIDER, REPLICA_PROVIDER, REPLICA_PROVIDER_5},
      method = "setReadFrom(",
      replaceArgument = 0,
      optional = true)
  static ReadFrom readFromPrimaryInReplay(@Advice.Argument(0) ReadFrom original) {
    return AgentRuntime.getBackend().isReplay() ? ReadFrom.valueOf("master") : original;
  }
}
