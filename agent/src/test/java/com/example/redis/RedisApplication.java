package com.example.redis;

import java.util.List;

/**
 * Uses each Redis feature once, and fails if the agent changes any reply. Arguments: library, URI.
 */
public final class RedisApplication {
  public static final String SCRIPT = "return(redis.call('DECR',KEYS[1]))";
  public static final String LARGE_VALUE = "x".repeat(200_000);

  private final StoreClient client;

  private RedisApplication(StoreClient client) {
    this.client = client;
  }

  public static void main(String[] arguments) {
    RedisApplication application =
        new RedisApplication(
            arguments[0].equals("jedis")
                ? new JedisStoreClient(arguments[1])
                : new LettuceStoreClient(arguments[1]));
    application.runCommands();
    application.runConsumerLoop();
    application.runWithoutScriptPermission();
    application.checkCommand("FLUSHALL", "OK");
  }

  private void runCommands() {
    checkCommand("SET stock 5", "OK");
    checkReply(
        client.executePipeline("SET note a", "DECR stock", "DEL note", "GET stock"),
        "OK",
        "4",
        "1",
        "4");
    checkCommand("PING", "PONG");
    checkCommand("WATCH stock", "OK");
    client.executeTransaction("SET stock 3", "INCR sold");
    checkCommand("SET lock a NX PX 90000", "OK");
    checkCommand(
        "EVALSHA " + client.executeCommand("SCRIPT LOAD " + SCRIPT).get(0) + " 1 stock", "2");
    checkCommand("DEL lock", "1");
    try {
      checkCommand("LLEN stock", "an error");
    } catch (RuntimeException expected) {
      checkReply(List.of(StoreClient.getName(expected.getMessage())), "WRONGTYPE");
    }
    checkCommand("SELECT 3", "OK");
    try {
      checkCommand("SELECT 99", "an error");
    } catch (RuntimeException expected) {
      checkReply(List.of(StoreClient.getName(expected.getMessage())), "ERR");
    }
    checkCommand("HSET user password hunter2 card 4111111111111111", "2");
    checkCommand("HSET user name ann", "1");
    checkCommand("HGET user password", "hunter2");
    checkCommand("SET large " + LARGE_VALUE, "OK");
    checkCommand("GET large", LARGE_VALUE);

    checkCommand("RPUSH orders 812", "1");
    checkCommand("XADD events 1-1 status paid", "1-1");
  }

  private void runConsumerLoop() {
    checkCommand("BLPOP orders 1", "orders", "812");
    checkCommand("INCR shipped", "1");
    client.executeCommand("XREAD STREAMS events 0");
    checkCommand("INCR notified", "1");
    checkCommand("XREAD STREAMS events 1-1");
  }

  private void runWithoutScriptPermission() {
    checkCommand("ACL SETUSER default -eval", "OK");
    checkReply(client.executePipeline("SET probed 1", "INCR probed"), "OK", "2");
    checkCommand("SET unprobed 1", "OK");
    checkCommand("ACL SETUSER default +eval", "OK");
  }

  private void checkCommand(String line, String... expected) {
    checkReply(client.executeCommand(line), expected);
  }

  private static void checkReply(List<String> actual, String... expected) {
    if (!actual.equals(List.of(expected))) {
      throw new AssertionError("expected " + List.of(expected) + ", found " + actual);
    }
  }
}
