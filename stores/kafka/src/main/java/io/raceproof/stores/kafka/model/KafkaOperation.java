package io.raceproof.stores.kafka.model;

import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.codec.ByteWriter;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.MessageLink;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Resource;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The content of a Kafka {@link Operation}.
 *
 * <p>The target is the first record's topic. The request holds each record's topic, key and value,
 * each followed by a line feed. Their lengths, and everything that differs between equivalent runs
 * (positions, tracing headers, the consumer), are in the seed hints, which comparisons ignore.
 */
public record KafkaOperation(Type type, ConsumerIdentity consumer, List<KafkaRecord> records) {
  private static final int VERSION = 1;
  private static final String STORE = "kafka";

  /** Stored by ordinal. */
  public enum Type {
    /** A producer publishes one record. */
    SEND,
    /**
     * A consumer seeks back to one record that it is handling, which publishes it to that consumer
     * again. In production, so does a retry from memory, or leaving the group without a commit.
     */
    SEEK,
    /** A consumer has handled its records and asks for more. It has no records. */
    POLL,
    /** A handler receives one record, or a batch listener several. */
    DELIVERY
  }

  public static Resource createResource(String topic) {
    return new Resource(STORE, topic, "");
  }

  public static KafkaOperation fromOperation(Operation operation) {
    Bytes request = operation.request();
    ByteReader hints = new ByteReader(operation.seedHints());
    int version = hints.readByte();
    if (version != VERSION) {
      throw new FormatException("Kafka operation has version " + version + ", expected " + VERSION);
    }
    Decoder decoder = new Decoder(request, new ByteReader(request), hints);
    return new KafkaOperation(
        hints.readEnum(Type.values()),
        new ConsumerIdentity(hints.readLong(), hints.readString(), hints.readString()),
        hints.readList(decoder::readRecord));
  }

  public Operation toOperation(Completion completion) {
    ByteWriter request = new ByteWriter(256);
    ByteWriter hints = new ByteWriter(128);
    hints.writeByte(VERSION);
    hints.writeEnum(type);
    hints.writeLong(consumer.id());
    hints.writeString(consumer.group());
    hints.writeString(consumer.topicRegex());
    hints.writeList(records, new Encoder(request, hints)::writeRecord);
    String topic = records.isEmpty() ? "" : records.get(0).topic();
    return new Operation(
        Protocol.KAFKA, topic, request.toBytes(), Bytes.EMPTY, completion, hints.toBytes());
  }

  public List<MessageLink> listLinks() {
    return records.stream().map(KafkaRecord::toLink).toList();
  }

  private record Encoder(ByteWriter request, ByteWriter hints) {
    void writeRecord(KafkaRecord record) {
      writeField(Bytes.ofUtf8(record.topic()));
      hints.writeSignedVarLong(record.position().partition());
      hints.writeSignedVarLong(record.position().offset());
      hints.writeSignedVarLong(record.position().timestampMillis());
      writeNullable(record.key(), this::writeField);
      writeNullable(record.value(), this::writeField);
      hints.writeList(
          record.headers(),
          header -> {
            hints.writeString(header.name());
            writeNullable(header.value(), hints::writeBytes);
          });
    }

    private void writeNullable(@Nullable Bytes bytes, Consumer<Bytes> writer) {
      hints.writeBoolean(bytes != null);
      if (bytes != null) {
        writer.accept(bytes);
      }
    }

    private void writeField(Bytes field) {
      hints.writeVarLong(field.length());
      request.writeRaw(field.unwrap(), 0, field.length());
      request.writeByte('\n');
    }
  }

  private record Decoder(Bytes content, ByteReader request, ByteReader hints) {
    KafkaRecord readRecord() {
      return new KafkaRecord(
          readField().toUtf8(),
          new KafkaRecord.Position(
              (int) hints.readSignedVarLong(),
              hints.readSignedVarLong(),
              hints.readSignedVarLong()),
          readNullable(this::readField),
          readNullable(this::readField),
          hints.readList(
              () -> new KafkaRecord.Header(hints.readString(), readNullable(hints::readBytes))));
    }

    private @Nullable Bytes readNullable(Supplier<Bytes> reader) {
      return hints.readBoolean() ? reader.get() : null;
    }

    private Bytes readField() {
      int length = hints.readVarInt();
      int start = request.skipBytes(length);
      request.readByte();
      return Bytes.wrap(Arrays.copyOfRange(content.unwrap(), start, start + length));
    }
  }
}
