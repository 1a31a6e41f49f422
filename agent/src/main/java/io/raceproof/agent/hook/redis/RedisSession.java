package io.raceproof.agent.hook.redis;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.Backend;
import io.raceproof.agent.context.QueuedOperations;
import io.raceproof.agent.context.Task;
import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.hook.unsupported.UnhookedUse;
import io.raceproof.protocol.batch.Gap;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.gate.ReplayEnvironment;
import io.raceproof.redaction.Redactor;
import io.raceproof.redaction.redis.RedisRedaction;
import io.raceproof.stores.redis.model.CommandTable;
import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.RedisDelivery;
import io.raceproof.stores.redis.model.RedisPoll;
import io.raceproof.stores.redis.model.RedisRequest;
import io.raceproof.stores.redis.model.RedisValue;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The server-side state of one connection, whatever the client library: its database and its open
 * transaction. Thread-safe.
 */
public final class RedisSession {
  /** The commands without a key that a sharding proxy answers itself. */
  private static final Set<String> PROXY_COMMANDS = Set.of("AUTH", "PING", "QUIT", "COMMAND");

  private static final Set<String> SETTING_COMMANDS = Set.of("SELECT", "AUTH", "HELLO", "RESET");

  private @Nullable RedisEndpoint endpoint;
  private long connectNanos;
  private int database;
  private @Nullable QueuedOperations<RedisCommand> queuedCommands;
  private @Nullable QueuedOperations<Bytes> watchedKeys;
  private List<Bytes> credentials = List.of();
  private @Nullable ProbeConnector connector;

  /** Caches the fields above. */
  private @Nullable ProbeRoute route;

  private boolean sendsKeylessCommands;
  private long commandCount;
  private long multiCommandIndex;
  private long selectCommandIndex;
  private long requestCommandIndex;

  /** The SELECT commands of the open transaction, by the index of their reply. */
  private final SortedMap<Integer, SettingCall> queuedSelects = new TreeMap<>();

  /** The latest SELECT that was undone, and the database that stayed selected. */
  private long undoneCommandIndex;

  private int restoredDatabase;

  public synchronized void setAddress(@Nullable SocketAddress address) {
    if (address instanceof InetSocketAddress inet) {
      connectNanos = System.nanoTime();
      setEndpoint(inet);
    }
  }

  private void setEndpoint(InetSocketAddress address) {
    endpoint = new RedisEndpoint(address, database);
    route = null;
  }

  /** Without a connector, the agent opens no connection for this session's probes. */
  public synchronized void setConnector(@Nullable ProbeConnector transport) {
    connector = transport;
    route = null;
  }

  /** Saves the credentials of an AUTH or HELLO for the probes' connection. */
  public synchronized void observeLogin(RedisCommand command) {
    if (command.name().equals("AUTH")) {
      credentials = List.copyOf(command.arguments());
    } else if (command.isKeyword(1, "AUTH")) {
      credentials = command.getArgumentsFrom(2).stream().limit(2).toList();
    }
    route = null;
  }

  /** Returns a session of the same database and user, with no transaction. */
  public synchronized RedisSession copyLogin() {
    RedisSession copy = new RedisSession();
    copy.endpoint = endpoint;
    copy.connectNanos = connectNanos;
    copy.database = database;
    copy.credentials = credentials;
    copy.connector = connector;
    copy.sendsKeylessCommands = sendsKeylessCommands;
    return copy;
  }

  public synchronized void selectDatabase(int index) {
    database = index;
    if (endpoint != null) {
      setEndpoint(endpoint.getAddress());
    }
  }

  /** Notes that the client's own handshake or discovery sends the server commands without a key. */
  public synchronized void allowKeylessCommands() {
    sendsKeylessCommands = true;
  }

  /** Notes that a client has sent a CLUSTER command, so that any server may be a cluster's node. */
  public static void observeClusterDiscovery() {
    ServerIdentity.allowClusterProbes();
  }

  /** Returns null if no probes may be sent now. */
  private @Nullable ProbeRoute findRoute() {
    Backend backend = AgentRuntime.getBackend();
    if (endpoint == null || backend.isReplay() || !backend.isEnabled()) {
      return null;
    }
    if (sendsKeylessCommands) {
      endpoint.getServer().allowKeylessCommands();
    }
    if (route == null) {
      route =
          new ProbeRoute(
              new ProbeRoute.Login(endpoint.getAddress(), database, credentials),
              connector,
              connectNanos);
    }
    return route;
  }

  /** Whether a cluster node refused a command, which the client then sends to another node. */
  public static boolean isRedirection(RedisValue reply) {
    return reply instanceof RedisValue.ErrorReply error
        && (error.message().startsWith("MOVED ") || error.message().startsWith("ASK "));
  }

  /**
   * Must see every command that the connection sends, on the thread that issues it.
   *
   * @return null unless the command is a step of a trace, a consumer's poll or a setting
   */
  public @Nullable RedisCall beginCommand(RedisCommand command) {
    return beginCommand(command, null);
  }

  /** As {@link #beginCommand(RedisCommand)}, at a {@code site} of the current task if not null. */
  public @Nullable RedisCall beginCommand(RedisCommand command, @Nullable Site site) {
    AgentRuntime.getBackend().blockIfExiting();
    ScriptCache.addScript(command);
    RedisRequest request;
    RedisEndpoint target;
    ProbeRoute probeRoute;
    synchronized (this) {
      commandCount++;
      if (SETTING_COMMANDS.contains(command.name())) {
        return beginSetting(command);
      }
      if (command.name().equals("MULTI") && queuedCommands == null) {
        multiCommandIndex = commandCount;
      }
      request = applyCommand(command);
      if (queuedCommands == null && !queuedSelects.isEmpty()) {
        return endSelectingTransaction(command, request);
      }
      requestCommandIndex = request == null ? requestCommandIndex : commandCount;
      endpoint = endpoint == null ? null : endpoint.refreshHints();
      target = endpoint;
      probeRoute = findRoute();
    }
    if (request == null) {
      return null;
    } else if (target == null) {
      new UnhookedUse("redis-unix-socket", "connection without a TCP address").countUse();
      return null;
    }
    if (probeRoute != null) {
      target.getServer().refreshName(probeRoute);
    }
    RedisPoll poll = request.transaction() ? null : RedisPoll.parseCommand(command);
    return poll != null && PollCall.isConsumerPoll(poll)
        ? new PollCall(target, poll)
        : CommandCall.begin(target, request, probeRoute, site);
  }

  /** Applies {@code command} at once, since pipelined commands may follow before its reply. */
  private @Nullable RedisCall beginSetting(RedisCommand command) {
    int previousDatabase = database;
    List<Bytes> previousCredentials = credentials;
    long commandIndex = commandCount;
    var unused = applyCommand(command);
    int assumedDatabase = database;
    List<Bytes> assumedCredentials = credentials;
    long previousSelectIndex = selectCommandIndex;
    boolean selects = command.name().equals("SELECT");
    selectCommandIndex = selects ? commandIndex : selectCommandIndex;
    SettingCall call =
        new SettingCall(
            message -> {
              synchronized (this) {
                if ((message.contains("out of range") || message.contains("cluster mode"))
                    && endpoint != null) {
                  endpoint.getServer().addRefusedDatabase(assumedDatabase);
                }
                if (assumedDatabase != previousDatabase && requestCommandIndex > commandIndex) {
                  // The commands since then were recorded for another database.
                  AgentRuntime.getBackend().reportLoss(Gap.Cause.HOOK_FAILURE);
                }
                // A later command may have replaced either value.
                credentials =
                    credentials.equals(assumedCredentials) ? previousCredentials : credentials;
                if (selects) {
                  if (previousSelectIndex == 0 || previousSelectIndex != undoneCommandIndex) {
                    restoredDatabase = previousDatabase;
                  }
                  undoneCommandIndex = commandIndex;
                  selectDatabase(selectCommandIndex == commandIndex ? restoredDatabase : database);
                } else {
                  selectDatabase(database == assumedDatabase ? previousDatabase : database);
                }
              }
            });
    if (queuedCommands == null) {
      queuedSelects.clear();
    } else if (selects) {
      queuedSelects.put((int) (commandIndex - multiCommandIndex - 1), call);
      return null;
    }
    return call;
  }

  /** An event has one database, so a {@code transaction} that contains a SELECT leaves a gap. */
  private @Nullable RedisCall endSelectingTransaction(
      RedisCommand command, @Nullable RedisRequest transaction) {
    RedisCall call = new QueuedSettingsCall(new TreeMap<>(queuedSelects));
    queuedSelects.clear();
    if (command.name().equals("DISCARD")) {
      call.completeCall(RedisValue.Nil.INSTANCE);
      return null;
    }
    if (transaction != null && !transaction.commands().isEmpty()) {
      AgentRuntime.getBackend().countUnwatched("redis", "transaction that contains SELECT");
      AgentRuntime.getBackend().reportLoss(Gap.Cause.HOOK_FAILURE);
    }
    return call;
  }

  /** Returns the request that {@code command} makes the server execute, if any. */
  private @Nullable RedisRequest applyCommand(RedisCommand command) {
    QueuedOperations<RedisCommand> queued = queuedCommands;
    String name = command.name();
    switch (name) {
      case "SELECT" -> selectDatabase((int) command.getLong(0));
      case "MULTI" -> queuedCommands = queued == null ? new QueuedOperations<>() : queued;
      case "WATCH" -> watchKeys(command.arguments());
      case "UNWATCH" -> unwatchKeys();
      case "AUTH", "HELLO" -> observeLogin(command);
      case "CLUSTER" -> observeClusterDiscovery();
      case "EXEC", "DISCARD", "RESET" -> {
        RedisRequest transaction =
            queued != null && name.equals("EXEC") ? takeTransaction(queued) : null;
        if (queued != null) {
          queued.dropOperations();
        }
        queuedCommands = null;
        unwatchKeys();
        if (name.equals("RESET")) {
          credentials = List.of();
          selectCommandIndex = 0;
          selectDatabase(0);
        }
        return transaction;
      }
      default -> {}
    }
    if (CommandTable.isControlCommand(name)) {
      if (!PROXY_COMMANDS.contains(name)) {
        allowKeylessCommands();
      }
      return null;
    }
    if (!CommandTable.isInterpreted(name)) {
      if (!name.endsWith("SUBSCRIBE") || Tracer.isInsideEntry()) {
        AgentRuntime.getBackend().countUnwatched("redis", "command " + name);
      }
      if (isSubscription(command)) {
        return null;
      }
    }
    if (queued != null) {
      queued.addOperation(command, RedisSizes.estimateBytes(command));
      return null;
    }
    return RedisRequest.of(command);
  }

  /** Stands for {@link #beginCommand} with a command that exceeds {@link RedisSizes#MAX_BYTES}. */
  public synchronized void skipOversizedCommand() {
    if (queuedCommands != null) {
      queuedCommands.dropOperations();
    } else {
      AgentRuntime.getBackend().reportLoss(Gap.Cause.OVERSIZED_EVENT);
    }
  }

  private void watchKeys(List<Bytes> keys) {
    watchedKeys = watchedKeys == null ? new QueuedOperations<>() : watchedKeys;
    for (Bytes key : keys) {
      watchedKeys.addOperation(key, key.length());
    }
  }

  private void unwatchKeys() {
    if (watchedKeys != null) {
      watchedKeys.dropOperations();
      watchedKeys = null;
    }
  }

  private @Nullable RedisRequest takeTransaction(QueuedOperations<RedisCommand> queued) {
    List<RedisCommand> commands = queued.takeOperations();
    List<Bytes> keys = watchedKeys == null ? List.of() : watchedKeys.takeOperations();
    return commands == null || keys == null
        ? null
        : new RedisRequest(commands, true, keys.stream().distinct().toList());
  }

  /** Starts the delivery of a poll for which the calling thread has waited, if any. */
  public static void startPendingDelivery() {
    PollCall.startPendingDelivery();
  }

  /**
   * Starts the delivery of a message that was pushed to this subscriber, unless a request is
   * waiting for it. The delivery lasts until the calling thread's iteration ends.
   *
   * @return false if the sandbox withholds the message from the application
   */
  public boolean receivePush(RedisValue push) {
    List<Bytes> parts = push instanceof RedisValue.Array ? push.flattenLeaves() : List.of();
    if (parts.size() < 3 || !parts.get(0).toUtf8().endsWith("message")) {
      return true;
    }
    Bytes channel = parts.get(parts.size() - 2);
    Bytes message = parts.get(parts.size() - 1);
    RedisEndpoint source;
    synchronized (this) {
      source = endpoint;
    }
    if (source == null || Tracer.isInsideEntry()) {
      return true;
    }
    Redactor redactor = AgentRuntime.getProcessRedactor().createForEntry();
    RedisRedaction redaction = ScriptCache.createRedaction(redactor);
    PollCall.startDelivery(
        source,
        RedisDelivery.ofPush(
            redaction.redactBytes(null, channel), redaction.redactBytes(null, message)),
        redactor);
    Task task = Tracer.getCurrentTask();
    return task == null || task.getTraceId() != ReplayEnvironment.DISCARDED_TRACE_ID;
  }

  /** Whether the server may keep {@code command} waiting, and hand it a message later. */
  public static boolean isBlockingPoll(RedisCommand command) {
    RedisPoll poll =
        command.name().startsWith("B") || command.name().startsWith("XREAD")
            ? RedisPoll.parseCommand(command)
            : null;
    return poll != null && poll.timeoutIndex() >= 0;
  }

  /** Whether replies stop matching commands one to one after {@code command}. */
  public static boolean isSubscription(RedisCommand command) {
    return command.name().endsWith("SUBSCRIBE") || command.name().equals("MONITOR");
  }
}
