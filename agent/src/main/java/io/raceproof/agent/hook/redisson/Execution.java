package io.raceproof.agent.hook.redisson;

import io.raceproof.agent.hook.redis.Issuer;
import io.raceproof.agent.hook.redis.RedisCall;
import io.raceproof.agent.hook.redis.RedisSession;
import io.raceproof.agent.util.WeakIdentityMap;
import io.raceproof.stores.redis.model.CommandTable;
import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.RedisPoll;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.redisson.client.RedisClient;
import org.redisson.client.protocol.CommandData;

/**
 * The recording of one {@code RedisExecutor}, which sends one command or batch and retries it. Its
 * issuing thread begins it, before the executor is shared with other threads.
 */
final class Execution {
  private static final RedisCommand MULTI = RedisCommand.of("MULTI");
  private static final RedisCommand EXEC = RedisCommand.of("EXEC");
  private static final WeakIdentityMap<Object, Execution> BY_EXECUTOR = new WeakIdentityMap<>();
  private static final WeakIdentityMap<RedisClient, RedisSession> SESSIONS =
      new WeakIdentityMap<>();
  private static final WeakIdentityMap<Object, Map<RedisClient, Transaction>> TRANSACTIONS =
      new WeakIdentityMap<>();

  private Collection<? extends CommandData<?, ?>> batch = List.of();
  private @Nullable Map<RedisClient, Transaction> transactions;
  private @Nullable Issuer issuer;
  private boolean begun;

  /** A MULTI that stays open across executors. Any thread may send its EXEC. */
  private record Transaction(RedisSession session, @Nullable Issuer issuer) {}

  static Execution getOrCreate(Object executor) {
    return BY_EXECUTOR.computeIfAbsent(executor, unused -> new Execution());
  }

  void setBatch(Collection<? extends CommandData<?, ?>> commands) {
    batch = commands;
  }

  /** Makes the command part of the transactions that the identity of {@code owner} stands for. */
  void joinTransaction(Object owner) {
    transactions = TRANSACTIONS.computeIfAbsent(owner, unused -> new ConcurrentHashMap<>());
  }

  @Nullable Issuer getIssuer() {
    return issuer;
  }

  /** Returns false for a retry. */
  boolean tryBegin() {
    boolean first = !begun;
    begun = true;
    return first;
  }

  @Nullable PendingCall beginCommand(
      RedisClient server, RedisCommand command, Object[] parameters) {
    RedisSession session;
    if (transactions != null) {
      Transaction transaction = transactions.computeIfAbsent(server, Execution::openTransaction);
      session = transaction.session;
      issuer = transaction.issuer;
    } else {
      session = getSession(server);
      if (RedisPoll.parseCommand(command) != null) {
        // The calling thread decides whether this is a consumer's poll.
        return PendingCall.register(session.beginCommand(command), List.<Object[]>of(parameters));
      }
      issuer = Issuer.findCurrent(!CommandTable.isControlCommand(command.name()));
    }
    return PendingCall.register(beginCall(session, command), List.<Object[]>of(parameters));
  }

  /** Begins a batch as one step, since Redisson cannot send a part of it. */
  @Nullable PendingCall beginBatch(RedisClient server) {
    List<RedisCommand> commands = new ArrayList<>();
    List<Object[]> replyKeys = new ArrayList<>();
    Object[] execKey = null;
    Collection<? extends CommandData<?, ?>> members = batch;
    batch = List.of(); // The members' promises may reference the executor.
    for (CommandData<?, ?> member : members) {
      RedisCommand command =
          CommandConverter.convertCommand(member.getCommand(), member.getParams());
      if (EXEC.equals(command)) {
        execKey = member.getParams();
      } else if (command != null && !CommandTable.isControlCommand(command.name())) {
        commands.add(command);
        replyKeys.add(member.getParams());
      }
    }
    if (commands.isEmpty()) {
      return null;
    } else if (commands.size() == 1 && execKey == null) {
      return beginCommand(server, commands.get(0), replyKeys.get(0));
    }
    Transaction transaction = openTransaction(server);
    issuer = transaction.issuer;
    commands.forEach(transaction.session::beginCommand);
    return PendingCall.register(
        beginCall(transaction.session, EXEC),
        execKey == null ? replyKeys : List.<Object[]>of(execKey));
  }

  private @Nullable RedisCall beginCall(RedisSession session, RedisCommand command) {
    return issuer == null ? session.beginCommand(command) : issuer.beginCommand(session, command);
  }

  private static Transaction openTransaction(RedisClient server) {
    RedisSession session = getSession(server).copyLogin();
    session.beginCommand(MULTI);
    return new Transaction(session, Issuer.findCurrent(true));
  }

  static RedisSession getSession(RedisClient server) {
    return SESSIONS.computeIfAbsent(server, Execution::createSession);
  }

  private static RedisSession createSession(RedisClient server) {
    RedisSession session = new RedisSession();
    session.selectDatabase(server.getConfig().getDatabase());
    session.setAddress(server.getAddr());

    return session;
  }
}
