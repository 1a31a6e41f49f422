package com.example.redis;

import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Pipeline;
import redis.clients.jedis.Transaction;
import redis.clients.jedis.commands.ProtocolCommand;

/** Uses only methods that Jedis 3 to 8 share. */
final class JedisStoreClient implements StoreClient {
  private final Jedis jedis;

  JedisStoreClient(String uri) {
    jedis = new Jedis(URI.create(uri), 60_000);
  }

  @Override
  public List<String> executeCommand(String line) {
    return StoreClient.flattenReply(
        jedis.sendCommand(getType(line), StoreClient.getArguments(line)));
  }

  @Override
  public List<String> executePipeline(String... lines) {
    Pipeline pipeline = jedis.pipelined();
    for (String line : lines) {
      pipeline.sendCommand(getType(line), StoreClient.getArguments(line));
    }
    return StoreClient.flattenReply(pipeline.syncAndReturnAll());
  }

  @Override
  public void executeTransaction(String... lines) {
    Transaction transaction = jedis.multi();
    for (String line : lines) {
      transaction.sendCommand(getType(line), StoreClient.getArguments(line));
    }
    transaction.exec();
  }

  private static ProtocolCommand getType(String line) {
    return () -> StoreClient.getName(line).getBytes(StandardCharsets.UTF_8);
  }
}
