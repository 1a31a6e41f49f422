package io.raceproof.agent.hook.redis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.raceproof.agent.testing.RedisProcess;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.io.LoopbackPorts;
import io.raceproof.stores.redis.model.PreImageProbe;
import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.RedisValue;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Protocol;

class ProbeSocketIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Test
  void probeGivesUpItsSlotNearTheClientLimit(@TempDir Path directory) throws IOException {
    try (RedisProcess server = new RedisProcess(directory, "--maxclients", "4");
        Jedis client = new Jedis(URI.create(server.getUri()), 60_000)) {
      InetSocketAddress address =
          new InetSocketAddress(InetAddress.getLoopbackAddress(), server.getPort());
      ProbeRoute route =
          new ProbeRoute(
              new ProbeRoute.Login(address, 0, List.of(Bytes.ofUtf8(RedisProcess.PASSWORD))),
              ProbeConnector.PLAINTEXT,
              System.nanoTime());
      ServerIdentity identity = ServerIdentity.of(address.toString());

      await()
          .atMost(TIMEOUT)
          .until(
              () -> {
                identity.refreshName(route);
                return !identity.getName().equals(address.toString())
                    && client.clientList().lines().count() == 1;
              });
    }
  }

  @Test
  void clusterReplicaAnswersAProbe(@TempDir Path primaryDirectory, @TempDir Path replicaDirectory)
      throws IOException {
    int busPort = LoopbackPorts.findFreePort();
    try (RedisProcess primary = startNode(primaryDirectory, busPort);
        RedisProcess replica = startNode(replicaDirectory, LoopbackPorts.findFreePort());
        Jedis primaryClient = new Jedis(URI.create(primary.getUri()), 60_000);
        Jedis replicaClient = new Jedis(URI.create(replica.getUri()), 60_000)) {
      primaryClient.clusterAddSlotsRange(0, 16_383);
      replicaClient.sendCommand(
          Protocol.Command.CLUSTER, "MEET", "127.0.0.1", "" + primary.getPort(), "" + busPort);
      String primaryId = primaryClient.clusterMyId();
      await().atMost(TIMEOUT).until(() -> replicaClient.clusterNodes().contains(primaryId));
      replicaClient.clusterReplicate(primaryId);
      await().atMost(TIMEOUT).until(() -> replicaClient.clusterInfo().contains("state:ok"));
      await().atMost(TIMEOUT).until(() -> replicaClient.info().contains("master_link_status:up"));
      Probe probe =
          new Probe(PreImageProbe.createProbe(RedisCommand.of("HLEN", "cart")), reply -> {});

      try (ProbeSocket socket =
          ProbeSocket.openSocket(
              ProbeConnector.PLAINTEXT,
              new ProbeRoute.Login(
                  new InetSocketAddress(InetAddress.getLoopbackAddress(), replica.getPort()),
                  0,
                  List.of(Bytes.ofUtf8(RedisProcess.PASSWORD))))) {
        socket.executeProbes(List.of(probe));
      }

      assertThat(probe.getReply()).isInstanceOf(RedisValue.Array.class);
    }
  }

  private static RedisProcess startNode(Path directory, int busPort) throws IOException {
    String options =
        "--cluster-enabled yes --repl-diskless-sync-delay 0 --cluster-port %d --masterauth %s"
            .formatted(busPort, RedisProcess.PASSWORD);
    return new RedisProcess(directory, options.split(" ", -1));
  }
}
