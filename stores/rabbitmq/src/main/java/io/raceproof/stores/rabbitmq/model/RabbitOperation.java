package io.raceproof.stores.rabbitmq.model;

import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.codec.ByteWriter;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.MessageLink;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Resource;
import java.util.Arrays;
import java.util.List;

/**
 * The content of a RabbitMQ {@link Operation}. Its request is the target, a line feed and the body.
 * The rest is in the seed hints, which comparisons ignore.
 *
 * @param channelId random, and constant for a channel's lifetime
 * @param queues none for a publish, any number for a poll, and otherwise the one that the message
 *     came from
 */
public record RabbitOperation(
    Type type, long channelId, List<String> queues, RabbitMessage message) {
  private static final int VERSION = 1;

  /** Stored by ordinal. */
  public enum Type {
    PUBLISH,
    DELIVERY,
    REDELIVERY,
    ACK,
    /** A negative acknowledgement that returns the message to its queue. */
    REQUEUE,
    /** A negative acknowledgement that discards or dead-letters the message. */
    REJECT,
    /** In a sandbox, a channel is ready for a delivery. */
    POLL
  }

  public static RabbitOperation fromOperation(Operation operation) {
    ByteReader hints = new ByteReader(operation.seedHints());
    int version = hints.readByte();
    if (version != VERSION) {
      throw new FormatException(
          "RabbitMQ operation has version " + version + ", expected " + VERSION);
    }
    byte[] request = operation.request().unwrap();
    Bytes body =
        Bytes.wrap(
            Arrays.copyOfRange(request, hints.readIndex(request.length + 1), request.length));
    return new RabbitOperation(
        hints.readEnum(Type.values()),
        hints.readLong(),
        hints.readList(hints::readString),
        new RabbitMessage(hints.readString(), hints.readString(), hints.readBytes(), body));
  }

  public Operation toOperation(Completion completion) {
    byte[] prefix = Bytes.ofUtf8(getTarget() + "\n").unwrap();
    ByteWriter request = new ByteWriter(prefix.length + message.body().length());
    request.writeRaw(prefix, 0, prefix.length);
    request.writeRaw(message.body().unwrap(), 0, message.body().length());
    ByteWriter hints = new ByteWriter(128);
    hints.writeByte(VERSION);
    hints.writeVarLong(prefix.length);
    hints.writeEnum(type);
    hints.writeLong(channelId);
    hints.writeList(queues, hints::writeString);
    hints.writeString(message.exchange());
    hints.writeString(message.routingKey());
    hints.writeBytes(message.properties());
    return new Operation(
        Protocol.RABBITMQ,
        getTarget(),
        request.toBytes(),
        Bytes.EMPTY,
        completion,
        hints.toBytes());
  }

  public RabbitOperation withType(Type replacement) {
    return new RabbitOperation(replacement, channelId, queues, message);
  }

  public Resource toResource() {
    return new Resource("rabbitmq", getTarget(), "");
  }

  /** A broker assigns no id, so the route and the body identify a message. */
  public List<MessageLink> listLinks() {
    if (type == Type.ACK || type == Type.REJECT) {
      return List.of();
    }
    long messageId =
        Hashing.combineHashes(message.hashRoute(), Hashing.hashBytes(message.body().unwrap()));
    return List.of(
        new MessageLink(
            messageId, queues.isEmpty() ? message.hashRoute() : Hashing.hashText(queues.get(0))));
  }

  private String getTarget() {
    return queues.isEmpty() ? formatRoute() : queues.get(0);
  }

  /** Returns the target of the message's publish. */
  public String formatRoute() {
    return message.exchange().isEmpty()
        ? message.routingKey()
        : message.exchange() + ":" + message.routingKey();
  }
}
