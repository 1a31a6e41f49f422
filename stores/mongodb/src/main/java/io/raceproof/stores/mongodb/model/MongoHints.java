package io.raceproof.stores.mongodb.model;

import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.codec.ByteWriter;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Operation;

/**
 * What a command's event carries for seeding.
 *
 * @param address the server's {@code IP:PORT}
 * @param hostName the name under which the service knows the server
 * @param transaction as in {@link WireMessage.Content}
 * @param schema that of a written collection or of a view, as {@link CollectionSchema} encodes it;
 *     empty if unknown
 * @param unmodeled whether the command may write what its accesses omit
 */
public record MongoHints(
    String address, String hostName, String transaction, Bytes schema, boolean unmodeled) {
  public Bytes toBytes() {
    ByteWriter writer = new ByteWriter(64 + schema.length());
    writer.writeString(address);
    writer.writeString(hostName);
    writer.writeString(transaction);
    writer.writeBytes(schema);
    writer.writeString(unmodeled ? Operation.UNMODELED_WRITES_HINT : "");
    return writer.toBytes();
  }

  public static MongoHints fromBytes(Bytes bytes) {
    ByteReader reader = new ByteReader(bytes);
    return new MongoHints(
        reader.readString(),
        reader.readString(),
        reader.readString(),
        reader.readBytes(),
        !reader.readString().isEmpty());
  }
}
