package io.raceproof.agent.hook.redis;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.redis.RedisIdentity;
import io.raceproof.protocol.redis.RedisSeedHints;
import io.raceproof.protocol.redis.RedisValue;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The database that a connection addresses.
 *
 * @param store the store identity
 * @param hostName the DNS name that the client resolved; empty if it used none
 */
record RedisEndpoint(InetSocketAddress address, String store, String hostName, int networkId) {
  private static final int LOCAL_NETWORK_ID = readNetworkId();

  static RedisEndpoint of(InetSocketAddress address, int database) {
    String name = address.getHostString();
    String host = address.isUnresolved() ? name : address.getAddress().getHostAddress();
    return new RedisEndpoint(
        address,
        new RedisIdentity(host, address.getPort(), database).toString(),
        name.equals(host) ? "" : name,
        !address.isUnresolved() && address.getAddress().isLoopbackAddress() ? LOCAL_NETWORK_ID : 0);
  }

  /** Returns an operation on this database that has no response. */
  Operation createOperation(Bytes request, Completion completion) {
    Bytes hints = encodeHints(List.of(), RedisValue.Nil.INSTANCE);
    return new Operation(Protocol.REDIS, store, request, Bytes.EMPTY, completion, hints);
  }

  Bytes encodeHints(List<Bytes> scripts, RedisValue preImage) {
    return new RedisSeedHints(hostName, scripts, preImage, networkId).toBytes();
  }

  /** Identifies this machine's network namespace; 0 outside Linux. */
  private static int readNetworkId() {
    try {
      return (Files.readAllLines(Path.of("/proc/sys/kernel/random/boot_id"))
              + " "
              + Files.readSymbolicLink(Path.of("/proc/self/ns/net")))
          .hashCode();
    } catch (IOException notLinux) {
      return 0;
    }
  }
}
