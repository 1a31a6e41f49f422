package com.woodvale.store;

import com.woodvale.util.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** A thread-safe client for Redis servers that are sharded by {@link Key#shardHash}. */
public final class Redis {
  private final List<ConnectionPool> pools = new ArrayList<>();

  public Redis(List<Address> shards, ClientLibrary library, boolean logsSlowCommands) {
    for (Address shard : shards) {
      pools.add(
          new ConnectionPool(
              () ->
                  logsSlowCommands
                      ? new SlowCommandLog(library.connect(shard))
                      : library.connect(shard)));
    }
  }

  /**
   * Runs a command on the shard of the first {@link Key} in {@code arguments} and returns the
   * reply's scalars.
   */
  public List<String> execute(String name, Object... arguments) {
    try (var lease = findPool(arguments).borrowConnection()) {
      List<String> reply = lease.connection.execute(RedisCommand.of(name, arguments));
      lease.markReusable();
      return reply;
    }
  }

  /** Runs a command whose reply is a number. Nil reads as 0. */
  public long executeForLong(String name, Object... arguments) {
    return parseLong(execute(name, arguments));
  }

  public Optional<String> get(Key key) {
    return execute("GET", key).stream().findFirst();
  }

  public long getLong(Key key) {
    return parseLong(execute("GET", key));
  }

  public void set(Key key, Object value) {
    execute("SET", key, value);
  }

  public boolean setIfAbsent(Key key, Object value, Duration expiry) {
    return !execute("SET", key, value, "NX", "PX", expiry.toMillis()).isEmpty();
  }

  public long incrementBy(Key key, long amount) {
    return parseLong(execute("INCRBY", key, amount));
  }

  public long decrementBy(Key key, long amount) {
    return parseLong(execute("DECRBY", key, amount));
  }

  public long increment(Key key) {
    return parseLong(execute("INCR", key));
  }

  public List<String> getList(Key key) {
    return execute("LRANGE", key, 0, -1);
  }

  /** Sends {@code commands} in one round trip to the shard of {@code shardKey}. */
  public void executePipeline(Key shardKey, List<RedisCommand> commands) {
    try (var lease = findPool(shardKey).borrowConnection()) {
      lease.connection.executePipeline(commands);
      lease.markReusable();
    }
  }

  /** How an optimistic transaction ended. */
  public enum Outcome {
    COMMITTED,
    DECLINED,
    CONFLICTED
  }

  /**
   * Watches the keys, then commits the commands that {@code body} returns. An empty list declines.
   */
  public Outcome tryTransaction(List<Key> watchedKeys, Supplier<List<RedisCommand>> body) {
    try (var lease = findPool(watchedKeys.get(0)).borrowConnection()) {
      lease.connection.execute(RedisCommand.of("WATCH", watchedKeys.toArray()));
      List<RedisCommand> commands = body.get();
      Outcome outcome = Outcome.DECLINED;
      if (commands.isEmpty()) {
        lease.connection.execute(RedisCommand.of("UNWATCH"));
      } else {
        outcome =
            lease.connection.executeTransaction(commands) ? Outcome.COMMITTED : Outcome.CONFLICTED;
      }
      lease.markReusable();
      return outcome;
    }
  }

  /** Repeats {@link #tryTransaction} while it conflicts. Returns false if {@code body} declined. */
  public boolean runTransaction(List<Key> watchedKeys, Supplier<List<RedisCommand>> body) {
    Outcome outcome;
    do {
      outcome = tryTransaction(watchedKeys, body);
    } while (outcome == Outcome.CONFLICTED);
    return outcome == Outcome.COMMITTED;
  }

  private ConnectionPool findPool(Object... arguments) {
    for (Object argument : arguments) {
      if (argument instanceof Key key) {
        return pools.get(Math.floorMod(key.shardHash(), pools.size()));
      }
    }
    throw new IllegalArgumentException("arguments contain no Key: " + Arrays.toString(arguments));
  }

  private static long parseLong(List<String> reply) {
    return reply.isEmpty() ? 0 : Long.parseLong(reply.get(0));
  }
}
