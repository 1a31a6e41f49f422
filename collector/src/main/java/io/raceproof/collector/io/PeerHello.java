package io.raceproof.collector.io;

import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.codec.ByteWriter;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.json.Json;

/**
 * The first frame on a connection from one collector to another, which then carries only peer
 * messages.
 */
record PeerHello(Member sender, long receiverIncarnation, String token) {
  static final int TYPE_CODE = 32;
  private static final int PROTOCOL_VERSION = 3;

  static PeerHello readFrom(ByteReader reader) {
    reader.skipBytes(1);
    int version = reader.readByte();
    if (version != PROTOCOL_VERSION) {
      throw new FormatException(
          "peer protocol version " + version + " is not supported; expected " + PROTOCOL_VERSION);
    }
    return new PeerHello(
        Json.decodeValue(reader.readBytes().unwrap(), Member.class),
        reader.readLong(),
        reader.readString());
  }

  void writeTo(ByteWriter writer) {
    writer.writeByte(TYPE_CODE);
    writer.writeByte(PROTOCOL_VERSION);
    writer.writeBytes(Bytes.wrap(Json.encodeValue(sender)));
    writer.writeLong(receiverIncarnation);
    writer.writeString(token);
  }

  /** Omits the token. */
  @Override
  public String toString() {
    return "PeerHello[" + sender + "]";
  }
}
