package com.example.deployed;

import com.example.scenario.ScenarioServer;
import io.lettuce.core.ReadFrom;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisURI;
import io.lettuce.core.cluster.RedisClusterClient;
import io.lettuce.core.codec.StringCodec;
import io.lettuce.core.masterreplica.MasterReplica;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.redisson.Redisson;
import org.redisson.api.RedissonClient;
import org.redisson.config.Config;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.RedisSentinelClient;

/**
 * Credits a balance through each Redis topology and client. A scenario named {@code NAME-fixed}
 * increments instead of rewriting. The first argument is the service's port, after which come those
 * of a primary, its replica, a sentinel and a cluster node. The second is the directory of the
 * barriers.
 */
public final class RedisTopologies {
  private static final String HOST = "127.0.0.1";
  private static final long OVERLAP_MILLIS = 500;

  private record Client(
      Function<String, Object> get,
      BiConsumer<String, Long> set,
      BiConsumer<String, Long> increment) {}

  private RedisTopologies() {}

  public static void main(String[] arguments) throws IOException {
    int port = Integer.parseInt(arguments[0]);
    Map<String, Client> clients = new HashMap<>();
    addSplitClients(clients, port + 1, port + 2);
    addSentinelClients(clients, port + 3);
    addClusterClients(clients, port + 4);
    ScenarioServer.startServer(
        port,
        (scenario, key) -> {
          Client client =
              clients.get(scenario.replace("-fixed", "").replace("migrated-", "cluster-"));
          Object balance = client.get.apply(key);
          Thread.sleep(OVERLAP_MILLIS);
          if (scenario.startsWith("migrated-")) {
            waitForMigration(Path.of(arguments[1], key));
          }
          if (scenario.endsWith("-fixed")) {
            client.increment.accept(key, 170L);
          } else {
            client.set.accept(
                key, (balance == null ? 0 : Long.parseLong(balance.toString())) + 170);
          }
        });
  }

  /** Announces this request in {@code barrier}, if that exists, and waits for its removal. */
  private static void waitForMigration(Path barrier) throws IOException, InterruptedException {
    if (Files.exists(barrier)) {
      Files.createTempFile(barrier, "request", "");
    }
    while (Files.exists(barrier)) {
      Thread.sleep(10);
    }
  }

  private static void addSplitClients(Map<String, Client> clients, int firstPort, int secondPort) {
    var first = redis.clients.jedis.RedisClient.create(HOST, firstPort);
    var second = redis.clients.jedis.RedisClient.create(HOST, secondPort);
    clients.put(
        "replica",
        new Client(
            key -> second.get(key),
            (key, value) -> first.set(key, "" + value),
            (key, amount) -> first.incrBy(key, amount)));
    clients.put(
        "failover",
        new Client(
            key -> first.get(key),
            (key, value) -> second.set(key, "" + value),
            (key, amount) -> second.incrBy(key, amount)));
  }

  private static void addSentinelClients(Map<String, Client> clients, int port) {
    var jedis =
        RedisSentinelClient.builder()
            .masterName("shop")
            .sentinels(Set.of(new HostAndPort(HOST, port)))
            .build();
    clients.put(
        "sentinel-jedis",
        new Client(
            key -> jedis.get(key),
            (key, value) -> jedis.set(key, "" + value),
            (key, amount) -> jedis.incrBy(key, amount)));
    var connection =
        MasterReplica.connect(
            RedisClient.create(),
            StringCodec.UTF8,
            RedisURI.Builder.sentinel(HOST, port, "shop").build());
    connection.setReadFrom(ReadFrom.REPLICA);
    var lettuce = connection.sync();
    clients.put(
        "sentinel-lettuce",
        new Client(
            key -> lettuce.get(key),
            (key, value) -> lettuce.set(key, "" + value),
            (key, amount) -> lettuce.incrby(key, amount)));
    Config config = new Config().setNettyThreads(2).setThreads(2);
    config
        .useSentinelServers()
        .setMasterName("shop")
        .setCheckSentinelsList(false)
        .addSentinelAddress("redis://" + HOST + ":" + port);
    RedissonClient redisson = Redisson.create(config);
    clients.put(
        "sentinel-redisson",
        new Client(
            key -> redisson.getAtomicLong(key).get(),
            (key, value) -> redisson.getAtomicLong(key).set(value),
            (key, amount) -> redisson.getAtomicLong(key).addAndGet(amount)));
  }

  private static void addClusterClients(Map<String, Client> clients, int port) {
    var jedis = redis.clients.jedis.RedisClusterClient.create(new HostAndPort(HOST, port));
    clients.put(
        "cluster-jedis",
        new Client(
            key -> jedis.get(key),
            (key, value) -> jedis.set(key, "" + value),
            (key, amount) -> jedis.incrBy(key, amount)));
    RedisClusterClient cluster = RedisClusterClient.create(RedisURI.create(HOST, port));
    var lettuce = cluster.connect().sync();
    clients.put(
        "cluster-lettuce",
        new Client(
            key -> lettuce.get(key),
            (key, value) -> lettuce.set(key, "" + value),
            (key, amount) -> lettuce.incrby(key, amount)));
    var stale = cluster.connect().sync();
    clients.put(
        "moved",
        new Client(
            key -> stale.get(key),
            (key, value) -> stale.set(key, "" + value),
            (key, amount) -> stale.incrby(key, amount)));
    Config config = new Config().setNettyThreads(2).setThreads(2);
    config.useClusterServers().addNodeAddress("redis://" + HOST + ":" + port);
    RedissonClient redisson = Redisson.create(config);
    clients.put(
        "cluster-redisson",
        new Client(
            key -> redisson.getAtomicLong(key).get(),
            (key, value) -> redisson.getAtomicLong(key).set(value),
            (key, amount) -> redisson.getAtomicLong(key).addAndGet(amount)));
  }
}
