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

/**
 * The database that a connection addresses.
 *
 * @param store the store identity
 * @param hints the seed hints of a command without a script or a pre-image
 */
record RedisEndpoint(
    InetSocketAddress address, String store, RedisSeedHints hints, Bytes encodedHints) {
  static RedisEndpoint of(InetSocketAddress address, int database) {
    String name = address.getHostString();
    String host = address.isUnresolved() ? name : address.getAddress().getHostAddress();
    boolean loopback = !address.isUnresolved() && address.getAddress().isLoopbackAddress();
    RedisSeedHints hints =
        new RedisSeedHints(
            name.equals(host) ? "" : name,
            List.of(),
            RedisValue.Nil.INSTANCE,
            loopback ? LocalNetwork.ID : 0,
            0);
    String store = new RedisIdentity(host, address.getPort(), database).toString();
    return new RedisEndpoint(address, store, hints, hints.toBytes());
  }

  /** Returns an operation on this database that has no response. */
  Operation createOperation(Bytes request, Completion completion) {
    return new Operation(Protocol.REDIS, store, request, Bytes.EMPTY, completion, encodedHints);
  }

  Bytes encodeHints(List<Bytes> scripts, RedisValue preImage, long ttlMillis) {
    return ttlMillis == 0 && scripts.isEmpty() && preImage.isNil()
        ? encodedHints
        : new RedisSeedHints(hints.hostName(), scripts, preImage, hints.networkId(), ttlMillis)
            .toBytes();
  }
}
