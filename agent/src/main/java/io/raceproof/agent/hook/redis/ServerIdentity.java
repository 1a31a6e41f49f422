package io.raceproof.agent.hook.redis;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.emitter.Emitter;
import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.RedisValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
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
  private static final Pattern PREVIOUS_REPLICATION_ID =
      Pattern.compile("master_replid2:(?!0{16})([0-9a-f]{16})");
  private static final RedisCommand INFO = RedisCommand.of("INFO", "replication");

  /**
   * A sharding proxy may close the connection on INFO. It routes this script to one fixed shard.
   */
  private static final RedisCommand SCRIPT =
      RedisCommand.of("EVAL", "return redis.call('INFO', 'replication')", 1, "raceproof");

  private static final RedisCommand CLIENTS_INFO = RedisCommand.of("INFO", "clients");
  private static final RedisCommand CLIENTS_SCRIPT =
      RedisCommand.of("EVAL", "return redis.call('INFO', 'clients')", 1, "raceproof");

  private static final int MAX_ADDRESS_COUNT = 4096;

  private static final RedisCommand CLUSTER_NODES = RedisCommand.of("CLUSTER", "NODES");
  private static final Pattern CLUSTER_NODE = Pattern.compile("([0-9a-f]{40}) (\\S*:\\d+)@");

  private static final long REFUSAL_BACKOFF_SECONDS = 60;

  /** Covers the timeout of the probe's connection. */
  private static final long FIRST_NAME_TIMEOUT_MILLIS = ProbeConnector.TIMEOUT_MILLIS + 500;

  /** After so many probes without a reply, the address stands for the server. */
  private static final int MAX_FAILURE_COUNT = 3;

  private static final Map<String, ServerIdentity> BY_ADDRESS = new ConcurrentHashMap<>();

  /** Whether a client of this process has discovered a cluster. */
  private static volatile boolean clusterProbesAllowed;

  private final String address;
  private volatile String name;
  private volatile @Nullable FormerName formerName;
  private volatile long nextProbeSecond;
  private volatile boolean acceptsKeylessCommands;
  private volatile @Nullable SentProbe latestProbe;
  private volatile @Nullable ClusterSlots cluster;
  private volatile boolean clusterProbed;
  private volatile int refusedDatabase;

  private final AtomicInteger failureCount = new AtomicInteger();
  private volatile long firstNameDeadlineNanos;

  /** Whether a probe has shown that the server tells this process no id. */
  private volatile boolean nameless;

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

  /** Returns the lowest index that the server has refused to select, or 0 if there is none. */
  int getRefusedDatabase() {
    return refusedDatabase;
  }

  synchronized void addRefusedDatabase(int index) {
    if (index > 0 && (refusedDatabase == 0 || index < refusedDatabase)) {
      refusedDatabase = index;
    }
  }

  /** Returns the latest replication id, or the address if there is none. */
  String getName() {
    return name;
  }

  /** Returns the replication id that this process knew the server's data by until recently. */
  @Nullable String findFormerName() {
    FormerName former = formerName;
    return former != null && former.isRecent() ? former.name() : null;
  }

  @Nullable ClusterSlots findCluster() {
    return cluster;
  }

  static void allowClusterProbes() {
    clusterProbesAllowed = true;
  }

  void allowKeylessCommands() {
    if (!acceptsKeylessCommands) {
      acceptsKeylessCommands = true;
      nextProbeSecond = 0;
    }
  }

  /** Probes through {@code route}, unless a probe of this wall-clock second has been answered. */
  void refreshName(ProbeRoute route) {
    long second = System.currentTimeMillis() / 1000;
    if (second >= nextProbeSecond) {
      submitProbe(route, second);
      awaitProbe();
    }
  }

  boolean isProbing() {
    SentProbe sent = latestProbe;
    return sent != null && !sent.probe().isDone();
  }

  /** Whether the name is the address, although other processes probably know an id. */
  boolean isProvisional() {
    return latestProbe != null && !nameless && name.equals(address);
  }

  /** As {@link #awaitProbe}. The emitter's thread waits longer for the first id, once. */
  void awaitName() {
    SentProbe sent = latestProbe;
    if (sent == null || !isProvisional() || !Emitter.isEmitterThread()) {
      awaitProbe();
      return;
    }
    try {
      var unused =
          sent.probe()
              .awaitEnd(TimeUnit.NANOSECONDS.toMillis(firstNameDeadlineNanos - System.nanoTime()));
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
    }
  }

  /** Waits for the unanswered probe, if any, as far as its connection allows. */
  private void awaitProbe() {
    SentProbe sent = latestProbe;
    if (sent != null) {
      sent.connection().awaitProbe(sent.probe());
    }
  }

  private synchronized void submitProbe(ProbeRoute route, long second) {
    if (isProbing() || second < nextProbeSecond) {
      return;
    }
    ProbeConnection connection = ProbeConnection.getOrOpen(route);
    if (connection == null) {
      nameless = true;
      applyReply(null, second);
      return;
    }
    if (latestProbe == null) {
      firstNameDeadlineNanos =
          System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(FIRST_NAME_TIMEOUT_MILLIS);
    }
    // A connection answers in order, so the wait for the identity covers this probe.
    if (clusterProbesAllowed && acceptsKeylessCommands && !clusterProbed) {
      connection.submitProbe(new Probe(CLUSTER_NODES, this::applyClusterReply));
    }
    Probe probe =
        new Probe(acceptsKeylessCommands ? INFO : SCRIPT, reply -> applyReply(reply, second));
    connection.submitProbe(probe);
    latestProbe = new SentProbe(connection, probe);
    connection.checkClientLimit(acceptsKeylessCommands ? CLIENTS_INFO : CLIENTS_SCRIPT);
  }

  /** Returns the id of the primary that the server replaced, if this process has used that one. */
  private static @Nullable String findKnownPreviousId(String info) {
    Matcher id = PREVIOUS_REPLICATION_ID.matcher(info);
    String previous = id.find() ? id.group(1) : null;
    return BY_ADDRESS.values().stream().anyMatch(other -> other.name.equals(previous))
        ? previous
        : null;
  }

  private void applyClusterReply(@Nullable RedisValue reply) {
    if (reply instanceof RedisValue.Text text) {
      List<String> nodeIds = new ArrayList<>();
      for (Matcher node = CLUSTER_NODE.matcher(text.value().toUtf8()); node.find(); ) {
        nodeIds.add(node.group(1));
        of(node.group(2)).allowKeylessCommands();
      }
      cluster = nodeIds.isEmpty() ? null : ClusterSlots.getOrCreate(nodeIds);
      clusterProbed = true;
    } else if (reply instanceof RedisValue.ErrorReply error) {
      boolean refused = error.message().startsWith("NOPERM");
      cluster = null;
      clusterProbed = refused || error.message().startsWith("ERR");
      if (refused) {
        AgentRuntime.getBackend()
            .countUnwatched(
                "redis", "slot migrations at " + address + ", which refuses CLUSTER NODES");
      }
    }
  }

  private void applyReply(@Nullable RedisValue reply, long second) {
    if (reply == null) {
      nextProbeSecond = second + 1;
      if (name.equals(address)) {
        if (failureCount.incrementAndGet() >= MAX_FAILURE_COUNT) {
          nameless = true;
        }
        AgentRuntime.getBackend()
            .countUnwatched("redis", "identity of " + address + ", which the agent cannot reach");
      }
      return;
    }
    String info = reply instanceof RedisValue.Text text ? text.value().toUtf8() : "";
    Matcher id = REPLICATION_ID.matcher(info);
    if (id.find()) {
      if (!id.group(1).equals(name)) {
        String former = name.equals(address) ? findKnownPreviousId(info) : name;
        formerName = former == null ? null : new FormerName(former);
        if (!name.equals(address)) {
          // A node of another cluster may have taken the address.
          clusterProbed = false;
        }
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
      nameless = true;
      nextProbeSecond = second + REFUSAL_BACKOFF_SECONDS;
      AgentRuntime.getBackend()
          .countUnwatched(
              "redis", "identity of " + address + ", which does not answer INFO replication");
    } else {
      nextProbeSecond = second + 1;
    }
  }
}
