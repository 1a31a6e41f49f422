package io.raceproof.stores.redis.model;

import io.raceproof.protocol.codec.ByteWriter;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.event.MessageLink;
import java.util.List;

/**
 * The request of a delivery's entry event: a consumer's poll and its non-empty reply.
 *
 * @param jobName the scheduled job that polled, or else empty
 */
public record RedisDelivery(RedisPoll poll, RedisValue reply, String jobName) {
  public RedisDelivery(RedisPoll poll, RedisValue reply) {
    this(poll, reply, "");
  }

  /** Describes a message that Redis pushed to a subscriber of {@code channel}. */
  public static RedisDelivery ofPush(Bytes channel, Bytes message) {
    return new RedisDelivery(
        RedisPoll.of(RedisCommand.of(RedisPoll.PUSH_NAME, channel)), new RedisValue.Text(message));
  }

  public boolean isPushed() {
    return poll.command().name().equals(RedisPoll.PUSH_NAME);
  }

  public static RedisDelivery fromBytes(Bytes bytes) {
    List<RedisValue> values = Resp.decodeValues(bytes);
    if (values.size() < 2) {
      throw new FormatException(
          "expected a poll and its reply, found " + values.size() + " RESP values");
    }
    return new RedisDelivery(
        RedisPoll.of(RedisCommand.fromValue(values.get(0))),
        values.get(1),
        values.size() > 2 ? values.get(2).asBytes().toUtf8() : "");
  }

  public Bytes toBytes() {
    ByteWriter writer = new ByteWriter(256);
    poll.command().writeTo(writer);
    Bytes encodedReply = Resp.encodeValue(reply);
    writer.writeRaw(encodedReply.unwrap(), 0, encodedReply.length());
    if (!jobName.isEmpty()) {
      Resp.writeBulk(writer, Bytes.ofUtf8(jobName));
    }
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
