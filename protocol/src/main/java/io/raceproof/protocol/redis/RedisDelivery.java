package io.raceproof.protocol.redis;

import io.raceproof.protocol.codec.ByteWriter;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.event.MessageLink;
import java.util.List;

/** The request of a delivery's entry event: a consumer's poll and its non-empty reply. */
public record RedisDelivery(RedisPoll poll, RedisValue reply) {
  public static RedisDelivery fromBytes(Bytes bytes) {
    List<RedisValue> values = Resp.decodeValues(bytes);
    if (values.size() != 2) {
      throw new FormatException(
          "expected a poll and its reply, found " + values.size() + " RESP values");
    }
    return new RedisDelivery(RedisPoll.of(RedisCommand.fromValue(values.get(0))), values.get(1));
  }

  public Bytes toBytes() {
    ByteWriter writer = new ByteWriter(256);
    poll.command().writeTo(writer);
    Bytes encodedReply = Resp.encodeValue(reply);
    writer.writeRaw(encodedReply.unwrap(), 0, encodedReply.length());
    return writer.toBytes();
  }

  public List<RedisPoll.Message> getMessages() {
    return poll.parseMessages(reply);
  }

  public List<MessageLink> getMessageLinks() {
    return getMessages().stream()
        .map(
            message ->
                RedisClassifier.linkMessage(
                    new KeyEffect.Publication(
                        message.key(), message.identity(), poll.keyType() != KeyType.ZSET)))
        .toList();
  }
}
