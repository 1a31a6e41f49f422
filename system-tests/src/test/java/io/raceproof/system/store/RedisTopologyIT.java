package io.raceproof.system.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.example.deployed.RedisTopologies;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import redis.clients.jedis.Jedis;

/** Replicas, Sentinel and Cluster are one store each, with production's settings in the catalog. */
class RedisTopologyIT extends VerdictFixture {
  private static final String HOST = "127.0.0.1";
  private static final int SLOT_COUNT = 16384;

  @Test
  void confirmsEveryBugAndNoTwin() throws IOException {
    List<String> bugs =
        new ArrayList<>(
            List.of(
                "replica",
                "sentinel-jedis",
                "sentinel-lettuce",
                "sentinel-redisson",
                "cluster-jedis",
                "cluster-lettuce",
                "cluster-redisson",
                "moved"));
    try (Jedis primary = startRedis(1, "repl-diskless-sync-delay 0");
        Jedis replica = startRedis(2, "replicaof " + HOST + " " + (servicePort + 1));
        Jedis firstNode = startClusterNode(4);
        Jedis secondNode = startClusterNode(5)) {
      waitForReplication(replica);
      try (Jedis sentinel =
          startRedis(3, "sentinel monitor shop " + HOST + " " + (servicePort + 1) + " 1")) {
        firstNode.clusterAddSlotsRange(0, SLOT_COUNT / 2);
        secondNode.clusterAddSlotsRange(SLOT_COUNT / 2 + 1, SLOT_COUNT - 1);
        firstNode.sendCommand(
            redis.clients.jedis.Protocol.Command.CLUSTER,
            "MEET",
            HOST,
            "" + (servicePort + 5),
            "" + (servicePort + 7));
        awaitWhileRunning()
            .until(
                () ->
                    Stream.of(firstNode, secondNode)
                            .allMatch(node -> node.clusterInfo().contains("cluster_state:ok"))
                        && !sentinel.sentinelReplicas("shop").isEmpty());
        startService(writeConfiguration("cluster", Map.of()));
        moveSlot("moved:" + ENTITY_ID, firstNode, secondNode);
        sendRequests(bugs, 2);
        sendRequests(listFixedTwins(bugs), 2);
        for (String client : List.of("jedis", "lettuce", "redisson")) {
          bugs.add("migrated-" + client);
          migrateDuringRequests("migrated-" + client, firstNode, secondNode);
          migrateDuringRequests("migrated-" + client + "-fixed", firstNode, secondNode);
        }
        sentinel.sentinelRemove("shop");
      }
      replica.replicaofNoOne();
      primary.replicaof(HOST, servicePort + 2);
      waitForReplication(primary);
      long failoverSecond = Instant.now().getEpochSecond();
      await().until(() -> Instant.now().getEpochSecond() > failoverSecond);
      sendRequests(List.of("failover", "failover-fixed"), 2);
      bugs.add("failover");
      waitForVerdicts(bugs, listFixedTwins(bugs), "refuted");
    }
  }

  @Override
  protected List<Object> listArguments() {
    return List.of("-cp", CLASS_PATH, RedisTopologies.class.getName(), servicePort, directory);
  }

  /** Moves the key's slot between the reads and the writes of two requests. */
  private void migrateDuringRequests(String scenario, Jedis firstNode, Jedis secondNode)
      throws IOException {
    String key = scenario + ":" + ENTITY_ID;
    Path barrier = Files.createDirectory(directory.resolve(key));
    var statuses = List.of(sendRequest(scenario, ENTITY_ID), sendRequest(scenario, ENTITY_ID));
    awaitWhileRunning().untilAsserted(() -> assertThat(barrier.toFile().list()).hasSize(2));
    moveSlot(key, firstNode, secondNode);
    Files.move(barrier, directory.resolve(key + ".released"));
    assertThat(statuses).map(CompletableFuture::join).containsOnly(204);
  }

  private static void moveSlot(String key, Jedis firstNode, Jedis secondNode) {
    int slot = (int) firstNode.clusterKeySlot(key);
    Jedis source = slot <= SLOT_COUNT / 2 ? firstNode : secondNode;
    Jedis target = slot <= SLOT_COUNT / 2 ? secondNode : firstNode;
    target.clusterSetSlotImporting(slot, source.clusterMyId());
    target.clusterSetSlotNode(slot, target.clusterMyId());
    source.clusterSetSlotNode(slot, target.clusterMyId());
  }

  private void waitForReplication(Jedis replica) {
    awaitWhileRunning().until(() -> replica.info("replication").contains("master_link_status:up"));
  }

  private Jedis startClusterNode(int portOffset) throws IOException {
    return startRedis(
        portOffset, "cluster-enabled yes\ncluster-port " + (servicePort + portOffset + 2));
  }

  private Jedis startRedis(int portOffset, String settings) throws IOException {
    int port = servicePort + portOffset;
    Path serverDirectory = Files.createDirectory(directory.resolve("redis" + port));
    Path file =
        Files.write(
            serverDirectory.resolve("redis.conf"), List.of("dir " + serverDirectory, settings));
    if (settings.startsWith("sentinel")) {
      startStore("sentinel", port, file);
    } else {
      startStore("redis", port, "--include", file);
    }
    waitForPort(port);
    return new Jedis(HOST, port);
  }
}
