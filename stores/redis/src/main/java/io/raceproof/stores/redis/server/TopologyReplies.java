package io.raceproof.stores.redis.server;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.RedisValue;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Answers the discovery commands of Cluster and Sentinel clients. A cluster has one node that owns
 * every slot, and a monitored primary has no replicas. Their addresses are in a range reserved for
 * test networks, which the sandbox routes like any other.
 */
final class TopologyReplies {
  private static final int PORT = 6379;
  private static final int LAST_SLOT = 16383;
  private static final String NODE_HOST = "198.19.0.1";
  private static final String NODE_ID = "1".repeat(40);

  private TopologyReplies() {}

  /** Returns null for a subcommand that no client needs for discovery. */
  static @Nullable RedisValue answerCluster(RedisCommand command) {
    return switch (getSubcommand(command)) {
      case "SLOTS" -> encodeArray(encodeArray(0, LAST_SLOT, encodeArray(NODE_HOST, PORT, NODE_ID)));
      case "NODES" ->
          encodeElement(
              "%s %s:%d@1%d myself,master - 0 0 1 connected 0-%d\n"
                  .formatted(NODE_ID, NODE_HOST, PORT, PORT, LAST_SLOT));
      case "INFO" ->
          encodeElement(
              "cluster_state:ok\r\ncluster_slots_assigned:16384\r\ncluster_slots_ok:16384\r\ncluster_slots_fail:0\r\ncluster_known_nodes:1\r\ncluster_size:1\r\n");
      case "MYID" -> encodeElement(NODE_ID);
      default -> null;
    };
  }

  /** Returns null for a subcommand that no client needs for discovery. */
  static @Nullable RedisValue answerSentinel(RedisCommand command) {
    if (command.arguments().size() < 2) {
      return null;
    }
    String name = command.getArgument(1).toUtf8();
    int index = Math.floorMod(name.hashCode(), 250 * 250);
    String host = "198.19." + (1 + index / 250) + "." + (1 + index % 250);
    return switch (getSubcommand(command)) {
      case "GET-MASTER-ADDR-BY-NAME" -> encodeArray(host, "" + PORT);
      case "MASTER" ->
          encodeArray(
              "name", name, "ip", host, "port", "" + PORT, "runid", NODE_ID, "flags", "master");
      // Redisson refuses a quorum of one.
      case "SENTINELS" ->
          encodeArray(
              encodeArray(
                  "name", NODE_ID, "ip", NODE_HOST, "port", "2" + PORT, "flags", "sentinel"));
      case "REPLICAS", "SLAVES" -> encodeArray();
      default -> null;
    };
  }

  private static String getSubcommand(RedisCommand command) {
    return command.arguments().isEmpty()
        ? ""
        : command.getArgument(0).toUtf8().toUpperCase(Locale.ROOT);
  }

  private static RedisValue encodeArray(Object... elements) {
    return new RedisValue.Array(Stream.of(elements).map(TopologyReplies::encodeElement).toList());
  }

  private static RedisValue encodeElement(Object element) {
    if (element instanceof RedisValue value) {
      return value;
    }
    return element instanceof Integer number
        ? new RedisValue.Int(number)
        : new RedisValue.Text(Bytes.ofUtf8(element.toString()));
  }
}
