package com.woodvale.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.woodvale.util.Address;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Pipeline;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.Transaction;

/** A connection through Jedis. */
final class JedisConnection implements RedisConnection {
  private final Jedis jedis;

  JedisConnection(Address address) {
    jedis = new Jedis(address.host(), address.port(), (int) TIMEOUT.toMillis());
  }

  @Override
  public List<String> execute(RedisCommand command) {
    List<String> scalars = new ArrayList<>();
    collectScalars(jedis.sendCommand(getType(command), getArguments(command)), scalars);
    return scalars;
  }

  @Override
  public void executePipeline(List<RedisCommand> commands) {
    try (Pipeline pipeline = jedis.pipelined()) {
      for (RedisCommand command : commands) {
        pipeline.sendCommand(getType(command), getArguments(command));
      }
    }
  }

  @Override
  public boolean executeTransaction(List<RedisCommand> commands) {
    Transaction transaction = jedis.multi();
    for (RedisCommand command : commands) {
      transaction.sendCommand(getType(command), getArguments(command));
    }
    return transaction.exec() != null;
  }

  @Override
  public void close() {
    jedis.close();
  }

  private static Protocol.Command getType(RedisCommand command) {
    return Protocol.Command.valueOf(command.name());
  }

  private static String[] getArguments(RedisCommand command) {
    return command.arguments().toArray(String[]::new);
  }

  private static void collectScalars(@Nullable Object reply, List<String> scalars) {
    if (reply instanceof List<?> elements) {
      elements.forEach(element -> collectScalars(element, scalars));
    } else if (reply instanceof byte[] bytes) {
      scalars.add(new String(bytes, UTF_8));
    } else if (reply != null) {
      scalars.add(reply.toString());
    }
  }
}
