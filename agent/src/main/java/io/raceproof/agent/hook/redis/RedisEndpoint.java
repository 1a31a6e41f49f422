package io.raceproof.agent.hook.redis;

import io.raceproof.agent.util.LocalNetwork;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.stores.redis.model.RedisIdentity;
import io.raceproof.stores.redis.model.RedisSeedHints;
import io.raceproof.stores.redis.model.RedisValue;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The database that a connection addresses. Thread-safe. */
final class RedisEndpoint {
  private final InetSocketAddress address;
  private final int database;
  private final ServerIdentity server;

  /** The seed hints of a command without a script, a pre-image or a time to live. */
  private final RedisSeedHints hints;

  private final Bytes encodedHints;
  private volatile CachedStore cachedStore = new CachedStore("", "");

  RedisEndpoint(InetSocketAddress address, int database) {
    this.address = address;
    this.database = database;
    String name = address.getHostString();
    String host = address.isUnresolved() ? name : address.getAddress().getHostAddress();
    boolean loopback = !address.isUnresolved() && address.getAddress().isLoopbackAddress();
    String hostAndPort = host + ":" + address.getPort();
    server = ServerIdentity.of(hostAndPort);
    hints =
        new RedisSeedHints(
            name.equals(host) ? "" : name,
            List.of(),
            RedisValue.Nil.INSTANCE,
            loopback ? LocalNetwork.ID : 0,
            0,
            hostAndPort,
            server.getRefusedDatabase());
    encodedHints = hints.toBytes();
  }

  /** Returns this endpoint, or a copy whose hints include another connection's refused SELECT. */
  RedisEndpoint refreshHints() {
    int refusedDatabase = server.getRefusedDatabase();
    return refusedDatabase == hints.refusedDatabase() ? this : new RedisEndpoint(address, database);
  }

  InetSocketAddress getAddress() {
    return address;
  }

  ServerIdentity getServer() {
    return server;
  }

  /** Returns the store identity that the latest answered probe implies. */
  String getStore() {
    String name = server.getName();
    CachedStore cached = cachedStore;
    if (!cached.serverName.equals(name)) {
      cached = new CachedStore(name, new RedisIdentity(name, database).toString());
      cachedStore = cached;
    }
    return cached.store;
  }

  /**
   * Records that {@code keys} were sent to this server, and returns the identities that their store
   * had before a recent change or slot migration.
   */
  List<String> recordAccess(Supplier<List<Bytes>> keys) {
    String formerName = server.findFormerName();
    ClusterSlots cluster = server.findCluster();
    if (formerName == null && cluster == null) {
      return List.of();
    }
    Stream<String> formerShards =
        cluster == null
            ? Stream.empty()
            : keys.get().stream()
                .flatMap(key -> Stream.ofNullable(cluster.recordAccess(key, server.getName())));
    return Stream.concat(Stream.ofNullable(formerName), formerShards)
        .map(name -> new RedisIdentity(name, database).toString())
        .toList();
  }

  /** Returns an operation on this database that has no response. */
  Operation createOperation(Bytes request, Completion completion) {
    return new Operation(
        Protocol.REDIS, getStore(), request, Bytes.EMPTY, completion, encodedHints);
  }

  Bytes encodeHints(List<Bytes> scripts, RedisValue preImage, long ttlMillis) {
    return ttlMillis == 0 && scripts.isEmpty() && preImage.isNil()
        ? encodedHints
        : new RedisSeedHints(
                hints.hostName(),
                scripts,
                preImage,
                hints.networkId(),
                ttlMillis,
                hints.address(),
                hints.refusedDatabase())
            .toBytes();
  }

  private record CachedStore(String serverName, String store) {}
}
