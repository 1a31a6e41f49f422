package io.raceproof.agent.hook.redis;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.RedisValue;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What the server at one address reports as its replication id. A restart, a failover and a first
 * replica change that id, so it is probed in each second in which the address is used. Thread-safe.
 */
final class ServerIdentity {
  private static final Pattern REPLICATION_ID =
      Pattern.compile("master_replid:(?!0{16})([0-9a-f]{16})");
  private static final RedisCommand INFO = RedisCommand.of("INFO", "replication");

  /**
   * A sharding proxy may close the connection on INFO. It routes this script to one fixed shard.
   */
  private static final RedisCommand SCRIPT =
      RedisCommand.of("EVAL", "return redis.call('INFO', 'replication')", 1, "raceproof");

  private static final int MAX_ADDRESS_COUNT = 4096;
  private static final long REFUSAL_BACKOFF_SECONDS = 60;
  private static final Map<String, ServerIdentity> BY_ADDRESS = new ConcurrentHashMap<>();

  private final String address;
  private volatile String name;
  private volatile long nextProbeSecond;
  private volatile boolean acceptsKeylessCommands;

  private ServerIdentity(String address) {
    this.address = address;
    name = address;
  }

  static ServerIdentity of(String address) {
    if (BY_ADDRESS.size() > MAX_ADDRESS_COUNT) {
      BY_ADDRESS.clear();
    }
    return BY_ADDRESS.computeIfAbsent(address, ServerIdentity::new);
  }

  /** Returns the latest replication id, or the address if there is none. */
  String getName() {
    return name;
  }

  void allowKeylessCommands() {
    if (!acceptsKeylessCommands) {
      acceptsKeylessCommands = true;
      nextProbeSecond = 0;
    }
  }

  /** Returns null if a probe of the wall-clock {@code second} has been answered. */
  @Nullable Probe createProbe(long second) {
    return second < nextProbeSecond
        ? null
        : new Probe(acceptsKeylessCommands ? INFO : SCRIPT, reply -> applyReply(reply, second));
  }

  private void applyReply(RedisValue reply, long second) {
    Matcher id =
        REPLICATION_ID.matcher(reply instanceof RedisValue.Text text ? text.value().toUtf8() : "");
    if (id.find()) {
      if (!id.group(1).equals(name)) {
        name = id.group(1);
      }
      nextProbeSecond = second + 1;
      return;
    }
    String code =
        reply instanceof RedisValue.ErrorReply error ? error.message().split(" ", 2)[0] : "";
    if (!acceptsKeylessCommands && (code.equals("MOVED") || code.equals("NOPERM"))) {
      allowKeylessCommands();
    } else if (code.isEmpty() || code.equals("ERR") || code.equals("NOPERM")) {
      nextProbeSecond = second + REFUSAL_BACKOFF_SECONDS;
      AgentRuntime.getBackend()
          .countUnwatched(
              "redis", "identity of " + address + ", which does not answer INFO replication");
    }
  }
}
