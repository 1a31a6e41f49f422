package io.raceproof.agent.hook.redis;

import io.raceproof.agent.util.LocalNetwork;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.redis.RedisIdentity;
import io.raceproof.protocol.redis.RedisSeedHints;
import io.raceproof.protocol.redis.RedisValue;
import java.net.InetSocketAddress;
import java.util.List;

/**
 * The database that a connection addresses.
 *
 * @param store the store identity
 * @param hostName the DNS name that the client resolved; empty if it used none
 */
record RedisEndpoint(InetSocketAddress address, String store, String hostName, int networkId) {

  static RedisEndpoint of(InetSocketAddress address, int database) {
    String name = address.getHostString();
    String host = address.isUnresolved() ? name : address.getAddress().getHostAddress();
    return new RedisEndpoint(
        address,
        new RedisIdentity(host, address.getPort(), database).toString(),
        name.equals(host) ? "" : name,
        !address.isUnresolved() && address.getAddress().isLoopbackAddress() ? LocalNetwork.ID : 0);
  }

  /** Returns an operation on this database that has no response. */
  Operation createOperation(Bytes request, Completion completion) {
    Bytes hints = encodeHints(List.of(), RedisValue.Nil.INSTANCE);
    return new Operation(Protocol.REDIS, store, request, Bytes.EMPTY, completion, hints);
  }

  Bytes encodeHints(List<Bytes> scripts, RedisValue preImage) {
    return new RedisSeedHints(hostName, scripts, preImage, networkId).toBytes();
  }
}
