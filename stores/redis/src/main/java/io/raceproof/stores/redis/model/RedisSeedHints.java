package io.raceproof.stores.redis.model;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.RedactionKeyIds;
import java.util.List;

/**
 * The content of {@link Operation#seedHints()} for Redis, encoded as a RESP array that may gain
 * elements at its end.
 *
 * @param hostName the DNS name by which the client addressed the server; empty if it used none
 * @param scripts the bodies of the scripts that the request names by digest
 * @param preImage the reply to {@link PreImageProbe}, or nil
 * @param networkId tells apart the machines on which a loopback address was used; otherwise 0
 * @param ttlMillis the time to live of the command's first key before the command or, if the agent
 *     did not probe that key, the longest that it has probed at this site; 0 if none, and {@link
 *     #UNKNOWN_TTL} if the probes do not show whether such a key expires
 * @param address the {@code IP:PORT} that the client connected to; empty if the identity holds it
 * @param refusedDatabase an index that the server has refused to select as out of range; 0 if none
 */
public record RedisSeedHints(
    String hostName,
    List<Bytes> scripts,
    RedisValue preImage,
    int networkId,
    long ttlMillis,
    String address,
    int refusedDatabase) {
  public static final long UNKNOWN_TTL = -1;

  public static RedisSeedHints fromBytes(Bytes hints) {
    Bytes bytes = RedactionKeyIds.removeId(hints);
    if (bytes.isEmpty()) {
      return new RedisSeedHints("", List.of(), RedisValue.Nil.INSTANCE, 0, 0, "", 0);
    }
    List<RedisValue> parts = Resp.decodeValue(bytes).asList();
    if (parts.size() < 4) {
      throw new FormatException("expected 4 elements in Redis seed hints, found " + parts.size());
    }
    return new RedisSeedHints(
        parts.get(0).asBytes().toUtf8(),
        parts.get(1).flattenLeaves(),
        parts.get(2),
        (int) parts.get(3).asLong(),
        parts.size() > 4 ? parts.get(4).asLong() : 0,
        parts.size() > 5 ? parts.get(5).asBytes().toUtf8() : "",
        parts.size() > 6 ? (int) parts.get(6).asLong() : 0);
  }

  public Bytes toBytes() {
    List<RedisValue> parts =
        List.of(
            new RedisValue.Text(Bytes.ofUtf8(hostName)),
            RedisValue.ofTexts(scripts),
            preImage,
            new RedisValue.Int(networkId),
            new RedisValue.Int(ttlMillis),
            new RedisValue.Text(Bytes.ofUtf8(address)),
            new RedisValue.Int(refusedDatabase));
    return Resp.encodeValue(
        new RedisValue.Array(parts.subList(0, parts.size() - (refusedDatabase == 0 ? 1 : 0))));
  }

  public RedisSeedHints withPreImage(RedisValue replacement) {
    return new RedisSeedHints(
        hostName, scripts, replacement, networkId, ttlMillis, address, refusedDatabase);
  }
}
